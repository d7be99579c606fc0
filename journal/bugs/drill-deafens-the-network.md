# A drill deafened the network, and turned refused noise into an alert

## Deafness

- **Found by:** the operations campaign, in which an M4.3 that began during a drill's start got no ID.
- **Cause:** for 3 s after a drill's command, a pick under 2 m/s² was muted for its whole life, at every node with a siren.
- **Fix:** such a pick is tested after 0.5, 0.75, 1, 1.5, 2 and 3 s, on all samples since its onset. Two sinusoids are removed. It is ground motion if the rest has 6% of the energy and four times the power density under 15 Hz as from 22 to 45 Hz, and
  if the motion has three dimensions.
- **Tried:** a sliding window of 0.5 s with one sinusoid removed let 21 to 66% of the chords, wails and built-in sounds pick. Testing the spectrum before the removal too released only 44% of the real P waves under a vibrating siren.
  Without the third dimension, 27% of the beeps picked. A limit learned from each siren's last drill would leave the first drill deaf, and needs a file.
- **A fault of the fix:** at first, a pick whose peak doubled after the last test was released whatever its spectrum. A reviewing tester (a model) let a rattle build up for 8 s, and the drill raised an M6.7 (3 of 3 runs). That release is gone, with its test: later
  shaking gets a pick of its own. The benchmark's sirens now include such a rise, which the figures below predate.
- **Cost:** more odd sirens pick. No alert followed in 400 drills of 8 to 30 nodes whose sirens all shake their sensors at about 0.2 m/s², 50 of each kind. A siren whose vibration has the spectrum of a quake would raise one. No real siren was measured.
- **Remaining:** the alert can be over 1.5 s late. Where the siren does shake the sensor, a weaker P wave stays hidden, and a released pick has the siren's onset.
- **Test:** `tests/seismology/test_artifact_filter.py`.

`python -m benchmarks artifacts` has these cases. The thresholds were chosen on seeds 1 and 2, and the figures are of seed 3. The real records are the same in all three.

| P picks that begin 0.2 to 2.5 s into a drill, reported within 0.6 / 1.1 / 3.1 s of the usual time | Before | After |
|---|--:|--:|
| 170 generated, the siren does not move the sensor | 0 / 0 / 21% | 63 / 86 / 99% |
| 84 real | 4 / 5 / 25% | 39 / 67 / 96% |
| 170 generated, under a tone of 0.2 m/s² | 0 / 0 / 12% | 9 / 24 / 50% |
| 84 real | 4 / 5 / 29% | 27 / 43 / 79% |

| Sirens that pick, of 200 | Tone | Chord | Beeps | Two notes | Wail | Rattle | Filtered rattle | Built-in sounds |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 3 | 0 | 0 | 0 | 3 | 0 | 0 | 22 |
| After | 4 | 1 | 16 | 30 | 9 | 2 | 17 | 23 |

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
