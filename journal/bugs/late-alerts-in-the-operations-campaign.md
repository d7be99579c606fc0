# Why alerts of the operations campaign were late (fixed in part)

**Found by:** the campaign at 4009c3f. Its records were gone, so the mesh's developer (a model) repeated the trials, and dated each associator's first proposal
by its snapshot. A trial needs 1.2 to 1.75 cores, not one, and its 26 members all work in the same second. The original run had 19 trials on 32 cores.

| Trials, on 6 cores | Code | Late alerts |
|---|---|---|
| Three of `long-partition` and one `restart-before-switch` at once. Members typically waited 2 s of 4 for a core. | a404307 | 19, 61 and 43 of about 84, up to 6.2 s; 3 of 14 |
| Two of `long-partition`, beside virtual runs and, for three minutes, two shortened trials | a404307 | 12 and 32, up to 7.0 s |
| One `long-partition`, seed 9406. The median wait was 0.5 s. | 24094af | None; the slowest after 1.04 s |
| `restart-before-switch` and `reset-lost-committee`, seed 9406 | 2566c25 | None of 12; 1 of 11, after 1.501 s |

The loads differ, so the rows do not measure the fixes.

| Cause | Seen as | State |
|---|---|---|
| Saturated cores | Both sides late at once, with proposals up to 4 s after the qualifying pick. All three of `restart-before-switch` had waits of 2.8 to 3.9 s. | [Open](failover-needs-several-timeouts.md) |
| [No emergency leader](emergency-epoch-without-a-leader.md) | Only the side without the majority is late, by 2 to 5 s after its proposals. | Fixed |
| The detector on a side of 11 nodes, in the coda of the previous quake | All three associators proposed after 1.1, 1.6 or 3.0 s, or only one ever did, while the other side was prompt. | Changed in af9a21a and 93cb593 |
| A reset while the alert is being decided | The associators proposed after 0.3 s, got the roster within 0.15 s, and proposed again after 1.1 to 1.3 s. | [Fixed](new-roster-discards-the-detector.md) |

**`weak-boards/partition`.** Not traced on real processes. In virtual time, with 60 nodes at a twentieth of the speed and 5% loss, 2 of 10 runs took 1.52 and 1.73 s.
Their timeouts had grown to 0.4 to 1.9 s, and aggregators, associators and the committee failed over in turn; in the second, three leaders deposed each other.
`test_both_sides_of_a_fresh_partition_alert_in_time_on_weak_boards` is expected to fail.

**A one-way partition with an alert after 4.0 s** has no record, and did not repeat. In 40 virtual runs of 24 nodes, 8 to 16 of them stopped receiving from the others
between 6 s before and 1 s after the P wave. None of the 66 alerts took over 1.4 s. These ran after the emergency leader's fix.
