# A school's drill had the magnitude 0

- **Found by:** a tester in the role of an organizer (a model).
- **Symptom:** With `network drill --site`, a siren's command got `QUAKEMESH_MAGNITUDE=0.0`, and the console listed "M 0.0", whatever `--magnitude` said.
- **Cause:** `build_site_drill` ignored `--magnitude` and `--depth-km`.
- **Fix:** It uses them. The intensity stays 10, so that a siren with any threshold sounds, and the manual now says so.
- **Test:** `test_drill_sounds_only_at_its_sites_and_reaches_no_subscriber`, whose sirens now record the magnitude.
