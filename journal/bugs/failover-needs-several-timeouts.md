# Open: a failover is late on slow links and busy CPUs

- **Found by:** the fault campaigns with weak boards and with 12,000 nodes.
- **Symptom:** After a partition or the loss of the committee, alerts and sirens come seconds late. In virtual time with 30 nodes, a round trip of 80 ms gave
  at most 1.11 s (24 runs), and one of 300 ms 3.6 to 4.3 s (8 runs). On one core at an eighth of the speed, 3 of 4 runs took 2.0 to 2.8 s. At a sixteenth,
  3 of 4 had no alert after 8 s.
- **Cause:** A timeout is 0.24 s plus eight times the lag, and up to four steps each wait for one.
- **Tried:** [failover-under-load](../failover-under-load.md) has the attempts: evidence from later acknowledgements, which weakened the defence against
  forged certificates, and a shorter margin, which was worse. No further one was made.
- **Marginal without load:** Two partitions within a second need two failovers. With other link delays, seed 4003823 took 1.09 to 1.52 s (4 runs), 73017025 up to 1.34 s (4),
  and 80761 up to 1.26 s (6). A single partition that heals in the second before the alert gave no late one in 200 runs of 30 nodes.
- **Test:** `tests/mesh/test_slow_failover.py`, whose slow cases are expected to fail.
