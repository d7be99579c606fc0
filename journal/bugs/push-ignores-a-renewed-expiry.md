# Push gave an alarm up although a later version was still live

- **Found by:** the second clients tester (a model), by reading the code.
- **Symptom:** After an outage of the push service that outlasted the first version, devices got no alarm from
  a later version with a renewed expiry.
- **Cause:** The alarm was recorded when it was queued, with that version's deadline.
- **Fix:** Once that deadline has passed, a live version is queued for the recipients that still lack the
  alarm. The sender checks this every second during an alert.
- **Cost:** One more evaluation of the policy for each area and second of an alert.
- **Test:** `test_alarm_that_expired_unsent_follows_a_later_versions_expiry`.
