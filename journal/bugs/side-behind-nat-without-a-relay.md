# Open: a side of a partition behind NAT, without a relay, may not alert

**Found by:** the virtual NAT campaign.

**Symptom:** Ten homes behind symmetric routers, cut off from all relays and gateways, raise no alert. Behind cone
routers, some runs fail.

**Cause:** No home can open a path to another without a member that accepts unsolicited datagrams.

**Fix:** None is possible for symmetric routers. Seeds 1004 to 1009 now pass with cone and with mixed routers, among
them the recorded mixed failure, 1006.

**Test:** `test_side_of_a_partition_without_a_relay_alerts` in `tests/nat/test_virtual_homes.py`, which is expected to
fail.
