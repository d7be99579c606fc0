# Rotating the network's key

## Problem

The key signs rosters and orders, and lives on a server so that codes work unattended. After a theft, the only
remedy was to enroll every home again. Members have the first key in a file that the organizer cannot edit, and
some are offline for months.

## Options

Only the last was built. The others were rejected by reasoning, not measurement.

| Option | Outcome |
|---|---|
| An offline root key that delegates to an online key | A thief of the online key cannot lock the organizer out. But the root can never be replaced, and a volunteer must keep a second secret for years without using it. |
| Each key commits to the hash of its successor | The same protection and the same second secret. Losing it ends rotation for good. |
| Rosters and keys that expire | Bounds what a retired key can do to a new subscriber, but a network whose server is down would stop alerting. |
| Each key signs its successor, and every roster carries the chain | Chosen. About 100 bytes and one signature check per rotation. Whoever rotates first wins, which docs/membership.md says. |

## Details that changed the design

- A thief could publish version 2^60, after which no genuine roster is newer. Comparing (rotation count, version)
  would have changed every comparison, heartbeat and poll. Instead key n owns the versions from n million, and
  the comparisons are untouched. Only a rival rotation needs a new check, in the three places that accept a roster
  or directory.
- The rankings are seeded by the first key, and the CAP sender is named after it. `Roster.network_key` therefore
  stays the first key, and orders are verified with `current_key`.
- A verifier may trust any key of the chain. New members get the current one, and a member that followed a fork is
  repaired by editing one line.
- The key file and the roster cannot be replaced together. The new key is written beside the old one, the roster
  is the commit point, and a reader takes whichever file matches the roster.
- A rotation turns every backup into a retired key. `rotate-key` writes the backup once before the rotation, to
  prove the path and passphrase, and once after it.
- The header had to fit one 8 KiB transfer block, which 80 rotations would have exceeded. It is now split too.
