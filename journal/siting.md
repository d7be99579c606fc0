# Ranking positions by warning time

## Problem

`network coverage` said "all members are covered" for 30 nodes and for 38,000, and nothing about residents. The go-live report tries five positions with the
real detector, takes over a minute, and ignores where people live.

## Design

The objective is the mean warning time of the residents within 30 km of a quake, from geometry alone. For each circle of 7.5 km and each of at most 800
epicenters, the model keeps the distances of the four nearest nodes that count toward a quorum. The gain of a position is then a table lookup.

The time of a quorum is that of its fourth node, so gains are not submodular: in a town without nodes, the first three gain nothing, and a greedy search over
single nodes never starts there. The search therefore tries groups of one to four, and ranks them by gain for each node.

The objective favors the outermost inhabited cells, however few live there. A cell therefore needs 50 residents for each node, about the ratio of a city
with 2.1 million residents and 38,000 nodes.

## Results

30 nodes in 150 km², the 12 towns of `benchmarks/join.py` as 3,000 points, and 20 new nodes. A separate one-off evaluator drew 3,000 random epicenters, and
searched each for the first four nodes at three sites that are pairwise within 15 km. It shares the model's velocities, depth and delay, so it checks the
grids and the search, not the physics. Mean warning time in seconds:

| Seed | Before: model, evaluator | Ranked positions: model, evaluator | The 20 most populous cells | 20 random residents, 3 draws |
|---|---|---|---|---|
| 11 | 0.89, 0.88 | 1.83, 1.82 | 1.19 | 1.23 to 1.36 |
| 12 | 0.82, 0.86 | 1.84, 1.87 | 1.31 | 1.23 to 1.31 |
| 13 | 0.86, 0.88 | 1.95, 1.97 | 1.48 | 1.34 to 1.51 |

Both treat a group as if it were at one point. Real nodes within 2 km of each other confirm only strong shaking, so the command says to spread them.
The ranking has not been compared with the real detector, nor tried on a real census file.

`Z` was an alias of the count, for WorldPop's `X,Y,Z` files. It was dropped, because a GIS export's `Z` is an elevation, and would have been read silently.
