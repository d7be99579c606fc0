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
