# One qualifying pick

## Problem

An alert is due 1.5 s after the qualifying pick. Beside the history checker, five benchmarks each defined that pick, so
their counts of late alerts could not be compared. Four used the detector's own `select_quorum`: a quorum that the
detector failed to find would have moved the deadline with it.

| Benchmark | Quorum search | Time | P window, s | Enough neighbors |
|---|---|---|---|---|
| `decision` | The detector's, in the first 40 picks | Arrival | -0.2 to 1 | Any P pick beyond the footprint, at any distance |
| `quakes.identity`, `quakes.accuracy` | The detector's | Emission | -0.15 to 1; the generator's labels | As `decision`; not required |
| `detection.cases`, `quakes.pairs` | The detector's | Arrival | The generator's labels | Not required |
| `detection.late_stations` | The detector's | Receipt | The generator's labels | As `decision`, among the picks so far |
| `detection.fragments` | The checker's, without the test of one wave | Arrival less the clock error | -0.1 to 1 | The checker's |

## Decision

`Geometry.completes_quorum` in the checker is the rule, and `benchmarks/qualifying_pick.py` applies it to a list of picks.
The checker's rule did not change, and it still imports nothing of the detector. Building a `History` for each case was the
other option. It needs receipts, outages and true clock errors that a detector benchmark does not have.

Two options remain, because dropping either would excuse cases or demand the impossible. `allows_compact` keeps the networks
within one footprint in the benchmarks that always counted them. `from_receipt` is for stations whose picks arrive
seconds late.

## How the figures moved

Both definitions judged the same detector runs: 30 seeds of each, and 18 of `fragments`. The sample is small, and only shows
the direction.

| Benchmark | Due, before | After | Late or missed, before | After | Shift of the deadline, s: least / median / most |
|---|--:|--:|--:|--:|---|
| `decision`, general | 176 | 173 | 8 | 7 | -0.31 / 0 / +0.11 (1 earlier, 8 later) |
| `quakes.identity`: inside, real, pair | 93 | 93 | 13 | 14 | -0.66 / -0.14 / -0.05 |
| `quakes.accuracy`, on the same cases | 85 | 85 | 18 | 19 | -0.77 / -0.16 / 0 |
| `detection.fragments` | 90 | 90 | 0 | 0 | -0.06 / -0.01 / +0.08 |
| `detection.late_stations` | 30 | 30 | | | None |
| `detection.cases` | 35 | 35 | | | None |

`identity` and `accuracy` became stricter, since the picker's delay now counts. `decision` became kinder: it had demanded
alerts that the promise does not. The expected failure for seed 23668 showed how. Its four nodes are within 1.2 km, and the
pick that made it due was 96 km away. That test began to pass with no change to the detector, so it now demands the same alert
explicitly, and still fails.

The fit of the decision weights takes its deadlines from this function. The weights were not refitted for this change, so a
new fit differs slightly from them.
