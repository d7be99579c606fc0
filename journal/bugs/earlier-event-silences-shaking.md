# The state of an earlier event silenced strong shaking

Found by the mesh tester and the history tester (models), on real processes.

| Symptom | Cause |
|---|---|
| An M8.0 70 s after a local M5.6 sounded nowhere. | Growing shaking has picks without an onset, so the expired event absorbed it. Its area covered the place already, and nothing was reported. |
| An M7.5 after the cancellation of an M4.1 sounded late or never. | Any track of the detector, also the cancelled quake's, blocked an event from shaking for 30 s. |
| A distant M7.5 at intensity 4.5 to 5 never alarmed on ADXL345 sensors. | Without an event, the median site needed 0.6 m/s² within its current pick, and each slow pick restarted that measurement. |
| Cancelling an old event silenced the soft ground of a new quake. | Every cancellation discarded all shaking that was picked before it. |
| The S wave of a quake at 300 km never alarmed a patch. | Patches were searched only for alerts that could still alarm. |

## The fix

One rule replaces those gates: a strong peak that no live version covers is reported for an event that can still sound for it, or else starts a new one (`ShakingMonitor.review_field`).

- An alert covers no strong shaking after its expiry. Shaking that continues renews it, under the same ID and with no second sound.
- A receiver sounds once for an event, so "live" is not enough: a renewed alert would absorb the next quake. The associator remembers when each event alarmed each position (`AlarmHistory`), and names the latest one whose alarm there had
  ended before the shaking became strong. The committee obeys that, so the two cannot disagree into silence.
- A slow pick continues its site's record (`SiteRecords`), which gives the time since which it has been strong. That replaces the share of picks with an onset.
- Only a detection that is still unpublished, and the same quake, defers the new event.
- A cancellation removes only its own event's shaking.
- Nodes in strong, growing shaking also pick at the same multiples of 5 s. The picks of growth alone coincide only by chance, and five nodes reached 1.3 m/s² without a quorum.
- Lasting shaking proves a quake from 0.38 m/s², and a lasting patch at up to 5.5 Hz does too.

## Measurements

The real picker and the replay engine ran on the tester's synthetic waveforms: 5 to 30 nodes in 10 km, and noise of 0.006 to 0.035 m/s². A run fails if a node at intensity IV has no alarm 3.5 s after four of its eight nearest sites reached 4.5.
Each family had 40 seeds that were not used to develop the rule. The aligned picks were added after three of them had stayed silent.

| Family | Silent / late, before | After | Runs with an extra ID, after |
|---|--:|--:|--:|
| M6.5 to M8.4 at 40 to 200 km | 4 / 5 | 0 / 0 | 0 |
| The same, 33 to 100 s after an M4.8 to M6.3 | 12 / 0 | 0 / 0 | 0 |
| The same, 5 to 33 s after another quake (without aligned picks) | 0 / 0 | 0 / 0 | 0 |
| The same, after the cancellation of a local M3.6 to M4.6 | 9 / 11 | 1 / 0 | 0 |
| An M7.2 to M7.8 just after the cancellation of an M5 to M5.8 | 4 / 22 | 0 / 0 | 1 |
| A main shock after 4 to 15 foreshocks (without aligned picks) | 0 / 0 | 0 / 0 | 0 |
| Six homes on soft ground, M8 at 230 to 330 km | 17 / 4 | 0 / 0 | 0 |
| Shaking that grows for 15 to 50 s, with no onset | 6 / 11 | 0 / 0 | 0 |

On 600 new seeds of `benchmarks alarms noise`, 1,994 cases had three sites with 0.27 m/s² after 1 s. None started an event, before or after. Those cases were not generated again with the aligned picks.

## What remains

Every alert cites four picks that fit one wave. Emergent onsets on noisy sensors are seconds apart, and a node makes no aligned pick until 12 s after its onset, since every ordinary S wave would otherwise cause them. So a group of five to ten
such nodes can lack a quorum while it shakes: the silent run above, and seed 0 of the family `restart`, which is an expected failure in `tests/mesh/test_shaking_trials.py`. A patch above 5.5 Hz still needs an event that explains it; one of
60 development seeds of soft ground stayed silent, and was not traced.

## What failed

- A lasting patch at up to 8 Hz, the limit for a neighborhood, started an event in 15 of about 12,000 noise cases, mostly thunder at 6.3 to 8 Hz. With 5.5 Hz none does, as before the change.
- The first version needed only the patch's own neighborhood to feel it. A tester (a model) then shook 12 homes within 400 m at 4 Hz, as a construction site would, and all sirens sounded. Lasting shaking now needs sites beyond the reach
  of one noise source (`test_machine_raises_no_alert`), which also refuses a machine of over 0.6 m/s² that alarmed before.
- At first only strong shaking continued a record. A tester (a model) showed that a quake which alarms at once, and takes over 30 s to become strong, then got a second ID. An event now also explains weak shaking that has not decayed since its waves.
- A record continued for 15 s after its last strong report, whatever came in between. A cancelled M4.1 then owned the shaking that began 13 s after its S wave. A report of a weak coda now ends the record.
- A cancelled event also owned the shaking that had continued since its waves, up to 2 intensities above its forecast. A tester (a model) cancelled an M5.5 just before an M7.5, which then never sounded. Growth after the waves now always sounds,
  so a long rupture that an operator cancels can warn again.
- At first a cancelled event owned its later waves only if it had alarmed for them. A real quake that was cancelled in its first version then got a second ID from its S wave, which `tests/mesh/test_orders.py` showed.

- **Cost:** shaking that decays, becomes strong over 30 s after its own quake's alarm, and that the located source does not explain, sounds again under a second ID. Long shaking has 10 to 25% more versions, and up to one more pick every 5 s. `ShakingPeak` has other fields.
- **Test:** `tests/mesh/test_shaking_after_events.py`. All but the case of thunder fail without the fix.
