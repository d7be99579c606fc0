# Cancelling an event automatically

## Problem

A false alert stayed active until an operator cancelled it. The evidence against it is mostly silence, and a real quake
also causes silence: it cuts off nodes, overloads the mesh, or is too small for most sensors.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which sites must have picked | Those above a threshold at the estimated magnitude; those near sites that mostly picked | The second. Sensor thresholds differ tenfold, and a picks file gives no usable magnitude. The share of picking neighbors calibrates itself. The first was not built. |
| Which picks count for the wave | Those that fit it; any since its onset | Any. The fit may be wrong, or a real quake may have joined the event. The cost: thunder is never cancelled (0 of 16). |
| How a refutation travels | A new message; a flag in the solution | The flag. It reuses the proposal's retransmission, agreement and expiry. |
| Who must agree | Two associators, as for an alert; two and no dissent | No dissent, in every district. A wrong veto only leaves the event to the operator. |
| A wrong cancellation | Final; the next wave alerts again | A refuted track stops claiming picks, so the S wave can start a new event. With a refutation forced on a real quake, that happened. |

## What went wrong

Refuted solutions first matched only within 8 km. The onset of a citywide glitch lies anywhere, so three associators that
all refuted it did not agree, and nothing was cancelled. They now match by time alone, within 2 s.

The thresholds were set from the attenuation relation and were not tuned. On tuning seeds they cancelled 19 of 23 forced
burst alerts, and none of over 1,100 generated quakes. No event of the Italy and Ridgecrest picks (512 and 423) was cancelled.
Looser limits for noise that covers several neighborhoods were not tried.

## Rates before release 0.2.0

The decision rule passes too few false alerts to count, so `cancellation NAME --seeds 50` replaces it with one that
accepts any 12 picks. With 1,000 nodes:

| Noise | Events cancelled | Seconds after the alert, p50/max |
|---|---|---|
| `burst` | 43 of 49 | 5.8/9.4 |
| `3-bursts` | 26 of 72 | 7.6/10.1 |
| `power-dip` | 30 of 44 | 4.3/5.4 |
| `sonic-boom` | 3 of 11 | 6.1/7.7 |
| `power-return` | 0 of 28 | |
| `thunder` | 1 of 19 | 9.8/9.8 |

Of the last three, which keep triggering new sites, 7% are cancelled, because a real quake might be among those picks.

None of 115 real quakes was cancelled (`cancellation quakes --seeds 20`). They include quakes of M1.5 to M3.5, and quakes that cut off 70% or more of the
nodes within 1.5 s.
