# What the fixes after 0.3.0 cost the alarm

Many of them lie on the warning's path: the inbox and uplink, the signed trust, the rule for strong shaking, the gateways' pacing and the UDP socket. An earlier set of fixes had made alarms later unnoticed, so this one was timed.

Three quakes of M6 to M6.5, one a finite rupture, with 3,000 nodes and 100,000 TLS subscribers on 32 cores, seed 41001. Release 0.3.0 (0904967) and 11ab4e2f ran in turn. Each run has about 277,000 alarms, and 18 or 19 strongly shaken receivers without one.

| Run | Code | p50, s | p99, s | Wait for the host's CPUs, s | Violations |
|--:|---|--:|--:|--:|---|
| 1 | 0.3.0 | 1.59 | 2.11 | 26 | None |
| 2 | Fixed | 1.63 | 2.23 | 3 | None |
| 3 | 0.3.0 | 1.95 | 3.34 | 832 | 330 slow warnings, 1 slow alarm |
| 4 | Fixed | 2.03 | 2.98 | 659 | 37 slow warnings |
| 5 | 0.3.0 | 2.03 | 2.84 | 390 | 71 slow warnings |
| 6 | Fixed | 1.99 | 2.86 | 507 | 5 entries of slow warnings, one of them 1,144 residents up to 0.2 s late |

No difference shows beyond the range. Only the first pair had a quiet host, and in it the fixed code is 0.04 and 0.12 s slower, which one pair cannot tell from noise. The fixed code's checker also judges every resident, and the release's only 16.

In run 4, one node was warned 12.5 s after the first alert. The checker classed that as under 3 s past its deadline, so the node must have had an outage. It was not traced.

Later commits changed the picks in strong shaking, the search for failed associators and the socket's route lookup, and were not timed. No change was timed by itself here; [city-load.md](city-load.md) has the mesh's in virtual time.
