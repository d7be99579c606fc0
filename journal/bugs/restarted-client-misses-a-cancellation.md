# A restarted client did not yield the cancellation of an earlier warning

- **Found by:** the connectors tester (a model).
- **Symptom:** A program that latched an alarm, and whose `subscribe` then restarted, was not told of the cancellation.
- **Cause:** The client stores nothing, and yielded a version that is not live only for a warning that it had yielded.
- **Fix:** The rule of a restarted gateway's outputs: a warning that began before the start may have sounded, so its cancellation is
  delivered, from 15 minutes before the start on. Warnings that began later are judged as before.
- **Rejected:** A state file would be exact, but would fail silently where the home directory is read-only or temporary, and would be shared by
  unrelated programs. `--count` keeps the old rule, because a loop of `subscribe --count 1` would print one cancellation for 15 minutes.
- **Cost:** A first start can print a line with `live: false` for a warning that the program does not know. A cancellation that is over
  15 minutes old at the restart is still not delivered; the HTTP stream's `since` has it.
- **Test:** `test_restarted_client_gets_the_cancellation`, `test_restarted_client_gets_a_later_cancellation_once_from_two_gateways`,
  `test_client_gets_no_cancellation_of_a_warning_that_it_missed_while_running`.
