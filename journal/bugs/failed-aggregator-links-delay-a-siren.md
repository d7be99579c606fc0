# Failed links to all three aggregators delay a node's siren (open)

- **Found by:** a mesh tester (a model), with 12 nodes.
- **Symptom:** nodes without picks lost those links 1 s before an M5.5, but reached all other members. 3 of 4 sounded 11.8 to 17.8 s after the first P,
  against 0.3 s for nodes without failed links (load average 13 to 20).
- **Cause (from reading):** only aggregators send the last hop, and they never probe a silent ordinary member indirectly. Announcements and digests use the
  failed link until that member's next heartbeat or pick. `draw_failed_links` never draws this pair of roles.
- **Test:** `tests/mesh/test_open_link_faults.py` (xfail).
