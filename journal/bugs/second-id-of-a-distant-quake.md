# A large deep or outside quake got a second ID in the picks file of a city

- **Found by:** an evaluation with picks from another generator: 5 of 9 such quakes at 38,000 nodes, and none of 3 at 1,000.
- **Symptom:** `benchmarks.quakes.distant` reproduces it in 5 of 16 quakes. The second ID came with the S wave, and never merged.
- **Cause:** a district is about 8 km wide. Some fitted the flat front with a shallow source among their own nodes, to a stated 2 km, and so expected
  the S wave within 2 s. Picks without polarization were compared with that estimate alone, although the committee's was right.
- **Fix:** a wave that is not known to be vertical is also compared with the S wave of the certified estimate. Those 5 quakes and 24 new ones have one
  ID each.
- **Cost:** none in `pairs` at 1,000 nodes: 48 of 60 second quakes have their own ID, as before.
- **Test:** `test_s_wave_of_a_distant_quake_in_the_picks_file_of_a_city_gets_no_second_id` in `tests/seismology/test_identity.py`.
