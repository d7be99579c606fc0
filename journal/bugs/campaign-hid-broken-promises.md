# The campaign of strong shaking exited 0 while promises broke

**The campaign is fixed; most of what it shows is open.** Found by a review of weakened checks (a model).

- **Cause:** the exit code and the failed seeds used one verdict of nine. The others were only a column.
- **Fix:** any verdict fails the run (`test_campaign_fails_on_another_verdict_than_its_own`). The subevents of a slow rupture, which had been moved to 3 s apart after failures, are 4 s apart again. Five new families have distant quakes, alone or after
  an alarm, a cancellation or a restart of all nodes, and long swarms. Half of their runs have the noise of an ADXL345. Drills and gaps are not among them, because the virtual cluster simulates neither the muting nor the samples' loss.

## What it shows

`strong_shaking 100 6 --nodes 20` at 86ec2672, in which 20 of 66 runs fail. Of 1,940 alarms, none was absent, and six in one run were 0.8 s late.

| Family | Failed runs of 6 | Violations |
|---|--:|---|
| `pair`, `soft-ground`, `distant` | 0 | |
| `swarm` | 4 | Quakes without an ID of their own |
| `long-swarm` | 6 | The same, late alerts, and one second ID |
| `slow-rupture` | 3 | The same without a second ID. The checker counts each subevent as a quake, and was left that strict. |
| `two-towns`, `damage`, `restart` | 1 each | A late or missing alert |
| `earlier-alarm` | 1 | The late alarms, and a false alert |
| `cancellation` | 3 | Late or missing alerts, and a false one |

Only the two false alerts were traced (`earlier-alarm` 100 and `cancellation` 102). Each is the only ID of a real quake, an M8.2 and an M7.4, and came 36 and 18 s after its P wave, while it shook 9 and 7 nodes strongly. In seed 0 of `restart` too, the "false" alert is the event that a real M8.1's shaking started: the checker attributes no pick later than 2 s after the S wave to a quake.

## The second town's alert after 7.6 s

**Open.** In seed 2 of `two-towns` with 30 nodes, an M4.2 under one town sends its P wave to the other 0.5 to 1 s before an M5.2 begins there. Most nodes pick the weak wave, and are in their holdoff for the strong one. The first track claims those picks, and
releases only the onsets that are 5 times what it can explain. One of three associators confirms the remaining four, and the committee needs two. The second ID comes when the M5.2 reaches the first town. Everybody had been alarmed by the first event.

| Attempt | Outcome |
|---|---|
| Release onsets from 3 times the limit | The alert leaves after 1.9 s, which is still late. |
| From 1.5 times | That seed passes. But the ratio is below the scatter between sites, a test of `test_identity.py` fails, and 12 new seeds fail exactly as before. Rejected. |
| Let the shaking start the event | Not built. It needs 1.5 s after the picks, so it would be late too. |

Of those 12 seeds, one has a late alert and two have a second ID, all three as in 0.3.0.

- **Tests:** `tests/mesh/test_shaking_trials.py` has a sample, and expected failures for this seed and for seed 0 of `swarm` and of `restart`.
