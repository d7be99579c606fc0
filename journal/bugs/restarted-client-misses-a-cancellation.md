# A restarted client did not yield the cancellation of an earlier warning

- **Found by:** the connectors tester (a model).
- **Symptom:** A program that latched an alarm, and whose `subscribe` then restarted, was not told of the cancellation.
- **Cause:** The client stores nothing, and yielded a version that is not live only for a warning that it had yielded.
- **Fix:** With `--resume` or `resumes_warnings=True`, the client follows the rule of a restarted gateway's outputs: a warning that began before
  the start may have sounded, so its cancellation is delivered, from 15 minutes before the start on.
- **Tried:** That rule was first the default. A tester (a model) then wrote two programs from the manual of release 0.2, which says that a line that
  is not live only updates an earlier one. One sounded on the cancellation. The other failed on its unknown ID at each of 21 starts, and missed the
  next quake. That is worse than the bug, so the default was undone. `test_first_alert_of_a_new_client_is_live` shows the changed order of lines.
- **Test:** `test_restarted_client_gets_the_cancellation`, `test_command_resumes_the_warnings_of_an_earlier_process`,
  `test_restarted_client_gets_a_later_cancellation_once_from_two_gateways`, `test_client_gets_no_cancellation_of_a_warning_that_it_missed_while_running`.

**Open without the option.** A program that remembers its warnings and one that forgets them make the same call. The first needs the line, and the
second can fail on it. A state file of the client would not tell them apart either. The test's case without the option is an expected failure.

**Later:** The client has a state file by default, and yields the cancellations of the warnings that it has yielded. It records each before the yield, so a program that fails on one fails once and not at each start. `--no-state` gives the former behavior. See [one warning state](../warning-state.md).
