# Open: a burst just ahead of a quake passes as that quake, or supplies its evidence

- **Found by:** the random fault campaign.
- **Symptom:** in seeds 20956 and 25939 the alert follows the true P wave by about 0.6 s, but cites only two of its picks beside those of bursts. In
  87911, a bus that shakes 30 nodes over 5 km is confirmed in a fragment, 0.2 s after the P wave has reached the network.
- **Cause:** a sparse fragment must decide on 4 to 8 sites by the deadline. The three candidates pass their thresholds by under 0.3 in log odds.
- **Tried:** continuing the fit with about 8,000 such cases from summed waveforms. On 3,265 others, alerts on under three true picks went from 11 to
  10, and all three seeds still failed. With a weaker penalty on changed outputs they went to 7 and one seed passed, but the live false alerts rose
  from 27 to 38 of 10,990. [A higher threshold](../decision-refit.md#fitting-the-thresholds) costs about one late alert for each false one that it
  avoids.
- **Test:** `tests/mesh/test_failing_seeds.py`, as expected failures.
