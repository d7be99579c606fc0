# The committee waited for a roster among all other nodes

- **Found by:** the stricter check of slow warnings, with seed 44165.
- **Symptom:** A roster revoked two signers of a live alert. The first nodes that had it refused the certificate, and were warned 2.4 s after the others.
- **Cause:** The alert is issued again only by candidates that have that roster. Their sources had spent their fragment budgets on hundreds of other peers.
- **Fix:** The committee and its 16 best candidates have a budget of their own, and are charged to the common one too. With three sets of link delays, those nodes were warned 2.4 to
  2.7 s after the first before, and 1.3 to 1.5 s after.
- **Tried:** Reserving 24 of the 64 fragments for them gave 1.4 to 2.2 s, and slowed the other downloads.
- **Cost:** A source can send 128 KiB at once instead of 64, which delays its other datagrams by up to another 0.5 s on a 1 Mbit/s uplink. Its rate is unchanged.
- **Test:** `test_committee_gets_a_roster_first_while_many_peers_download_it`, and that seed.
