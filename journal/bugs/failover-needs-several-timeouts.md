# A failover is late on slow links and busy CPUs (fixed in part)

- **Found by:** the fault campaigns with weak boards and with 12,000 nodes.
- **Symptom:** After a partition or the loss of the committee, alerts and sirens come seconds late.
- **Cause:** A timeout is 0.24 s plus eight times the lag, and up to four steps each wait for one.
- **Fixed for the committee's own part,** and for receivers' probes: see [one-timeout](../one-timeout.md) and [slow-link-counted-as-congestion](slow-link-counted-as-congestion.md). At 300 ms, an alert takes 1.15 s
  without a fault, and one timeout 0.84 s, so a failover is still late there.
- **Fixed in part for sirens:** A starved node waited for its whole stretched timeout, up to 10 s, before it acted on an emergency certificate. For one from its
  own replicas, it now waits 1 s or a quarter of the timeout, once its socket is empty. With 30 nodes on one core at an eighth or a sixteenth of the speed, the
  median from the first to the last warning fell from 4.2 to 3.5 s (20 runs, before the condition on the socket was tightened). **Cost:** Such a node
  decides after one or two probes instead of four, so a forgery by one of its replicas needs fewer lost datagrams.
- **Open for saturated cores:** In those runs, 17 of 20 alerts were late before and after. In the five that were sampled, the core was busy for 98 to 100% of
  the time until the alert, so shorter timeouts would only add work. [failover-under-load](../failover-under-load.md) has earlier attempts.
- **Marginal without load:** Two partitions within a second need two failovers. With other link delays, seed 4003823 took 1.09 to 1.52 s (4 runs), 73017025 up to 1.34 s (4),
  and 80761 up to 1.26 s (6). A single partition that heals in the second before the alert gave no late one in 200 runs of 30 nodes.
  Later, six sets of link delays for 4003823 gave no late alert, and at most 1.33 s. In the one traced, the emergency leader was elected before the
  proposals came, so nothing was changed for it.
- **Test:** `tests/mesh/test_slow_failover.py`, whose cases with slow cores are expected to fail.
