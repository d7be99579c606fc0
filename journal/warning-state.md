# One warning state for all receivers

## The problem

A review (by a model) counted ten implementations of "has this warning sounded, merged, been cancelled or expired", with eight stores, and traced 46 of
312 recorded bugs to them. Receivers consumed transitions, and the newest version did not say what earlier ones had alarmed. So each restart or skipped
version needed a guess: a gateway kept 1,024 versions, chained gateways replayed them, and the siren kept a second alarm state for what an earlier
boot might have done. In a study of the fan-out, receivers that skipped versions missed 9% of the alarms due in one of four M4.0 quakes.

## The design

Each version signs the area of all earlier ones, the shadow mode and its ID's first version. The state of a warning is then the newest version of each
ID, and merging is a maximum. `plan_actions` compares that state with a record of what the receiver has done. The record has only signed times, so
it survives a reboot and a clock step.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does one cancelled ID cancel the warning? | Only the IDs linked to it, or with its origin time. | *Any* (the former sirens): a wrong match of a real quake with a false alarm silences the quake. *All* (the former page): a lost merge leaves a false alarm on. |
| When has an alarm ended, so that it may repeat? | 30 s between the signed issue times, and one unit of intensity. | A local timer differs between two gateways, and is lost at a reboot. The evidence's time misses a second quake that begins just inside the 30 s. |
| Who compares unlinked IDs? | The first table on the path. Later ones compare only with their stored warnings. | Comparing at each stage lets a second wrong match join what the first kept apart. |
| CAP references after missed versions | Sign the first version, and one byte for each later one, in the 136 bytes that are reserved for links and almost never used. | The first alone left a middle version that only another gateway had posted. Whole numbers and times need about 7 bytes a version, and the largest datagram had 30 to spare. Passing them unsigned to chained gateways helped only those, and is deleted. |
| Shadow mode | The leader signs it. A voter refuses a live shadow alert that its own roster calls real. | Without the refusal, a leader that has missed the end of shadow mode silences the whole network; the test shows it. The flag alone silenced nodes that knew better than the whole committee, as a reviewer (a model) showed. So the leader also signs its roster's version, and only a later roster overrules it: an earlier one may have missed a return to shadow mode. |

## The siren

The desired state is computed from the certificates and their ages, so a reboot no longer restarts a wait. Two former expected failures were pairs of cases
with the same files and messages and opposite expectations, and remain expected failures: without a record, a real alert counts as sounded and a false one as not,
so that a real alarm never ends early. `test_lost_record_leaves_the_same_inputs_as_a_missed_alert` shows that the file, the messages, the processes and the device's
state are equal in both. A second copy of the record, or a write before the command, fails with the same disk, and the latter delays every alarm. Letting an unrecorded false alert take the siren over was tried, and a reviewer (a model) showed that it stops a real
alarm at a node that had only been off. The cancellation of an earlier boot's alarm waits for
the mesh's catch-up instead of a fixed 2 s.

The former executor let opposite commands overlap, and repeated the one that should prevail. An alarm then waited up to 0.5 s. The new one stops the
opposite command, and an alarm never waits. The first version of it reset the repeat at each change of direction. It failed 2 of 100 generated sequences
with a device that acts after its command was killed, so it now keeps the time until which each direction may still take effect.

A shell between the node and the command had been rejected ([the bug](bugs/siren-starts-late-after-a-pause.md)), and is now used. It is the only place after
the spawn where the deadline can be checked without a fork, and `/proc/uptime` is the clock of the deadlines. Its costs remain: a command that cannot start
shows as exit code 126 or 127, and dash drops environment variables whose names are not a shell's.

From handing a fresh process its first alert to the command's reading of the clock, 20 alternating runs each on three shared cores:

| | Median | Worst | The node's CPU time, median |
|---|--:|--:|--:|
| Before: a task, uvloop's spawn, and a thread for the write | 86.8 ms | 90.5 ms | 8.7 ms |
| After: `subprocess.Popen` in the call, and the write 1 s later | 12.2 ms | 13.6 ms | 2.4 ms |

The parts were not measured separately.

## What the tests found

`tests/warning/test_receivers.py` sends generated versions through loss, reordering, repeats, restarts, pauses and clock steps. Ignoring deadlines, stored
records or the match of unlinked IDs fails 61, 93 and 65 of its 152 seeds. Of 2,850 further seeds, two found a fault: a CAP message that was current at the
consumer was not among the versions that a restart keeps, and was never replaced. After the repair, seeds 150 to 3,999 pass.

The client's first store lost its last write whenever the program failed, because `asyncio.run` and the generator's cleanup both cancel the writer.

## Size

**The aim of fewer lines is missed.** The counts are of whole files, so they include what else those files gained, such as failure domains and the client's state file.

| Lines | 07bd3b8 | With the `warning` package | Now |
|---|--:|--:|--:|
| The policy and its store | 233 | 612 | 617 |
| Siren | 618 | 502 | 509 |
| The gateway's feed, sources, history and CAP | 1,051 | 805 | 846 |
| Client | 580 | 654 | 650 |
| Outputs, and the push sender's planning | 2,096 | 2,096 | 2,095 |
| The page and its service worker, without the view | 791 | 1,009 | 1,071 |
| Clocks and deadlines | 556 | 679 | 718 |
| Total | 5,925 | 6,357 | 6,506 |

The six files of the former states and stores are deleted. An audit of the last column found nothing more that is replaced or unused: every name has a caller outside
the tests, and the receivers' and clocks' tests run all but 53 of the 3,482 Python statements. Those are rare branches, error paths, the siren's test and migrations. No line serves an old
program. About 95 lines read the files and browser storage of earlier releases, and must stay. Summing each commit's net change shows where the 581 lines came from:

| Commits | Lines |
|---|--:|
| The redesign in Python: the `warning` package (+595), ages (+79), and the receivers that now use it (-735) | -61 |
| Its JavaScript port, with `restoreWarning` | +148 |
| Features: the push senders' own files and the outputs' health (+140), failure domains, draining and deferred writes (+114), the page's tabs, corrections and status (+57), the client's `alarm` field (+31), the time of a gateway's first alert (+10) | +352 |
| Repairs, such as stored CAP messages (+37), ending shadow mode by a later roster (+34), and a failing disk (+28) | +142 |

So the redesign alone added 87 lines, and misses the aim even without the features. The page's port is a second copy of the policy, which the design requires.
Delivery receipts have since added about 50 lines to these files.

## A handler that blocks

The client marked its file as changed before each `yield`, and a task started the write. A handler that plays a siren with `subprocess.run` never lets that task run, so a
program that was killed meanwhile got no cancellation after its restart. The content now goes to the writer thread before the `yield`. A kill within that one write still loses
it. Waiting for the disk would close that window, but delay every alarm by a sync, and any live version can be the one that alarms. `--resume` covers that case.

## The service worker still asks for the time

Every other hop passes an alert's age. A push service does not: it takes a `TTL`, which the sender sets to the remaining lifetime, and tells the browser
nothing about how long it held the message. Trusting the `TTL` alone would delete `push-deadline.js` (41 lines), and sound every push that waited on the phone.
The request stays. It is made only if the phone's clock says that the alarm has expired ([the argument](bugs/late-push-and-a-slow-gateway.md)).
