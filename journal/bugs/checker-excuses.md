# The history checker excused broken promises

**Found by:** an audit of the checks (by a model).

**Symptom:** A second ID passed after any outages of three committee members, even brief or successive ones. Receivers
had no deadline, a node with any outage never had to be warned, and the 30 s limit was 30.5 s.

**Cause:** The first version of the checker made these allowances, and they were never narrowed.

**Fix:**

- A majority must be out of reach for 0.2 s, which is under the shortest timeout. The age limit is 30 s.
- A connected receiver is due 5 s after the first. Any other node or gateway is due after 10 s of connection in total.
- In virtual time, an unwarned gateway fails like an unwarned node.
- A flapping member is offline only while its link is down, and one that loses some peers never. One that can only
  receive is due a regular alert.
- A pick counts as true until 2 s after the S wave, not for 30 s.
- Only a partition among the receiver and the issuers postpones a merge, and only a kill before its deadline excuses one.

**Cost:** None.

**Test:** `tests/checker/test_promises.py`.

## Excuses that remain

| Excuse | Reason |
|---|---|
| A member that cannot receive needs no warning. One that cannot send needs no emergency alert, and its picks and votes do not count. | It cannot probe the majority, and a lone node must not trust such a certificate. |
| The picks of a member that cannot receive start no deadline. | The promise is for reachable neighbors. |
| A second ID passes after a majority was out of reach for 0.2 s in total. | [Unavoidable](../../docs/consensus.md#when-a-second-id-is-unavoidable). |
| Each outage of a receiver restarts its 60 s for a merge. A kill before the deadline excuses it, and resets version order and repeated warnings. | The new process does not have the first ID. The siren verdict covers repeats across restarts. |
| A kill within 0.5 s of a siren, or a lost disk, excuses a repeat. | Running a command and recording that cannot be atomic. |
| Quakes under M4, over 50 km away, or picked only within a radius of 1 km need no alert. | The detector cannot always tell them from noise. This narrows the promise, and the guarantees say so. |
| Only true P picks of nodes that stay up for 1.5 s, and that fit one wave, start the deadline. | Others are not a reachable quorum. |
| An alert leaves at its first receiver. Nothing fails on the S wave, or on whether a version sounds. | Those depend on the quake's depth and size. They are measured. |
| A subscriber that was down until the expiry, and enrolling or quarantined nodes. | No first warning is allowed after the expiry, and those nodes are not full members. |
| Three true picks of up to six make an alert true. | Noise can supply the rest: a known issue of the detector. |
| One wave is checked in pairs. | It is the brief's condition. The false-alert verdict checks the cause. |
| Drills skip the checks of evidence. | They have none. A real quake that is sent as a drill fails as missed. |
| A pick on a lost disk may be missing, and one just before a kill may be unknown or unsaved. | The history does not record uploads, and a killed process may not have reported the pick. |
| The refusal verdict counts dead nodes, and only lasting partitions. | The quorum verdict checks the evidence of every alert anyway. |
| A verdict that checked nothing passes, and a lost host is unchecked. | Not every run exercises every promise. `checked_count` shows it. |
| Virtual runs have no log, catalog, subscriber or siren, and at most two kinds of fault. | The campaigns with real processes have those parts. |
| Virtual runs omit a version that only revoked nodes received. | No member can fetch it, so none can merge it. |
