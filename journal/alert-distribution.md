# The cost of distributing an alert

## Problem

The [live runs](city-runs.md#the-full-run) sent 31 announcements per node and quake when healthy, and 137 with 40 inventories when
overloaded. Five nodes missed an alert. With 3,000 virtual nodes, `benchmarks/alert_cost.py` showed the same: 6 to 9 versions,
each at 3.0 announcements and 3 signatures per node. The signatures of the evidence were cached already; its geometry was not.

## Copies

Seed 1. The detector changed between the runs, and with it the number of versions.

| Design | 300 nodes, 30 quakes: versions | Announcements per node | 3,000 nodes, 3 quakes: versions | Announcements per node |
|---|--:|--:|--:|--:|
| Three copies of everything (`d468863`) | 3.6 | 11.8 | 8.0 | 24.2 |
| One copy of an update; aggregators also send it to each other, and repeat a large rise after 0.1 s | 3.2 | 7.9 | | |
| Without those copies, and with the repetition after 0.5 s (kept) | 3.0 | 7.3 | 5.3 | 10.4 |

The first version takes about 3.7 of these. An update that is superseded in time takes one, and the last takes two.

Not built:

- One acknowledged copy. That is two datagrams for every update.
- Withholding from sirens the versions that do not raise the predicted shaking. Digests would differ meanwhile, and a repair takes
  about seven datagrams, to save three signature checks.

## Repair

One heartbeat of a node that was behind caused six inventories and three copies of each certificate. The node's own table
then held events that the aggregators had evicted, so it sent those, and they verified and evicted them again. Now it
causes three digests and one inventory, and a certificate that would be evicted is dropped unverified. Inventories per node and
quake fell from 0.14 to 0.03 (0.28 to 0.04 with 3,000 nodes). The overloaded live run has not been repeated.

## Dropouts

A node that had no pick to send found the alert only with its next heartbeat. Of 154 that returned within 26 s, 4 were never warned,
and the p90 delay was 8 to 9 s. With digests for silent members, all 155 were warned within 0.64 s. The digests are not acknowledged,
because each timeout makes all roles of the node review their state.

## An ID lost with its signers

In seeds 42403, 81601 and 85901, every signer sounded, sent one copy to a gateway beyond a partition, and crashed.

| Option | Outcome |
|---|---|
| Send the first copy to a peer that is known to be live | Not built. In 85901 the partition was 50 ms old. |
| Execute datagrams before deliveries in the runtime | Not built. A pause between the two would sound a stale alert. |
| A signer delivers 1 ms after sending, and checks expiry then | Kept. It repairs the three seeds by itself. |
| Restore stored certificates after a restart | Kept, for a fragment that alerts and then loses power |

If every holder of an ID crashes, and the signers also lose their disks, the ID is still never linked.
