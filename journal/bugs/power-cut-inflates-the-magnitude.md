# A power cut during a quake can inflate its magnitude, and hide the next ones

**Open, and not traced. It has no test.** It occurred in 1 of 7 power cuts of a whole network of 20 real nodes, in the [independent check](../independent-check.md).

| Time after the first P, s | What happened |
|--:|---|
| 0.2 | An M4.3 alerts as M4.1. |
| 0.7 to 8 | Every process is killed, and starts again. |
| 11.5 | The restarted committee gives the quake a second ID, and links it. |
| 15 and 17 | Its magnitude rises to 5.1 and 6.7, with no new quake. The alarm area does not grow. |
| 21 | An M4.7 gets no ID. It widens the first event, which alarms after 0.6 s and ends as M7.6. The catalog lists no event for it. |
| 35 | All nodes that run pick an M4.3. Its alert comes 28.6 s after the fourth pick, and the sirens sound then. Six nodes, two of them in the committee, had lost their disks meanwhile. |

The guess: the restored picks get no further amplitude updates, so the detector takes the rupture for a continuing one, which explains the later waves.
