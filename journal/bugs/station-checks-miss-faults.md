# Open: the station checks miss some faults

- **Found by:** `benchmarks.station_checks`.
- **Symptom:** After 20 quakes, a quarter of the stations with a tenfold gain are not flagged. Misplaced stations are
  missed too: `docs/station-checks.md` has the rates.
- **Cause:** A station's ground and its gain scale the peaks alike. Ratios up to 6 are accepted as soft ground, so a
  tenfold gain passes where the ground halves the shaking.
- **Fix:** None tried.
- **Test:** `test_tenfold_gain_is_flagged_after_20_quakes[0.5]`, expected to fail. No such test covers a missed position, a
  clone that runs while its original is off, or a transport delay that resembles a slow clock.
