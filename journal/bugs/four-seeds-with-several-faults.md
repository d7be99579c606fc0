# Four new seeds with four faults each fail (open)

**Found by:** the virtual campaign at b2bc36c. Those that still fail are in `tests/mesh/failing_seeds.txt`.

| Seed | Failure at c7abebb | At a404307 | Cause |
|---|---|---|---|
| 3084000052 | A false alert, and that side's own alert counts as 43 s late | **Passes** | The cut-off side warns 0.14 s after its qualifying pick, but the first four picks of the evidence precede their P arrivals by 0.4 to 0.7 s. That is [noise just ahead of a quake](burst-ahead-of-a-quake.md). At a404307 the side warned 0.5 s later, with true picks. It fails alike at 24094af, before the detector changed, so the mesh's changes exposed it; which one is not traced. |
| 3084000062 | One node unwarned, and one warned after 21.6 s | Fails, with a late alert and late warnings | 40% of 200 clocks are a day slow, and two partitions and damage follow. Probably [nodes on the wrong time](undecided-clock-poll.md); not traced further. |
| 3084000072 | An alert after 1.553 s | The same | Two associators are paused, a partition lasts 0.5 s, and four committee members are killed, all within 2.1 s. Probably [several failovers in a row](failover-needs-several-timeouts.md); not traced further. |
| 3084000206 | A second ID | Fails, also with that ID | Ten seconds after a partition has healed, the committee issues an ID for picks that came 4 s after their P arrivals, 28 s earlier. So the aftershock's S wave counts as a new quake. **Fixed:** nodes and associators that had been offline returned 36 s after its origin. Their P picks had expired and so had the alert, so the associators had only the S wave and knew of no event. Such a wave, in a backlog, is no longer reported. |
