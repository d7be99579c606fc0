# A node that reached both sides of a partition stayed unwarned

- **Found by:** a review of the limits in the documentation (by a model).
- **Symptom:** In a network of over 200 members, or over a flapping link, a node that reached the committee's majority refused the emergency
  alert of its own side, and got no other.
- **Cause:** Only a gateway passed a refused certificate to the majority. The node's aggregators, on the other side, had no regular one to relay.
- **Fix:** A node that gets such a certificate from a peer that acts on it exchanges inventories with one regular member every 0.5 s, until it is
  warned or the alert expires. The majority certifies the alert under its existing rule, if it cannot reach the cells of the evidence.
- **Rejected:** Exchanging after every refused certificate. Digests spread a forged one to all nodes, which would then all load the committee.
  An announcement now says whether its sender trusts it.
- If the majority answers once and is then lost, the node [acts on its own replicas' certificate](flapping-committee-members.md).
- **Cost:** One byte in each announcement. Peers of release 0.2 count as trusting.
- **Test:** `test_only_member_that_reaches_the_majority_of_a_large_network_is_warned`.
