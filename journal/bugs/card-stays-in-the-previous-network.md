# A card reported "Enrolled", but stayed in its previous network

**Found by:** the operator's tester (a model), who followed the manual's recovery after a stolen key.

**Symptom:** With a new network's file, the card logged its enrollment, used the code and erased the file. The node kept the previous key and roster, and never joined (3 of 3).

**Cause:** `enroll` kept any existing `node.toml`, and the first-boot script dropped its advice to check that file.

**Fix:** The response lists the network's earlier keys, so `enroll` knows whether the file names this network. If not, it rewrites the mesh settings, keeps the host's own, and points the node to a new subdirectory. One
replacement of the file commits that. Moving the old files aside was rejected: the node is running during a first boot, and would write its roster and peers back. A gateway is refused, with the step to take.

**Cost:** The previous network's picks stay on the card until the host deletes them.

**Test:** `test_card_of_another_network_joins_the_new_one_and_keeps_its_sensor` in `tests/administration/join/test_first_boot.py`. It also repeats an enrollment after a rotation, which must change nothing.
