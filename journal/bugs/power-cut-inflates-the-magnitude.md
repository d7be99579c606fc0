# A power cut during a quake inflated its magnitude, and hid the next ones

- **Found by:** the [independent check](../independent-check.md), in 1 of 7 power cuts of a whole network of 20 real nodes. The history tester (a model) traced it.
- **Symptom:** an M4.5 alerted, and all 14 nodes were killed 0.9 s after its P wave. Trucks passed four homes from 15 s on, and the event became an M7.8 (6 of 6 runs). An M5.2 at 24 s got no ID. An M4.3 at 34 s alerted 26.7 s late. A gap of 0.5 s in all
  samples did the same without any restart.
- **Cause:** the interrupted records ended at 0.5 s, before they could show a decay. Any later pick of a site was appended to its record, so a truck at 15 s meant 15 s of sustained shaking, and outweighed 36 short records. A rupture of that magnitude lasts 27 s,
  and absorbed the next quakes. When the first track expired at 60 s, the next pick anywhere made the detector review the absorbed track, which nothing explained any more.
- **Fix:** a record ends where its updates end. A pick after a due update (3, 6, 12 or 24 s) that never came counts only if a confirmed wave has claimed it. A horizontal one is then the S wave, and continues the record. Any other begins a new part, whose
  duration says nothing about the first. An absorbed track keeps the quakes that explained it until it expires itself.
- **Not done:** `is_sustained` still does not require recent updates. With the magnitude right, no second quake was absorbed in the cases below, and a long rupture whose updates are lost would get a second ID more often.
- **Cost:** none measured. 350 cases without a gap (`no-outage`, `outside`, `real`, `regional`, `long`, `damage`) have the same misses and second IDs as before.
- **Test:** `tests/seismology/test_interrupted_records.py`.

The new families of `benchmarks quakes.identity`, with 10 to 40 nodes, seeds 50,000 to 50,099, before and after:

| Family | Last magnitude over 1.5 too high | Its RMS error | Second quakes missed |
|---|--:|--:|--:|
| `gap` | 5 → 0 of 94 | 0.87 → 0.57 | 3 → 0 |
| `outage` | 11 → 0 of 91 | 1.13 → 0.61 | 9 → 0 |
| `no-outage` (60 seeds) | 0 → 0 | 0.27 → 0.27 | 0 → 0 |

An interrupted record stays as uncertain as a first estimate: twice the stated uncertainty covers all 185 errors.

On new seeds from 80,000, with the later changes to the picker and to long records, `outage` ended over 1.5 too high in 0 of 47 cases instead of 4, and its RMS error fell from 0.87 to 0.56. The tester's script passes.
