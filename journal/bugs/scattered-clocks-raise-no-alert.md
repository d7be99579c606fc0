# With half of the clocks wrong by different amounts, a quake raised no alert

**Found by:** the second tester of the core (a model).

**Symptom:** Eight of 14 nodes resumed 600 to 660 s behind, each by its own amount, as boards without a real-time clock do while NTP is away. An M5.5 then got no alert in 5 of 11 trials, and `can_warn` stayed true. With those
eight switched off, it alerted in 0.7 s.

**Cause:** A member adopted a time only from an absolute majority. Eight agreeing clocks against eight that agreed with nobody corrected no one, and role holders with a wrong clock acknowledged every pick and dropped it as stale.

**Fix:** If there is no majority, the clocks that agree with no other abstain, and the rest vote again. That vote needs three peers, because among many scattered clocks two can agree by chance. In virtual time, 4 of 6 such cases
failed before, and none after.

**Cost:** Three peers that are wrong alike can move a member whose own clock no sampled peer confirms.

**Still open:** If all clocks but two are scattered, no time is found. Wrong clocks are the subject of [the undecided poll](undecided-clock-poll.md).

**Tests:** `tests/mesh/test_scattered_clocks.py`.
