# The catalog stores what the live detector saw

A stored pick had only its signed fields: time, first peak and quality. The live detector also has the polarization, the frequency, and the amplitude
updates with their levels. The review therefore used the rule for plain files. It missed much of a swarm, and every quake of a network that one bus could shake.

## Options

| Option | Outcome |
|---|---|
| Sign the new fields with the pick | The updates come up to 25 s later, and the pick must be saved at once. Every certificate and stored signature would change. Not built. |
| Log each update | About eight synced writes for each pick, in a quake's first seconds. Not built. |
| Take them from the aggregators' copies | A dense cell is sent only some updates, an aggregator could forge them, and it has no CPU time to spare then. Not built, so a copy stays bare. |
| **One further log entry, 26 s after the pick** | Chosen. Until then a node only appends to a list. The upload's signature authenticates it, so the catalog verifies nothing more. |

A row has the fields of the mesh's own record, and a delay: 9 bytes. The entry is stored as a pick with a seventh element. A new frame type would make
the previous release rebuild and upload its whole log after a rollback, whereas it reads this one as a duplicate.

## What each part gains

`python -m benchmarks.catalog_agreement --first-seed 9100000 --seeds 60 --nodes 10 80`: 480 quakes in swarms of eight, none certified, before the
test against [chance](bugs/dense-backlog-becomes-events.md) was added. No run gave an extra ID.

| Input | Missed | Magnitude off by over 1 |
|---|--:|--:|
| The live detector | 18 | 4 |
| Review, no measurements | 143 | 50 |
| Review, those of half the nodes | 37 | 9 |
| Review, all | 20 | 2 |

- **Wrong guess:** that a few measured picks would do harm, since one switches the detector to its live rule. A threshold of 50% was built, and removed: with 20% of the
  nodes measured, 34 of 200 quakes were missed against 47 with none, and with 8%, 37 of 128 against 45.
- Adding the live delays of 0.25 s to picks and 0.1 s to updates missed 6 of 200, against 7. Not kept.
- Three of five sensors that fail at once, with a fourth pick forced to fall within 3 s, pass as a quake in 22 of 40 plain files, and in none live or in the review.
  In the plain file they are four picks that fit a wave. Only their equal times and unequal peaks differ from a quake's, and a compact network or one wrong gain has those too, so no rule was added.

## The review's rules

- A node's silence counts only while it was running with a working sensor. A node that returns reports when it lost power, to
  within 5 s, and those minutes are reviewed again. One of release 0.2.0 counts for 300 s after its last upload.
- A node that has not reported for about 12 minutes no longer counts after its last upload, until it returns. A quake that only the remaining
  nodes have picked can therefore take that long to appear.
- A node's state is *unknown* while its report is overdue, and wherever it has no record of its runs, as before its first report. Lost Wi-Fi
  looks like a power cut, so the review decides twice: with those nodes off, and with them as silent witnesses. An event that only the first decision
  finds is *provisional*, and no feed lists it. It is confirmed or cancelled as the nodes return, and stays provisional if they never do.
- After an outage or a restore of the catalog, the review waits up to 300 s for the nodes that were online before it. A catalog that starts
  empty counts all nodes as silent witnesses until they have reported, for at most 300 s, and then reviews again.
- Nodes that were quarantined then are left out. So are those at a site that is quarantined now, unless an event already has their pick.
- A revocation affects only the picks that the node uploads afterwards.

A child process at the lowest CPU priority reviews each 2-minute window that has gained picks or certificates. The results:

- Each event gets its P picks: per node, the pick nearest to the predicted arrival, within 0.4 to 1.2 s.
- A known event takes the review's hypocenter if that is based on more sites and no less certain. It keeps the alert's magnitude,
  because the most shaken nodes may have lost their measurements.
- IDs that different committees gave to one quake are linked, however long their partition lasted.
- Clusters that the detector refuses are listed in the console.
- A quake that begins after the rupture and the S wave of every certified event becomes an event with `source: backlog` and version 0, from 45 s after its window ends. It is
  never an alert. It is linked to the certified ID if a certificate arrives later, and cancelled if later picks or reports
  no longer support it. It needs far more P picks than the false triggers in the minute before or after it would supply by chance.

## Costs

- A pick takes about 270 bytes in SQLite, with a small database's overhead, and 137 in an archive, against 95.
- A quake under 38,000 nodes causes 65,000 uploads, since most nodes need a second slot. The slots still limit their rate.
- The review takes 2.3 times the CPU time (6,000 nodes at the city's density: 10.2 s against 4.4 s). That is after the search of the observed shaking was cut from 20 times a second
  to once; it had taken two thirds of the time in a quake. Rounding the updates' times to 0.5 s saved only 15%, and was not kept. An hour of 38,000 nodes with an uncertified quake was stopped after 5 minutes.
