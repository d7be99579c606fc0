# A group that is cut off after the first version alarms late

**Open.** Seed 50404 passes the five promises, and fails the newer verdict on strong shaking. The first version, an M3.9, reaches the nodes 0.27 s after the P wave, and does not alarm
the one that was traced. A partition then cuts off 14 nodes before they get the next version. They issue their own after 4.6 s, and nine are alarmed 0.1 to 1.7 s after the deadline.

By reading: any first version starts the phase `WARNED`, which ends the monitoring of replicas and the acknowledgement of level reports. The failure of the replicas is then found
only by slower timeouts. That phase exists to shed load, and keeping it off until the area covers a node would restore the full load for every small quake. No fix has been tried. A candidate is to
acknowledge and monitor only while a level is urgent.

The seed stays in CI for every other kind of violation, and is an expected failure in `tests/mesh/test_failing_seeds.py`.

Seed 86001134, a false alert after a new roster, passed once the detector was kept across rosters, and fails again since later changes shifted its timing. Keeping the detector
therefore did not remove its cause.
