# Searching less often during a quake

A profile of an earlier release had 77 of an associator's first 422 ms under the review of shaken sites. Counting the searches by caller in virtual time (300 nodes, an M6.5, two seeds) showed none there in the first 3 s.
Half of the detector's time went to ordinary searches after the quake was confirmed. Growing shaking triggers about 7% of the pickers a second time, with a vertical onset that no track may claim. Each
update of those picks caused up to four fits, whose log odds were about −10.

A window that every fit refuses by more than 4 below the final threshold, or for lack of evidence, is now searched again only after 0.5 s, once 30% of its picks have changed, or when the liveness changes.

| | Before | After |
|---|--:|--:|
| Fits after the confirmation, until 3 s after the P wave | 194 | 122 |
| From 3 to 6 s | 430 | 160 |
| From 6 to 12 s | 374 | 216 |
| The detector's CPU time in those 12 s, per associator (one run, shared cores) | 520 ms | 360 ms |
| Of 470 second quakes among over 50 live nodes, a fifth of them in a backlog: missed | 93 | 94 |
| Later than before, by up to 0.44 s | | 12 |
| Their mean latency | | +3 ms |

The second quakes are those of `batched-wide-bursts` and `batched-overlaps`. They were measured with the backoff from 50 live sites on. It then made an aftershock at 55 sites late, where picks come slowly, and
now applies only above 150 sites.

Not built: skipping every search while a track's shaking is sustained. A larger quake a few seconds after a foreshock has exactly such picks.
