# When to wake someone

## Problem

A tiny quake must wake nobody, yet the first magnitude of a large one is too low. The rule must be the same for sirens,
notifications and a page written in JavaScript.

## Options

- **A minimum magnitude**, as ShakeAlert's apps use (4.5), stays silent until the estimate has grown. Under a city the
  whole warning lasts a few seconds.
- **Intensity from the best magnitude** has the same delay, though less of it.
- **Intensity from the magnitude plus its uncertainty** (chosen), capped at one unit and evaluated on every version.
  In seven stand-in runs with magnitudes of 4.0 to 4.4, first versions had an uncertainty of 0.26 to 0.77 and an
  error of -0.3 to +0.4. At intensity 4 the sum must reach 3.1 at the epicenter and 4.3 at 10 km. The cost is that a
  quake near magnitude 2.5 can sound directly above itself. The rule was not tested on records of large quakes.

For the page, a JavaScript copy of the ground-motion model would drift from the Python one, and a forecast per subscriber would
need exact positions and an encoding each. The frame carries a 12-row profile by distance instead.

## Push without a second alarm

Failing over between senders needs agreement on what was sent, at the moment when the database may be gone. Instead two
gateways both send, with one `Topic`, and the service worker shows a repeat silently. That doubles the CPU of the slowest output.
