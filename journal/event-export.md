# Repeating a decision from an export

The live detector sees who is offline, when each pick arrived, amplitude updates and frequencies. The catalog's picks
have none of these. `python -m benchmarks.event_export --first-seed 7110 --seed-count 4` compares the first alerts:

| The export has | Replays that alert | Issue time, median / worst | Magnitude | Epicenter |
|---|--:|--:|--:|--:|
| Stored picks | 9 of 15 | 0.21 / 1.42 s | 0.45 / 1.08 | 0.34 / 0.88 km |
| And liveness | 12 of 15 | 0.90 / 1.01 s | 0.32 / 1.56 | 0.43 / 2.71 km |
| And the detector's input | 15 of 15 | 0.05 / 0.13 s | 0.00 / 1.01 | 0.01 / 0.24 km |

So an associator logs up to 2,048 inputs, at most half of them from before its first proposal, and emits them 3 s
after it. Uploading every node's amplitude updates was rejected: it multiplies the catalog's load, and still does not
say what the mesh lost. The cause of the one large magnitude difference was not examined. These runs hold real
quakes; no false alert was among them.

The catalog keeps the roster of each event, because an operator is likely to quarantine first and export later.

The first export from real processes had no snapshot, although the virtual-time tests passed: the node's endpoint
skipped effects that held nothing else. It alerted at M3.72 against the mesh's M4.37. After the fix, two demos (80 and
110 nodes, exported through the console) gave the same magnitude and site count, 0.05 and 0.17 s earlier.

The export once lacked each pick's polarization and first amplitude, which the fitted model uses. Even with them, a replay evaluates at other instants than the
associator did. In one pilot, the live replicas decided with 13 or 14 picks, and that pick moved an epicenter with σ 22 km by 2.9 km. Exact repetition would need the evaluation
times in the snapshot, which were [added later](bugs/export-replays-differently.md).
