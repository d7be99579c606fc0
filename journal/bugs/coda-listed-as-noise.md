# The console listed a quake's coda as local noise

**Found by:** the journal of the console.

**Symptom:** Of 57 generated quakes without any noise, 4 left clusters 7 to 25 s after their S wave, with reasons such as "buses or construction".

**Cause:** Only clusters until 5 s after the S wave were attributed to a quake.

**Fix:** Until 10 s plus four rupture durations after the S wave, the reason names the event whose coda the cluster may be. That limit
includes all 6 of those clusters, and 5 of the 6 of 73 new quakes.

**Rejected:** Telling them apart by size: 5 of the 6 had a radius of 0.7 to 1.5 km, like a bus. Hiding the whole coda would hide real buses
again, which do trigger 12 s after the origin of an M6.2 ([console](../console.md)).

**Test:** `test_cluster_in_the_coda_of_a_large_quake_is_listed_as_such`.
