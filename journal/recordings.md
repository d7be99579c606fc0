# Waveforms after a quake

| Decision | Alternative, rejected on paper |
|---|---|
| A file for each event, with its own upload | Entries in the pick log would have had refill for free, but 4 GB from 38,000 nodes would queue ahead of later picks. |
| Cut on an alert | Cutting on a pick would record households. |
| An equal share of the catalog's space for each node, weakest recordings deleted first | With one pool, a node that claims huge peaks displaces the others. Deleting the oldest loses the main shock to its aftershocks. |
| The token as the user name of HTTP digest | ObsPy's client knows only digest authentication, and a real digest needs a password equivalent in the database. |
| pymseed writes miniSEED | ObsPy is an extra, and has no wheel for 64-bit Arm Linux. |

Buffering takes 11 µs for a block of 25 samples, after the picker has seen it, and 216 kB at 100 Hz.

## The peak in a sequence

The peak was first that of the whole recording. On 18 real nodes with two generated M4.8 quakes 70 s apart, a node near
the second reported 7.7 m/s² (east axis) for the first, which had shaken it with 1.0, and the residents' map showed
intensity IX there. The peak now runs from the origin to the next alerted origin. Ending it at every later alert was
rejected: a duplicate alert or an aftershock a few seconds after a main shock would then cut off its S wave. Only an
origin over 30 s later ends it, so closer quakes can share a peak.

## The resulting rules

| Subject | Behavior |
|---|---|
| Peak acceleration | That of the stronger horizontal axis, from the origin until the next alerted quake. Of two quakes within 30 s, the weaker has a peak only if its S wave passed before the stronger one arrived. It is unknown if over 2 s are missing. |
| Power cut | From the alert on, shaking of 0.5 m/s² or more is written to disk within 0.5 s, and weaker shaking within 5 s. The recording is continued after a restart. |
| Disk fault | The 16 strongest recordings wait in memory, and the write is retried every 28 s. If the disk is full or read-only, they are uploaded from there. |
| Size | 108 kB at 100 Hz. Above 480 Hz the samples are cut short, but the peak is that of the whole interval. |
| Upload | Encrypted, one recording at a time, about 10 a second from the whole network, but not while the node has undelivered picks, or for 4 s per 1,000 members after an alert. By calculation, 38,000 nodes need up to two hours. |
| On the node | 256 recordings. Delivered ones are deleted first, and then the weakest. A restored catalog gets them again. |
| In the catalog | Each member has an equal share of `waveform_gib_max`. Above it, that node's weakest recordings keep only their peak. The default holds five quakes of 38,000 nodes. |

## When a recording is written

A recording was first saved on a 30 s timer, which lost all of it in a power cut. It was then replaced atomically at the alert and
every 28 s. That put 1.5 ms of CPU, two syncs and a thread start into the moment of the first alert, and the activity log added
0.8 ms and another thread. `Thread.start` blocks the event loop until the new thread is scheduled, which took 0.3 to 0.5 s in a
simulator process of 50 nodes on shared cores. And the save at the alert precedes the S wave, so a power cut still lost the strong shaking.

| Option | Result |
|---|---|
| Delay both writes by 5 to 10 s | Removes the cost, but loses everything at the sites that the quake cuts off. Rejected. |
| A ring buffer on disk, always | 104 MB a day on a memory card, and a permanent record of the household. Rejected on paper. |
| Append each second from the alert on | 90 syncs per node and quake, the first of them while the alarm area still grows. Rejected on paper. |
| Append within 0.5 s of shaking of 0.5 m/s², and otherwise every 5 s, but not in the warning's first 4 s | Chosen. Only strong shaking is irreplaceable and likely to be followed by a cut. |

An append is one `pwrite` of the new samples with `O_DSYNC`. All blocking calls now go to a pool that always has an idle thread, and
its threads start their own successors. A pick's upload, which followed the pick by 1 to 3 s, also waits for the end of those 4 s.
The log line and the bookkeeping of an alert run after the datagrams that forward it.

The console colored a node without a complete recording by the amplitude at its pick's onset, which showed sites that had lost their
power in an M6.9 as "Under 0.03 m/s²". Such a node is now gray.

The median node's CPU time in the first 3 s of an M6.5, with 250 processes on three cores of a busy machine (seed 41001, four runs each, three of them alternating):

| Commit | ms |
|---|---|
| 47aefc2, which saved on the 30 s timer | 17.4, 15.6, 14.5, 15.0 |
| 07bd3b8 | 19.4, 18.1, 20.2, 19.8 |
| With this change | 16.2, 14.5, 16.9, 15.8 |

That is level with 47aefc2, not below it. The cores were saturated, so the alarms' times in these runs are not comparable. The worker threads take about 1.4 ms
in both, and most of the rest is the mesh. The changes were not measured one by one.
