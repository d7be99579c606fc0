# The alarm area can shrink after a partition

**Open.** Each version should cover the areas of all earlier ones, so that a receiver may skip versions. Recording the gateways' streams under faults showed a higher version with a smaller area
in 4 of 192 quakes, and in 2 of those it stayed smaller (intensity 7.6 to 6.4, and 8.3 to 7.9). A later check saw it three times in 99 quakes.

In the traced case, three committee members were cut off, and the others issued emergency versions. After the healing, the regular leader kept the ID and outranked those versions.
`KnownEvents.assign_version` counts every known version for the number, but only trusted ones for the area. The higher regular version then supersedes the emergency one in every table, so its area is never added.

That class is easy to build (`tests/mesh/test_area_after_partition.py`): 20 nodes, an M5.5, six seeds, and a healing 8 or 15 s after the P wave. At one node, the last version was 0.3 to 1.1 lower than the highest in 5 of 12 runs.
In one, the intensity fell from 7.4 to 3.2 for two versions, which is below the default threshold.

Receivers that have sounded are not affected. One that gets only the later versions is alarmed late or, near the edge, not at all, and a cancellation can miss a position that sounded.

| Option | Outcome |
|---|---|
| Merge the areas of untrusted versions too | Built in two lines, and rejected. The area shrank in none of 16 runs of the class, and 15 fresh fault schedules passed. But voters do not check an area, so any four keys could then widen a regular alert without limit. |
| Merge them once two associators of a district vouch for that version | Not built. It needs a notice that names the area, and new fault campaigns. |
| Receivers keep the union of the areas that they have seen | Not built. It does not help those that never saw the earlier version. |
