# Flapping committee members delay an alert

- **Found by:** the virtual campaign, seeds 20172 and 49584.
- **Symptom:** The committee has a majority only while some flapping links are up. The alert leaves after up to 3.6 s, and some nodes refuse it.
- **Cause:** One acknowledgement clears a suspicion. Standbys therefore saw a majority and waited, while the flapping members deposed each other.
  A node that saw the majority once refused the emergency certificate for good.
- **Fix:** If a quake has no certificate after two timeouts, and the majority depends on members that recovered in the last second, the stable
  candidates form an emergency epoch. A node keeps probing the majority for a certificate that its own replicas relay, and acts once it misses it.
- **Second cause:** Outages of about 0.1 s are shorter than a timeout. Such members answer a node's probes, so it refused the emergency certificate,
  and yet they finished no regular one. Two that flap in opposite phase never exchange a datagram, so no election rule can help.
- **Second fix:** A member's acknowledgement says whether it has timed out on the majority in the last 1.5 s. For a certificate of its own replicas, a node
  counts such a member as failed. A false claim achieves no more than silence. With two members dead and three flapping at 0.2 to 0.7 s, a node was
  unwarned 5 s after the first in 6 of 60 runs before. Afterwards, the last node of all 60 followed within 1.07 s.
- **Cost:** A second ID is more likely while members flap. One stolen aggregator key can hand its cell a forged emergency certificate that sounds
  at a node which loses the majority within 30 s. It could do so before, by repeating it. An acknowledgement has one more byte, and members of
  earlier releases make no such report.
- **Test:** `tests/consensus/test_flapping_members.py`.

Each run below has 30 nodes, up to two dead members, and at least three that are dead or flap with a period of 0.2 to 1.5 s.

| Change, on the same 400 runs | Late alerts | p99, s |
|---|--:|--:|
| None | 7 | 1.73 |
| Members that have just recovered take the last turns | 14 | 2.52 |
| An emergency epoch after two timeouts, which includes those members | 10 | 1.88 |
| Both | 11 | 1.71 |
| An emergency epoch of standbys only | 1 | 1.12 |

The adopted version also includes the stable regular members, whose records prevent a second ID. On 500 new runs, late alerts fell from 20 to 1.
Runs with a node that was unwarned 8 s after the first P stayed at 3.
