# Installation and diagnosis

## Problem

The units had never run under systemd, and the manual had never been followed on a new machine. Both were done
in a Debian 12 container (systemd-nspawn, systemd 252), from a wheel and from a git URL.

## Findings

| Step | Problem | Change |
|---|---|---|
| A host pastes the mailed command | It lacked the user and `--directory`, so the one-time code went to a key that the service never reads. | `/usr/local/bin/quakemesh` selects the service's user and directory. |
| `publish` as root | The roster would belong to root, and the catalog could not read it. | The same wrapper; with `--directory`, root is refused. |
| Before five nodes enroll | The catalog exited and restarted every 5 s, and `node status` told hosts to start a running node. | The unit waits for the file, and the status socket opens first. |
| A script as the sensor | A unit has no standard input. | `command`, restarted when it exits or is silent. |
| A revoked node | It cannot download the roster that revokes it, so its status blamed the Wi-Fi. | The catalog's 403 is reported as the cause. |
| A read-only disk | No status socket, so the node seemed stopped. | `node status` tests the disk itself. |
| `restore --roster roster.bin`, as documented | Refused, because `roster.bin` already existed. | That one file is allowed. |
| A longitude without its minus sign | `move` accepted it without a word. | It prints the distance: 9,327.8 km. |
| `systemd-analyze security` | Exposure 8.3 to 8.4 | 3.7 to 4.3. A node keeps access to devices, for its sensor and siren. |

Three alternatives were rejected by reasoning. A longer mailed command would have left the other commands long.
A path unit for the catalog would start it again during a restore. A shell pipeline in `ExecStart` would leave
the node running without a sensor after its script has died.

## Command times

`benchmarks/network_commands.py` with 38,000 members, one run on one core of a busy machine, showed `coverage` at
41 s and every other command under 6 s. It tested each member against a band of the whole city. More nodes never
lower a level, so a 0.04° tile that its own nodes cover is now tested once. Every `network` command also imported
aiohttp, 0.42 s of its 1.3 s of imports; now only `serve`, `drill` and `cancel` do.

## Packaging

The declared lower bounds of typer, aiohttp and obspy did not work. They were raised without a search for the lowest
working version, and `.ci/test-lowest-versions` now runs a subset of the tests with every direct dependency at its bound.
The test tools stay current there, because their own lowest versions crashed the workers. The lock has no 32-bit Arm
wheel for numpy, msgspec, PyNaCl, uvloop, cffi or psutil, so the manual asks for a 64-bit system.

## A run under systemd, after release 0.2.0

At cdd476f, in a fresh Debian 12 container with systemd as its init process, all three roles were on one host, with five more
nodes outside the units. One run, by hand, with dependencies from a local directory:

- `install.sh` of 0.2.0, the steps of the deployment guide, and a quake: the siren sounded once.
- `install.sh` of the new code for each role, within 35 s of that quake. The catalog migrated, and the siren did not repeat.
  The next quake sounded once.
- A drill, its cancellation, both backups, `archive`, `test-siren` and `sensor check` worked through the installed wrapper.
  The drill's `cancel_command` waited for the earlier real alarm's `timeout_s`, and ran after a restart of the node.
- An unattended upgrade through `upgrade-quakemesh.service` took 133 s, and its rollback 126 s.
- The gateway served TLS on port 443, and the node read miniSEED with ObsPy, inside the units' sandbox.
- After a shutdown and a boot, all four services and the timer were active.

It found no bug. It did not cover sensor or audio devices, an agent of 0.2.0, or a second host.
