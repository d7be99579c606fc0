# Picks of earlier quakes displaced the evidence of the latest

- **Found by:** the operations campaign. Three associators proposed a quake after 3.0 s, although a replay of their input detects it after 0.9 s.
- **Cause:** an associator kept the last 12 signed picks of each aggregator. A polled aggregator sends all picks of the last 30 s in turn, so in a swarm
  those of the detected wave were gone until their next turn. That this caused the 3.0 s is an inference, since snapshots lack signed picks.
- **Fix:** in a network of up to 200 members, it keeps three for each member of the cell.
- **Result:** in virtual time, with 11 nodes and a quake every 9 s, 23 of 242 detections waited up to 0.32 s for signed picks. Now none of 243 does.
- **Cost:** up to 144 instead of 12 references for each aggregator in a small network, and 72 in a fragment.
- **Second fix:** in a larger network, it keeps three for each live member of a cell of which at least half is offline. The gain in a whole run was not measured.
- **Test:** `test_repeated_picks_of_earlier_quakes_do_not_displace_the_evidence_of_the_latest` in `tests/mesh/test_associator.py`.
