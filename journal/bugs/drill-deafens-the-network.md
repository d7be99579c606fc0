# A drill deafened the network, and turned refused noise into an alert

## Deafness

- **Found by:** the operations campaign, in which an M4.3 that began during a drill's start got no ID.
- **Cause:** for 3 s after a drill's command, a pick under 2 m/s² was muted for its whole life, at every node with a siren.
- **Fix:** such a pick is tested after 0.5, 0.75, 1, 1.5, 2 and 3 s, on all samples since its onset. Two sinusoids are removed. It is ground motion if the rest has 6% of the energy and four times the power density under 15 Hz as from 22 to 45 Hz, and
  if the weakest of its three principal axes has twice that higher band's density under 15 Hz.
- **Tried:** a sliding window of 0.5 s with one sinusoid removed let 21 to 66% of the chords, wails and built-in sounds pick. Testing the spectrum before the removal too released only 44% of the real P waves under a vibrating siren.
  Without the third dimension, 27% of the beeps picked. A limit learned from each siren's last drill would leave the first drill deaf, and needs a file.
- **A fault of the fix:** at first, a pick whose peak doubled after the last test was released whatever its spectrum. A reviewing tester (a model) let a rattle build up for 8 s, and the drill raised an M6.7 (3 of 3 runs). That release is gone, with its test: later
  shaking gets a pick of its own. That tester's motor, which spins up from 5 Hz, also picked at 9 of 12 nodes, since its rattle supplied the third dimension. The third axis must now exceed the rattle, which took such motors from 48% to 1% in the tested windows, and real P waves within 1 s from 50% to 39%.
- **Cost:** more sirens with two notes pick. In replayed drills of 8 to 30 nodes whose sirens all shake their sensors at about 0.2 m/s², 2 of 100 wails and 1 of 100 motors raised an alert, the same three as before, and none of 400 others.
  A siren whose vibration has the spectrum of a quake would raise one. No real siren was measured.
- **Remaining:** the alert can be over 1.5 s late. Where the siren does shake the sensor, a weaker P wave stays hidden, and a released pick has the siren's onset. A siren that first triggers its node after 3 s is tested only for a tone, as before.
- **Test:** `tests/seismology/test_artifact_filter.py`, and two expected failures in `test_open_misses.py`.

`python -m benchmarks artifacts` has these cases. The thresholds were chosen on seeds 1 to 3, and the figures are of seed 4. The real records are the same in all four.

| P picks that begin 0.2 to 2.5 s into a drill, reported within 0.6 / 1.1 / 3.1 s of the usual time | Before | After |
|---|--:|--:|
| 167 generated, the siren does not move the sensor | 0 / 0 / 17% | 66 / 87 / 98% |
| 83 real | 4 / 5 / 25% | 33 / 51 / 93% |
| 167 generated, under a tone of 0.2 m/s² | 1 / 1 / 9% | 13 / 26 / 44% |
| 83 real | 4 / 6 / 25% | 13 / 24 / 65% |

A quarter of these sirens build up for 8 s:

| Sirens that pick, of 200 | Tone | Chord | Beeps | Two notes | Wail | Motor | Rattle | Filtered rattle | Built-in sounds |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 18 | 18 | 14 | 7 | 21 | 95 | 21 | 17 | 53 |
| After | 18 | 20 | 14 | 29 | 21 | 96 | 21 | 22 | 53 |

## Refused noise

- **Found by:** the mesh tester (a model), on 14 real nodes.
- **Symptom:** five nodes shook for 3 s, and the detector refused that. A drill 3 s later was followed within 0.9 s by a real alert (8 of 8 trials).
- **Cause:** a muted node reported that it was not sensing. After a change of liveness, the detector searches the last 6 s again, and did so without the nine nodes that had been silent then.
- **Fix:** a node now senses during a drill, and reports no change. That also spares a city 38,000 changes of liveness at each drill.
- **Test:** `test_node_stays_an_observer_during_a_drill`.

## The spoken cancellation

- **Found by:** the same tester. All 12 loudspeakers spoke the cancellation together, all nodes picked it, and an M4.3 to M5.6 followed (3 of 3 runs).
- **Cause:** only an alarm told the picker that the siren starts.
- **Fix:** the built-in cancellation and `cancel_command` do too, and count as a drill.
- **Cost:** a quake that begins within 3 s of a cancellation is picked as late as in a drill, at the nodes that had sounded.
- **Test:** `test_cancellation_is_announced_to_the_picker_like_a_drill`.
