# Two arcs of one P wave became two quakes

- **Found by:** the random fault campaign (seed 83102088).
- **Cause:** a district beside the epicenter fitted each of two separate groups of nodes with a near source. The second group picked over 1 s before
  the first fit predicted, which counted as proof of another wave, although the certified estimate explained both.
- **Fix:** a wave must also precede the P wave of the certified estimate.
- **Cost:** in `pairs` at 6,000 nodes, 54 of 60 second quakes had their own ID instead of 55, measured together with the new coda weights.
- **Test:** seed 83102088, in `tests/mesh/regression_seeds.txt`.
