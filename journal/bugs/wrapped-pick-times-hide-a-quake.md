# Picks of 65.536 s ago looked fresh, and hid a quake

- **Found by:** the mesh tester (a model).
- **Symptom:** a quake 69.5 s after another got no alert if an aggregator had just lost its link. The window recurred every 65.536 s.
- **Cause:** an associator kept each aggregator's last 12 signed picks without an age limit. After a replica failed, it packed them into records,
  whose time has 16 bits, and decoded those against the present. The resulting wave had no signed evidence, and absorbed the real one.
- **Fix:** a signed pick's full time is checked before it is packed. A review of the associator's other tables found three more cases. The records of
  a delayed summary could wrap before their cleanup, and are now decoded against the summary's own time. The cleanup ran on the monotonic clock, and
  so missed a forward step of the wall clock. The views of outside cells never expired, so one fragment's 32 cells excluded those of any later
  fragment.
- **Cost:** none measured.
- **Test:** `tests/mesh/test_associator.py`: the tests of wrapped times, stored records and outside cells.
