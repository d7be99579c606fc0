# The repairs of sirens and outputs had faults of their own

Found by the testers who reviewed them (models). Tests are in `tests/node/test_siren.py` and
`tests/gateway/` (`test_output*.py`, `test_shadow_times.py`).

| Symptom | Cause | Fix |
|---|---|---|
| A siren sounded after its cancellation | It had waited for an earlier `cancel_command` | It checks again after the wait |
| A deferred cancellation stopped a later drill | Only real alarms held it | Later drills do too |
| A live alert waited 14.5 s for a webhook | The timeout had grown | A live alert cuts open requests to 3 s |
| One write-only ntfy topic doubled all alarms | It failed the shared subscription | Unreadable topics are found and left out |
| Status 404 from a proxy doubled alarms | It stopped reading for 10 minutes | Only 401 and 403 do |
| A full ntfy disk gave 51 cancellations in 20 s | Each streamed message got status 500, and was retried | One retry, for iPhones |
| A new cancellation was silent after a restart | It was taken for a repeat | Only those from before the start are |
| A restart undid an explanation's correction | The stored text was sent again | Push skips it; ntfy checks the topic. Skipping it everywhere lost unsent ones |
| An outdated roster published a shadow-mode quake | Past alerts overtook the new roster | They wait up to 60 s for one that a peer has |
| An outdated roster withheld a live warning | It was offered only once | A new roster offers it again, at nodes too |
| A cancellation stopped the next drill or quake | Its command overlapped theirs | A drill waits for it; a real alarm is repeated after it |
| Updates aborted a live alert at a slow webhook | Each cut the open request | A real warning's request is not cut |
| An alarm waited 5 s after status 500 | Backoff | An alarm waits at most 1 s |
| A slow clock revived an alert in a delayed response | The time was only a lower limit | The client asks again |
