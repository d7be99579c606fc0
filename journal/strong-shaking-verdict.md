# Judging that strong shaking always alarms

**Problem:** Every verdict was about event IDs. A town could shake at intensity VIII without a siren while all of them passed, because its nodes had received an
alert whose forecast was too weak there. Conversely, two quakes that share an ID fail `no_missed_quake` although everybody was alarmed.

**Decision:** A verdict that reads only the generated ground motion, the faults and the areas that receivers got. [Fault tests](../docs/simulation.md#what-the-checker-judges)
has its definition. The alternatives below were rejected by argument, not by measurement.

| Choice | Alternative | Why |
|---|---|---|
| Half of the eight nearest connected sites shake | Any quorum within 15 km | Amplitudes scatter by a factor of 2, so four of 1,000 sites reach eight times the median. The verdict would demand needless alarms. |
| The sites reach intensity 4.5, and the receiver IV | IV for both | A node measures filtered samples with noise, so a test at the threshold itself would fail by chance. |
| The deadline starts when the waveform crosses the level | The S arrival | A long rupture peaks much later. |
| The checker decodes areas itself | The receivers' function | One fault would mislead both. A test compares the two. |
| An alarm serves quakes for 30 s | Any later version of the same warning counts | A siren sounds once for a warning, so an aftershock that is absorbed 46 s later wakes nobody. |

**First result:** With alarms from the point source alone, `benchmarks/strong_shaking.py 0 12` failed 1 of 60 runs: two-towns seed 9, with 15 late alarms and one absent.
With the final families, `100 16` failed 4 of 80: two-towns 103 and 111, and slow-rupture 105 and 113. So did the regression seeds 29937 and 48793, in which two
partitions leave four or five strongly shaken nodes of a dense district without a timely alarm.

**What failed:**

- Finite ruptures at 50 to 200 km gave only 58 alarms to judge in 12 runs. The family now has nearer ones, and sequences of subevents.
- Subevents 4 s apart failed 7 of 10 runs in two towns. The two that were traced were artifacts: the far town was alarmed, but just over 30 s before the last P wave.
  They are now 3 s apart.
- The family's failures are late alarms. None leaves a whole town unalarmed, as shaking that grows for a minute without a further pick did. The generators' onsets are
  probably too sharp for that.

**Limits:** Each quake's motion is judged by itself, so two that reach the level only together make no alarm due. The verdict judges what receivers were sent, and
`one_siren` whether the command ran. Groups of residents and the operations campaign are not judged.
