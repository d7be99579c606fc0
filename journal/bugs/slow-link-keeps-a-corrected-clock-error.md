# A node on a slow link kept a clock error that NTP had corrected

- **Found by:** a mesh tester (a model), with 9 nodes.
- **Symptom:** Two nodes with a round trip of 0.6 s booted 0.5 s slow. After their hosts' clocks stepped to the true time, they kept a
  correction of -0.5 s for the 160 s observed, and their picks were 0.5 s early. It was a regression of aced810.
- **Cause:** `Clock.add_sample` replaced a slow sample that agreed with the node's time by that time, so the node voted for itself.
- **Fix:** Every stored sample is a measurement. As in NTP's clock filter, a slow sample does not displace a peer's more precise one of the
  last 90 s with which it agrees. The second most precise sample sets the clock, since slow samples also agree with one wrong peer on a fast link.
- **A later find** by a reviewing tester (a model): two peers on fast links that were 0.5 s wrong outvoted eight with a round trip of 0.6 s. A precise sample
  now counts only within half of both tolerances from the median. Slow samples cannot refute a smaller error, since their links may be asymmetric.
- **Cost:** If all hosts step by less than the round trip just as a link becomes slow, that node follows after up to 90 s.
- **Test:** The last three tests of `tests/mesh/test_clocks.py`, and `test_two_wrong_peers_on_fast_links_do_not_outvote_the_slow_ones`.
