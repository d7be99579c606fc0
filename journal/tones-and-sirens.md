# Calibration tones and a node's own siren

Two sources shake many sensors at the same instant, which is what the detector looks for.

- The same 2 Hz sine of 0.3 m/s² at five of eight adjacent nodes gave an M6.1 to M6.8, and one of 2 m/s² an M7.6 (four seeds each, virtual time).
- A drill starts every siren. With an assumed vibration of 0.2 m/s² at their own sensors, 16 real nodes raised a real alert of up to M6.2.

The filter is part of the picker, so every simulator and benchmark runs it, and a withheld update also carries no shaking level to the alarm.

## Tones

A sinusoid obeys a three-term recurrence at every lag, and has a constant Teager energy. Both tests are linear, need no search for the
frequency, and compare a residual with the sensor's measured noise. An onset that still passes after 1.2 s is muted until the shaking grows.

| Option | Result |
|---|---|
| The recurrence at lag 1 alone | Rejected on paper: at 100 Hz, a 2 to 10 Hz wave of ten times the noise leaves less residual than the noise itself. |
| Withhold every strong onset until it has failed the test | 12% of the picks in real records were delayed, by 4.4 ms averaged over all and 0.14 s at most. These are the sharp onsets of near quakes. |
| The same, with weaker onsets too | 5.6 ms and 0.35 s, for few more tones caught. |
| Withhold the pick only below 4 Hz, and the updates at any frequency | Chosen. Tones of 5 and 10 Hz gave no alert in the eight-node trial even without the filter. |
| Mute for good at 1.3 times the amplitude seen so far | At 1 Hz the high-pass was still settling, so 80 to 90% of the tones were released later. A higher amplitude is now tested again. |

The whitening filter picks the *end* of a tone, at all nodes together. An onset during a muted tone therefore waits 0.25 s, and is dropped if the ground is then quiet.

A last version tested updates from 1.7 times the noise energy, and lost 8 of 3,723 in real records. They are now tested from 8 times.

With seed 3, the chosen filter delays 23 of 611 picks in real records (1.1 ms averaged over all, 0.08 s at most) and 10 of 860 generated ones, and loses no pick or update.
Of 2 Hz tones on a sensor with 0.003 m/s² of noise, it lets 30% pick at 0.2 m/s² and 3% at 1 m/s². With ten times that noise, all pick at 0.2 m/s² and 40% at 1 m/s².

## Sirens

| Option | Result |
|---|---|
| No picks while the siren sounds | Rejected: a drill would blind the whole network. |
| Mute the onsets in the siren's first 3 s | Chosen for drills and tests. It works for any vibration, and afterwards the picker's retrigger threshold and whitening treat the siren as a coda. Rejected for real alerts, where the P wave reaches most sirens in just those seconds. |
| Withhold outputs while the last 0.25 s are narrowband | Chosen for both. The first version lost 20 of 3,700 updates in real records, and let 71% of the sirens of 1 m/s² report half their peak. Three changes together made that 7 and 0%: a lower limit of 4 Hz, a tolerance of 4% instead of 2%, and muting the pick, whose later updates repeat its peak. |
| Keep testing for 300 s after every start | A siren that has not moved its sensor after 3 s now ends the tests. |

With seed 3 and 0.003 m/s² of noise, no siren of 0.2 or 1 m/s² picks in a drill, and 4% and 21% in a real alert, none with over half its amplitude. With ten times the noise, 10% and 21%
of the weaker ones pick. A siren that starts 1 s before the P wave of a real record delays that node's picks by 64 ms on average, and lost 1 of 611.

No real siren or shake table was measured. A siren whose vibration is broadband still raises the amplitudes of its node during a real alert.
