# Roster datagrams could be replayed without limit

**Found by:** a tester (a model), from the code.

**Symptom:** A recorded request for roster blocks was answered at each replay, which used up the budget for serving
other members.

**Cause:** These datagrams had no counter, and took a path without the rate limit.

**Fix:** Each ends with a counter, and each sender has a replay window and a rate limit. They are separate from those of
the link, so a replay of an earlier release's datagram, which has no counter, cannot block that member's picks.

**Cost:** 9 bytes a datagram.

**Test:** The last two tests of `tests/mesh/test_roster_exchange.py`.
