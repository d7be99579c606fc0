# The depth in forecasts and magnitudes

## Problem

Cua & Heaton's relations take only the distance along the surface. An M4.5 at 10, 100 and 600 km each forecast intensity 6.9 at the epicenter, and the go-live
report listed small deep quakes as missed.

## Options

Each row is the mean and the RMS of log10(recorded / predicted) horizontal peak, with one median per quake, over all 44 quakes of `../shared/data/accelerograms`.
Nothing was fitted, but the test split took part in this choice among published terms. The coefficients of Zhao et al. (2006) and of Si & Midorikawa (1999) were read
in OpenQuake's implementations, not in the papers.

| Relation | To 15 km (21 quakes) | 15 to 30 km (16) | Deeper (7) | M4.5 at the epicenter: 10, 30, 100, 600 km |
|---|---|---|---|---|
| No depth | +0.13, 0.31 | +0.33, 0.58 | +0.29, 0.49 | 6.9, 6.9, 6.9, 6.9 |
| The hypocentral distance | +0.25, 0.41 | +0.55, 0.75 | +0.74, 0.84 | 4.4, 3.2, 1.8, 1.0 |
| 0.433 of the depth, as the magnitude estimate had it | +0.16, 0.33 | +0.40, 0.62 | +0.44, 0.58 | 5.8, 4.1, 2.8, 1.0 |
| Si & Midorikawa alone | -0.02, 0.33 | +0.12, 0.55 | +0.15, 0.51 | 5.2, 4.0, 3.3, 1.0 |
| No depth, times Si & Midorikawa's ratio to a depth of 15 km | +0.13, 0.31 | +0.37, 0.60 | +0.41, 0.57 | 6.9, 5.9, 4.3, 1.0 |
| **The depth beyond 15 km as a distance, and Zhao's depth term** | +0.13, 0.31 | +0.34, 0.58 | +0.32, 0.52 | 6.9, 4.1, 2.9, 1.0 |

## Choice

The last row. It leaves crustal quakes as they were, and predicts the four quakes below 40 km within 0.12 (M4.1 at 97 km, M5.6 at 116 km, M6.8 at 52 km, M7.1 at 47 km).
The obvious repair, the hypocentral distance, would have made deep quakes five times too weak, because they radiate more and their paths absorb less.
Si & Midorikawa's relation has no P wave, which the magnitude needs.

**The records cannot tell the first row from the last:** those of the two deepest quakes are 40 km from the epicenter. The gain at the epicenter
rests on geometry and on the published term. Most quakes from 15 to 30 km have a single record, from a few strongly amplifying sites.
