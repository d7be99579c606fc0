# What stolen network and role keys can do

**Found by:** the developers (models), as limits of the design. They were compared with every documented promise, by
reading.

**Symptom:** A thief of the network's key who rotates first locks the organizer out, and a retired key deceives whoever
has not seen the rotation. Three committee keys, or two associators' keys, forge an alert. Four keys of any kind deceive
a receiver that is cut off from the committee. One committee member can stall agreement.

**The network key:** A verifier knows the organizer only by that key, so two signed rotations are indistinguishable, and
one that it has not received cannot affect it. A fix needs a second secret, or rosters that expire and so stop alerts
while the server is down; see [key rotation](../key-rotation.md#options). The documented promise covers only verifiers
that have seen the rotation.

**Role keys:** A side with four picking nodes must alert within 1.5 s although it reaches nobody else. Its receivers
therefore have to accept what four keys sign, and cannot tell those from four stolen ones. The committee must decide
with two of five members down, and a district with one of three associators down, so three and two signatures must
suffice. Tolerating a lying member as well needs Byzantine agreement, with more members and another round within the 1.5
s. The documented promises stop below each of these thresholds.

**Decision:** No change. These are the rows of the threat model in docs/guarantees.md. Two cases did break a promise,
and have their own files: [the fork poll](stolen-keys-win-a-fork-poll.md) and [revoked
voters](revocation-with-a-lagging-catalog.md).

**Test:** `tests/mesh/test_stolen_keys.py` and `tests/administration/test_key_rotation.py` test the promises.
