# Shadow mode and the go-live report

An organizer could install a pilot, but not tell whether it would work in their city.

## Shadow mode

| Option | Outcome |
|---|---|
| The committee issues no alerts | Nothing would be recorded, and agreement would be untested on the day of going live. |
| A flag in each alert | A new signed field breaks the previous release's signatures, and every client would have to honor it. |
| A flag in the roster, applied by gateways and sirens | Chosen. The mesh behaves exactly as when live. |

Drills pass, because they are the only test of the last hop. New networks are live, as the released manual promises.
The previous release ignores the flag, so the command refuses until the upgrade is finished.

A quake that was still live at the switch used to warn with its next version, since a missed warning costs more than a late one. But the
switch is not independent of the quake: an organizer plays a test, sees it work, and goes live. Sirens also disagreed with gateways: they
could sound for an expired version after going live, and ignored the updates of a warning after going into shadow mode. Now the mode at a
warning's first version decides for both. For a real quake that equals a switch 30 s later. A node that restarts in those 30 s forgets it.

## The report

- It uses the quake benchmark's generator, which shares no amplitude relation with the detector.
- Nodes upload no quiet waveforms. Their recorded noise is the level that each reports, and stretches of real picks.
- The coverage map is no answer to where a quake is caught. On an 18-node pilot with five faulty stations it showed no
  quorum in many areas, while the detector caught all 256 trial quakes, 3.0 to 3.4 s after the origin in the median.
- Trying a new node in every cell would cost 64 replays a quake. Geometry picks five cells, and the detector then
  measures them. The candidates shake in the same generated case, so the comparison is paired. On that pilot the
  detector exchanged the first two and kept the order of the rest: 0.10, 0.09, 0.08, 0.07 and 0.06 s saved.
- A trial is limited to the nearest 1,500 nodes, about what one district covers. That makes 38,000 nodes cost 89 s.
  There, no candidate saves over 0.01 s.
- Reference quakes are matched by onset, not by hypocenter, which is poor for a quake outside. A distant quake counts
  only if it predicts 0.001 m/s², or a worldwide list would excuse false alerts by coincidence.
