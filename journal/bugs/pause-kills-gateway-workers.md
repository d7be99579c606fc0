# After a pause, a gateway killed its healthy workers

- **Found by:** the clients tester (a model).
- **Symptom:** After 22 s of SIGSTOP to the whole gateway, every stream was dropped. With the catalog down, the new push sender had no subscriptions, and
  pushed a quake to nobody.
- **Cause:** The stall timeout included the time in which the parent had not run either.
- **Fix:** The parent counts intervals of 1 s in which it has run, so a pause counts as one.
- **Cost:** None known.
- **Test:** `test_pause_of_the_whole_gateway_replaces_no_worker`.
