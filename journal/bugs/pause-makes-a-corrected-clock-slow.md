# Answers that waited through a pause made an old alert sound

- **Found by:** the checks' developer (a model), with seed 3000000113.
- **Symptom:** A node whose clock was a day slow was paused for 45 s, and then sounded for picks that were 44 s old.
- **Cause:** The acknowledgements of its first heartbeats had waited in its socket. Half of each round trip counts as the way back, so the corrected clock
  was slow by half of the pause, and the queued alert looked live.
- **Fix:** A round trip that includes a pause of the process gives no sample.
- **Cost:** None: the next heartbeat, or a certificate that contradicts the clock, brings new ones.
- **Test:** `test_answers_that_waited_during_a_pause_do_not_set_the_clock`.
