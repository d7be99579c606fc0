# Baseline

Commit `c0a36f5`, tagged `baseline`, is the first version that runs the main job from start to finish. Time later
versions against it with the same commands. All seeds were new. Links had a 30 ms round trip, 10 ms jitter, 1% loss and
Wi-Fi dropouts; clocks had 30 ms jitter. The machines were AMD EPYC virtual machines with CPython 3.11.7.

## Quakes, 1,000 processes

`uv run python benchmarks/quake_seeds.py --seeds 8801-8810`, on 32 otherwise idle cores. The limits are 1.5 s from the
qualifying pick and 2 s from the first P. All 20 runs passed every check.

| Layout | Site delay, s | Seed | Verdict | Magnitude | IDs | Versions | First P to subscriber, s | Qualifying pick to alert, s | Saved / catalogued | Pick travel p50 / max, km | Error, km / M | Saturated, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| citywide | 0.2 | 8801 | pass | 4.29 | 1 | 3 | 0.772 | 0.681 | 1450 / 1450 | 3.2 / 16.2 | 0.3 / +0.3 | 0 |
| district | 0.2 | 8801 | pass | 4.29 | 1 | 4 | 0.694 | 0.582 | 1404 / 1404 | 0.5 / 2.7 | 0.7 / -0.2 | 0 |
| citywide | 0.0 | 8802 | pass | 4.16 | 1 | 7 | 0.577 | 0.545 | 1573 / 1573 | 3.0 / 20.6 | 0.6 / +0.2 | 0 |
| district | 0.0 | 8802 | pass | 4.16 | 1 | 7 | 0.335 | 0.313 | 1753 / 1753 | 0.5 / 4.7 | 0.5 / +0.0 | 0 |
| citywide | 0.2 | 8803 | pass | 4.12 | 1 | 7 | 1.091 | 0.738 | 1465 / 1465 | 2.9 / 22.5 | 0.5 / +0.0 | 0 |
| district | 0.2 | 8803 | pass | 4.12 | 1 | 3 | 0.864 | 0.701 | 1667 / 1667 | 0.6 / 4.2 | 1.7 / -0.0 | 0 |
| citywide | 0.0 | 8804 | pass | 4.21 | 1 | 3 | 0.649 | 0.586 | 1450 / 1450 | 3.4 / 20.8 | 0.1 / -0.2 | 0 |
| district | 0.0 | 8804 | pass | 4.21 | 1 | 3 | 0.596 | 0.55 | 1647 / 1647 | 0.5 / 2.6 | 0.6 / -0.0 | 0 |
| citywide | 0.2 | 8805 | pass | 4.1 | 1 | 4 | 0.93 | 0.817 | 1453 / 1453 | 3.6 / 25.6 | 0.3 / -0.1 | 0 |
| district | 0.2 | 8805 | pass | 4.1 | 1 | 5 | 1.279 | 1.056 | 1370 / 1370 | 0.5 / 3.5 | 0.2 / +0.2 | 0 |
| citywide | 0.0 | 8806 | pass | 4.27 | 1 | 2 | 0.379 | 0.336 | 1585 / 1585 | 3.6 / 15.7 | 0.0 / +0.0 | 0 |
| district | 0.0 | 8806 | pass | 4.27 | 1 | 5 | 0.722 | 0.694 | 1774 / 1774 | 0.5 / 3.1 | 0.1 / -0.1 | 0 |
| citywide | 0.2 | 8807 | pass | 4.0 | 1 | 4 | 1.118 | 0.724 | 1465 / 1465 | 3.2 / 21.3 | 0.4 / +0.0 | 0 |
| district | 0.2 | 8807 | pass | 4.0 | 1 | 3 | 0.989 | 0.756 | 1727 / 1727 | 0.5 / 3.7 | 0.8 / +0.0 | 0 |
| citywide | 0.0 | 8808 | pass | 4.19 | 1 | 7 | 0.488 | 0.416 | 1552 / 1552 | 3.4 / 21.8 | 0.1 / +0.5 | 0 |
| district | 0.0 | 8808 | pass | 4.19 | 1 | 3 | 0.428 | 0.407 | 1645 / 1645 | 0.5 / 2.7 | 0.3 / -0.2 | 0 |
| citywide | 0.2 | 8809 | pass | 4.55 | 1 | 7 | 0.976 | 0.685 | 1545 / 1545 | 3.1 / 20.3 | 0.1 / +0.2 | 0 |
| district | 0.2 | 8809 | pass | 4.55 | 1 | 5 | 0.775 | 0.647 | 1704 / 1704 | 0.5 / 3.6 | 0.9 / -0.3 | 0 |
| citywide | 0.0 | 8810 | pass | 4.1 | 1 | 7 | 0.504 | 0.442 | 1477 / 1477 | 3.2 / 18.9 | 0.1 / +0.1 | 0 |
| district | 0.0 | 8810 | pass | 4.1 | 1 | 8 | 0.382 | 0.36 | 1778 / 1778 | 0.5 / 2.8 | 0.3 / +0.3 | 0 |

