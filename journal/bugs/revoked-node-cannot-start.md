# A revoked node that could not start never delivered its picks

**Found by:** the developer of the node (a model), by reading.

**Symptom:** A revoked node's saved picks stayed on its disk if its roster file was damaged or deleted, or had been replaced by hand
with the version that revokes it.

**Cause:** Uploads began only after the node had joined the mesh. That needs a roster in which it is a member, and the catalog
gives none to a revoked key.

**Fix:** At each start a node saves its index and the catalog's key beside its log. When its roster revokes it, or the catalog refuses to replace
a lost one, it uploads its log for up to 60 s. Then it exits or waits as before.

**Rejected:** Serving a revoked key its last roster would give the members' positions to a thief who has only the key.

**Cost:** One small file. The error of such a start comes up to 60 s later.

**Test:** `test_restarted_revoked_node_delivers_its_saved_picks`
