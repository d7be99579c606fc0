# The resident's page misstated its sound, its notifications and the shaking

**Found by:** a tester in the role of a resident (a model), in Chromium; the new push key by the tester of outside services (a model). **Tests:** `tests/gateway/test_page_accuracy.py`, and for the restart,
`test_backup_keeps_the_page_ready_while_the_first_gateway_restarts`.

| Symptom | Cause | Fix |
|---|---|---|
| Outside the coverage, or near dead sensors, nothing said that the sound was off. | The status names one problem. | Every status in which the page can sound names that too. |
| "Notifications are on" after the push service had answered a test with 410 | The gateway answered 400, as for any refusal. | It answers 410. The page drops the subscription and says so. The next has a new endpoint, and so a new allowance of tests. |
| "Allow them in your browser" when offline | One text served all failures. | A refusal, a failed registration and a failed repeat of an unchanged one each have their own. |
| After a change of the push key, the page never subscribed again. | It kept the old subscription after `InvalidStateError`. | It removes that, and subscribes again. |
| 5 of 20 pages said "cannot warn you" while one of two gateways restarted. | A backup's heartbeat, every 30 s, counted for 13 s. | It counts until the next is due, as long as the first stream has had an event, or its close, within 13 s. That alone left 4 of 20 pages at "Connecting" for 0.2 to 6 s, because the backup's gateway needs longer to notice. The page now says "Checking the connection" until that heartbeat is due; a limit of 25 s for this text still left 2 of 20 at "Connecting". In the last run, 3 of 20 showed it for 4 to 6 s, and none anything worse. Saying "Ready" for longer was rejected, since the link may have failed too. |
| Only the nearest place had a countdown, and "should have started by now" preceded another's S wave. | Both used the nearest place. | Each place's line has its seconds. The large number moves on to the next alarmed place, and the text waits for the last that will feel it. |
| A cancellation within 3 minutes of a real alarm stopped the siren, with its card off screen. | It gets no screen, so that it cannot be mistaken for the real alarm's. | The page scrolls to its card. |
| The alarm said "moderate" and the card "light". | Only the alarm used the signed area. | Both do. |
| A weak quake took the top card from a strong one. | The latest was shown. | The strongest of the last 15 minutes precedes it. |

**Cost:** If the backup's gateway hangs while the first cannot warn, the page notices after up to 33 s instead of 13 s. A lost link still shows after 13 s.

**Changed tests:** The model in `test_page_state.py` allowed only the latest quake and a correction at the top; it now also requires the strongest, first. `test_notifications_can_be_turned_off_while_the_catalog_is_down` expects the new text.

**Reproduction:** That of the new key no longer reads `gateway.token`, which an enrolled gateway does not need.
