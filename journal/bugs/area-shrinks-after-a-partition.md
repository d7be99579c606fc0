# The alarm area can shrink after a partition

**Fixed, except for a fragment of up to ten members without a role.** Found by the independent check (a model). Each version should cover the areas of all earlier ones, so that a receiver may skip versions. Recording the gateways' streams under faults showed a higher version with a smaller area
in 4 of 192 quakes, and in 2 of those it stayed smaller (intensity 7.6 to 6.4, and 8.3 to 7.9). A later check saw it three times in 99 quakes.

In the traced case, three committee members were cut off, and the others issued emergency versions. After the healing, the regular leader kept the ID and outranked those versions.
`KnownEvents.assign_version` counts every known version for the number, but only trusted ones for the area. The higher regular version then supersedes the emergency one in every table, so its area is never added.

That class is easy to build (`tests/mesh/test_area_after_partition.py`): 20 nodes, an M5.5, six seeds, and a healing 8 or 15 s after the P wave. At one node, the last version was 0.3 to 1.1 lower than the highest in 5 of 12 runs.
In one, the intensity fell from 7.4 to 3.2 for two versions, which is below the default threshold.

Receivers that have sounded are not affected. One that gets only the later versions is alarmed late or, near the edge, not at all, and a cancellation can miss a position that sounded.

| Option | Outcome |
|---|---|
| Merge the areas of untrusted versions too | Built in two lines, and rejected. The area shrank in none of 16 runs of the class, and 15 fresh fault schedules passed. But voters do not check an area, so any four keys could then widen a regular alert without limit. |
| Merge them once credible members report the area | Built; see below. |
| Receivers keep the union of the areas that they have seen | Not built. It does not help those that never saw the earlier version. |
| Use the associators' signed trust notices | Not built. They name neither a version nor an area. |
| Number the regular version below the emergency one until its area is known | Not built. Receivers that hold the emergency version would then ignore a regular one that widens the alarm. |

## The fix

Members remember the areas that they have trusted (`mesh/roles/area_reporter.py`). A committee member that holds an untrusted version asks for them, and a member that receives a regular version with less reports that
unasked, because a leader may outrank a version that it never saw. The leader adds an area on the word of those who could widen the alarm anyway: a committee member, two associators of a district, or 11 members.
If the current version lacks it, it issues another.

Reporting alone would leave the first version after the healing too small, and that one was the worst: up to 5.7 intensities less. So an event waits for the answers, for one round trip or at most 0.3 s, and only once, so that
a stream of forged versions delays nothing further.

The class had 20 nodes, an M5.5, a fault of three committee members from 1.5 s before to 1.2 s after the P wave, for 4 to 15 s, and 12 seeds for each kind. A run counts if any member got a version that was over 0.1 lower at any node:

| Fault | Any version, before | The last version, before | Any version, after | The last version, after |
|---|--:|--:|--:|--:|
| Cut off | 5 | 4 | 0 | 0 |
| Paused | 4 | 3 | 0 | 0 |
| Killed | 3 | 2 | 0 | 0 |
| Cut off with 2 to 10 other nodes | 4 | 4 | 1, by 0.3 | 0 |

- **Cost:** two new messages, and up to 0.3 s for the first regular version of an event that has an untrusted one. A committee member's stolen key can widen a real alarm without becoming the leader first.
- **Test:** `tests/mesh/test_area_after_partition.py`. Its former expected failure compared only the last version at one node; now each version is compared at all nodes, with the same seeds.

## What remains

Where both sides issue versions of one ID, one that its issuer made without knowing of the other can be smaller, until the report has arrived. No issuer can prevent that.

A fragment of up to ten members, with no committee member and at most one associator, sends exactly what ten stolen keys can send: silence, then an emergency certificate and reports of its area. A committee that believed them would let those keys
widen any alert. Its own receivers have sounded, and if the healing comes within 30 s, its picks reach the associators and widen the regular alert. `test_last_version_covers_the_area_of_a_small_fragment` is the expected failure.
