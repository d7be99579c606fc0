# Built-in siren outputs, site drills and notices

## The problem

In a trial by a model, a school could not use the network without a script. No sound shipped, the example command played the same file for a drill, and the smallest drill that sounded the school
also sounded 16 of the 29 other sirens. Nothing could announce a drill.

## Audio and relay

The siren's executor already has the deadline check, the stop of the opposite command, the receipts and the restart rules. So the built-in outputs are a command too: a script that imports only built-in
modules, writes the relay's file and starts `aplay`. An ALSA binding in the node would save most of the delay below, but adds a compiled dependency, and a hung sound card would hang the node.

| `python -m benchmarks.siren_outputs`, 40 runs, ms | Median | Worst |
|---|--:|--:|
| Relay | 19.7 | 27.6 |
| First sample at ALSA | 24.7 | 33.1 |
| The same, interrupting a drill | 24.5 | 37.1 |

The relay is an LED of the device tree. `gpioset` changed its syntax between the versions that Raspberry Pi OS ships, and a GPIO line is undefined once its process has exited.

Speech needed three rules that a siren did not:

- Two alarms must not play at once. A new one stops the last, and a lock makes the old run open the relay before the new one closes it. That order also makes the executor's repeat after 3 s unnecessary.
- A drill must not replace a real alarm.
- The executor holds a cancellation back for up to 5 minutes while another warning needs the siren. Spoken then, it would seem to cancel the real quake, so it is dropped.

The six files are 8-bit, 16 kHz and 384 kB in all. Nobody has listened to them over a loudspeaker.

## Site drills

A small alarm area cannot select a site, since zones have centers on a 2 km grid. The drill therefore has an empty area, and digests of the sites' IDs in the alert's `extension`, so the mesh is unchanged.
Gateways keep it from all subscribers: a webhook that sounds on `live` would otherwise sound for another school's drill, and a city's pages would each get a write. On a pilot of six nodes,
the command's start was 0.46 s before the first audio sample (0.54 s in a second run). Checking a site against a roster of 38,000 takes 0.4 CPU seconds.

## The executor's rules

All warnings share one siren, whose desired state follows from the signed alerts and their ages. `cancel_command` runs once when a warning that
covers the node is cancelled and no other needs the siren:

| Another warning that covers the node | Keeps the siren on for |
|---|---|
| A real one | `timeout_s`. If the cancelled one is a later false alarm that the node has recorded: 30 s, or while its command runs. |
| A drill that began after the cancellation | `timeout_s` |

After a restart, the cancellation of an earlier alarm waits for the peers' other alerts, for 2 to 30 s.

Both commands must be safe to repeat, and `cancel_command` must turn the siren off by itself. Before it starts, `command` and its child processes get
SIGTERM, and SIGKILL 0.25 s later. An alarm stops a running `cancel_command` in the same way. If a command is stopped in its first 3 s, its effect may
still be under way, so the opposite one runs again after those 3 s. Without a `cancel_command`, a cancellation stops nothing.

A second after an alarm, the node writes it to `siren-history.msgpack` in the data directory, so that a restart does not repeat it. An alarm sounds at
least once: it sounds again if the node restarts within the alert's 30 s, and the disk has failed or the command had not yet exited or run for 3 s.
A node that was off during an alert runs `cancel_command` once if that is cancelled.

The voice is that of eSpeak NG. `python -m support.make_sounds` makes the files, and has their texts.

## Notices

A silent drill with an explanation would have needed no new code in the gateway, but every program and CAP receiver would have seen a live exercise. A notice is instead an explanation with the reserved
ID `notice`. It keeps the signature, the route to chained gateways and the renewal after a rotation of the key.

## At the city's size

`python -m benchmarks drills_and_notices` has a real gateway with the whole roster, but no running node. Three runs each, on three cores:

| s | 30 members, 100 streams | 38,000 members, 8,500 streams |
|---|--:|--:|
| The command `network drill --site`, median and worst | 1.03, 1.15 | 1.22, 1.35 |
| From the start of `network notice` to the last stream | 0.60, 0.52, 0.52 | 0.67, 0.80, 1.20 |
| A site's drill, from the gateway to the last member (`--mesh`: one run in virtual time, without CPU time) | 0.06 | 0.16 |

The 8,500 streams are one gateway's share of the city, here without TLS. Chained gateways and push were not timed at that size.
