# The manual promised every version to outputs, and only drills in shadow mode

- **Found by:** the tester who listed the promises (a model).
- **Symptom:** Two promises each contradicted another page. In both cases the system did what the other page said.
- **Change:** The manual now has only the behavior. The stronger-sounding statement would break a promise that protects people, as follows.

## Every version to webhooks and MQTT

A receiver that answers before the next version is issued gets every version that its gateway gets. The question is what a slower or
absent one gets. In a partition test on real processes, an M5.5 gave 8 and 9 versions on the two sides. An alert expires after 30 s.

| Order of the waiting versions | What the receiver suffers |
|---|---|
| Oldest first | At 4 s per request, the ninth arrives after 32 s, when it may no longer sound. Early versions underestimate a large quake, so it can be the first to reach the receiver's threshold. After an outage, a cancelled warning would sound before its cancellation. |
| Newest first, then the others | The versions of an ID no longer increase. A program written for release 0.1 or 0.2 that shows the last message, such as a Home Assistant sensor, ends on the oldest estimate, or on a warning that was cancelled. |
| Newest only | It lacks outdated estimates. |

Nor could a gateway keep the promise at any price: the mesh passes on only the newest version, so a gateway that was cut off never gets the
others. A receiver that wants the record, and not the warning, reads `/v1/cap` or the catalog, which has every version.

Test: `test_stalled_output_delays_no_other_and_later_gets_the_newest_version` checks both the prompt receiver and the stalled one.

## Only drills in shadow mode

An operator may well turn shadow mode on just after a false alarm, which is when a warning is out and needs its cancellation. If
only drills passed, that cancellation would be withheld: `cancel_command` would not run, a latched siren would stay on, and phones would keep
"Drop, cover, hold on". And if the earlier warning was real, its larger estimates would not reach the people farther away.

What the operator needs from the mode is that no new quake is announced, and that holds: a version passes only if its warning was published
before the change.

Test: `test_shadow_mode_passes_only_drills_and_the_updates_of_earlier_warnings`.
