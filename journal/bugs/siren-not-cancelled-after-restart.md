# A restarted node never cancelled its siren

- **Found by:** four testers (models), independently.
- **Symptom:** A node that sounded and then restarted ignored the cancellation, so a latched siren stayed on.
- **Cause:** The mesh delivers a cancellation only for a warning of the same boot. The siren had its history, but never
  saw the version. A history that took over 0.5 s to read was discarded, and it held only 8 entries.
- **Fix:** The mesh reports the trusted versions that it does not deliver, and the siren matches them with its history.
  A slow read completes in the background, and the history holds 64 entries. The alarm state follows merges, so the
  survivor's cancellation also ends an alarm under a merged ID.
- **Without a history,** the node runs the command for each past cancellation, since any may have sounded. It first waits 2 s for
  the other past alerts, so that an old cancellation does not stop a recent real alarm.
- **A readable history can be incomplete too,** after a failed write or a kill before it. So the same now applies to every alert that was live
  after the last recorded alarm began, including one that the new boot receives in a weaker version. Cancellations that a boot has seen
  end without a sound are recorded, and are not run later.
- **Regressions of that,** found by a tester (a model): the cancellation of a weak alert that the node had missed stopped a real alarm after 94 s,
  and a missed quake deferred a later drill's cancellation. An alert that began in this boot is now known not to have sounded. One that only may have
  sounded takes the siren over from no recorded alarm. Letting the drill's cancellation pass was undone: it stopped a real alarm that a read-only disk had
  not recorded, as another tester (a model) showed. The node cannot tell that from a missed quake, so it waits as long as its neighbors that sounded.
- **Open:** A false alarm that a failed disk did not record stays on for the whole `timeout_s` of an earlier real alarm, not for 30 s. The node's files are those of
  a missed alert, whose cancellation must not stop the real alarm. That test is expected to fail.
- **Open, the mirror image:** A quake that the node missed defers a drill's cancellation for up to `timeout_s`.
  A boot that sounded it on a read-only disk leaves the same files, and the next boot gets the same messages, so no rule can be right for both.
  The node prefers a long drill to a real alarm that ends early. One case of `test_unrecorded_real_alert_defers_a_drills_cancellation_only_if_it_sounded` is expected to fail.
- **Fixed later,** found by a tester (a model): at boot, a recorded drill's cancellation could arrive before a real alarm that a failed disk did not record, and
  stopped it. The cancellation of an earlier boot's alarm now has the same 2 s wait, unless this boot has delivered that warning too. Waiting in that case as well
  was tried first: an alarm that followed within the 2 s then deferred the cancellation for its whole `timeout_s`. If the real alert arrives over 2 s after the cancellation,
  nothing yet tells the node of it. Test: `test_recorded_alarms_cancellation_at_boot_does_not_stop_an_unrecorded_real_alarm`.
- **Rejected:** A mark for a clean stop. A read-only disk keeps an old mark through a boot that sounds.
- **Cost:** A larger history file. A node that was off or restarted during an alert runs `cancel_command` once if that is cancelled, even
  if it never sounded.
- **Test:** `tests/node/test_siren.py`, `tests/mesh/test_delivery_deadlines.py`,
  `tests/gateway/test_alarm_sequences.py`.

**Later:** The desired state follows from the certificates and their ages, and a cancellation at boot waits for the catch-up. The two open cases with indistinguishable files remain, as limits; the tests are in `tests/node/test_siren_sequences.py` and `tests/warning/test_receivers.py`. See [one warning state](../warning-state.md).
