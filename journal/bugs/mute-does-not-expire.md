# A mute did not expire in a quiet network

- **Found by:** the mesh tester and the sensor tester (both models).
- **Symptom:** in a network of four nodes, a quake got no alert minutes after one node had been muted for chatter.
- **Cause:** only an evaluation expired a mute, and a quiet network runs none. The node's next pick was dropped, and renewed the mute before the
  expiry ran. In the same order of steps, an hour-old pick made the next one count as a repeat, and the first picks after a backward clock step were
  dropped.
- **Fix:** the pick buffer holds a muted node's latest observation until it is given the time. It then expires mutes and picks first, and judges new
  input last.
- **Cost:** none measured.
- **Test:** `tests/seismology/test_chatter.py`, with quiet periods from 31 s to a day.