Eight cores are not enough for the district layout, in which all nodes pick within half a second: 3 of 26 other seeds took
2.3-2.8 s there.

## Noise, 1,000 processes

`quakemesh simulate noise --nodes 1000 --layout L --seed S --duration 1800`, on 8 cores.

| Layout | Seed | Alerts | Bursts | Of those simultaneous | Nodes triggered by a burst, median / least | Saved / catalogued |
|---|---|--:|--:|--:|---|---|
| citywide | 8820 | 0 | 121 | 82 | 30 / 22 | 4,792 / 4,792 |
| district | 8821 | 0 | 121 | 91 | 30 / 24 | 4,762 / 4,762 |

## No servers

`quakemesh simulate examples/no-servers.toml --nodes 1000 --seed 8844`: one event. The alert left 0.45 s after the first
P, and every reachable node had it by 0.75 s. All 1,559 picks were catalogued once the catalog started.

## Pleasant Hill

`quakemesh simulate examples/pleasant-hill.toml`, seeds 8841-8843: one event each, at the subscriber 0.40-0.42 s after the
first P, and no alert before it. The final epicenter was 1.1-1.4 km off, the magnitude within 0.11, and the depth 6-7 km
too shallow.

## 38,000 nodes

`examples/many-quakes.toml` on 56 machines, as in `docs/performance.md`. From the first P to a subscriber, the median and
worst of 15 quakes were 0.39 and 0.46 s in a uniform crust, and 0.91 and 1.20 s with site delays.

## Known faults at this commit

- 116 of 10,000 random fault schedules (seeds from 20000) failed a check, 98 of them by a late alert.
- Thunder raised 3 false alerts in 30 days at 38,000 nodes, and 2 of 1,000 quakes got a second event. Both are fixed in
  `133d7b5`.
- `examples/city-storm.toml` alerted after 13.3 s.

## Repeated at `133d7b5`

Seeds 8851-8856 passed in both layouts (12 runs): at worst 1.03 s from the first P and 0.82 s from the qualifying pick.
Fourteen minutes of noise with 57 bursts gave no alert in either layout.

## a49032f against `baseline` and cc72024

Alternating runs on a 32-core virtual machine, each commit with its own simulator. Equal seeds gave equal magnitudes and depths.

```sh
printf 'duration_s = 80\nquakes = [{first_p_s=15,count=4,interval_s=20}]\n' >quakes.toml
./run quakemesh simulate quakes.toml --nodes 300 --layout district --site-delay 0.2 --block-ms 20 --settle 20 --seed 6421
```

| First P to first subscriber, s; M4.0-5.2 | Seed 6421 | 6422 | 6423 | Median of 12 |
|---|---|---|---|--:|
| `baseline` | 0.76, 0.92, 0.87, 1.08 | 0.79, 0.90, 0.99, 1.10 | 1.02, 1.03, 1.21, 1.11 | 1.00 |
| a49032f | 0.61, 0.75, 0.62, 0.57 | 0.49, 0.49, 0.56, 0.55 | 0.48, 0.44, 0.44, 0.39 | 0.52 |
| cc72024 | 0.66, 0.70, 0.61, 0.73 | 0.86, 0.97, 0.93, 1.19* | 0.71, 0.74, 0.92, 0.70* | 0.74 |
| a49032f, alternating with cc72024 | 0.56, 0.68, 0.68, 1.58* | 0.58, 0.54, 0.62, 0.56* | 0.54, 0.44, 0.44, 0.43 | 0.56 |

\* The virtual machine's cores waited 80 to 297 s in total for their host, against at most 7 s in the other runs. The comparison with cc72024
is therefore not reliable. Against `baseline`, a49032f was faster in each of the 12 quakes.

Eleven runs passed every check. **The second run of seed 6423 at a49032f failed `one_event`:** its fourth quake, an M5.2 at a depth of 4 km, got two IDs
in one connected partition, and 306 receivers were warned twice.
Repeated on another machine, the seed failed in 1 of 4 runs at a49032f, where the IDs were never merged, and in 1 of 4 at 3a3db41. Both times the
second ID was issued about 7.4 s after the first P, as an M4.2 with an origin 2.4 s after the true one.
The cause was the simulator: the scenario ended 5 s into that quake, and every sensor's signal stopped at once. That kink triggered the whitening
filter of up to 13 in 40 nodes, and the uncut signal of none. The picker now restarts at the end, as it does at boot. Many real sensors that fail
together during shaking, but keep sending noise, could have the same effect.
