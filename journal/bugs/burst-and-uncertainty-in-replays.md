# A burst among 1,000 nodes alerts, and epicenters are further off than stated

**Found by:** the tester of `replay` (a model). **Open,** with no attempt yet, and no test of its own.

- In 1 of 12 half-days of noise among 1,000 nodes, a burst of 30 adjacent nodes raised an alert, as in release 0.2.0. The nearest expected failures are those of [a burst ahead of a quake](burst-ahead-of-a-quake.md).
- On one real sparse network, 33% of the epicenters were over twice their stated uncertainty off.

Neither was traced.
