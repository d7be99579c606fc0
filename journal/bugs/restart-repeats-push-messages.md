# A restart pushed explanations and cancellations again

- **Found by:** the developer of the outputs (a model), as the cost of an earlier repair.
- **Symptom:** A gateway that restarted pushed those of the last 15 minutes again. A dismissed notification returned, and a service worker of
  release 0.2 replaced a correction that the gateway had missed with the earlier text. After a key rotation, a restarted sender process
  pushed explanations of up to a day ago.
- **Cause:** The senders are child processes, and did not use the gateway's sent log.
- **Fix:** A sender reports a key once a push service has answered for every recipient of a message, and gets the log at its start. Renewed
  explanations, and those stored by release 0.2, count as sent, by the rule of the other outputs. A renewal does so only once its original has
  no recipient left: a tester (a model) showed that a chained gateway takes an operator's repeat for a renewal, and lost both in a restart.
- **Tried:** A key for each area and service is more exact. But 64 shards, 60 areas and 4 services make 15,360 keys per message, which would evict
  those of the other outputs. A key now covers a service and the set of areas.
- **Cost:** A message is still repeated to one service's recipients if one of them was waiting for a retry, or if their areas have changed. A
  repeat is preferred to a loss.
- **Test:** `test_restart_pushes_only_what_a_service_has_not_accepted`,
  `test_explanation_from_release_0_2_or_from_a_rotation_is_not_pushed_again`, `test_renewal_of_an_unsent_explanation_does_not_count_as_sent`.

**Second fix.** The sender's [own file](../push-shard-file.md) has one bit per recipient and message, so a restart repeats only what was answered since the last
write: `test_restart_pushes_only_to_the_recipients_whose_message_was_not_accepted`.
