# The FDSN station service

**The problem.** In a trial of 07bd3b8 (by a model), ObsPy downloaded events and waveforms, but `get_stations` failed, so a trace had no position and no response.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who may ask? | Operators, like the recordings | Anyone: a rounded position still shows that a square kilometer has a host, and the public map needs three sites in 25 km². |
| How exact? | 0.01° and 10 m. Filters see only the rounded position. | Filtering by the true position: a few dozen nested boxes would reveal it. |
| A moved node | A new epoch, from the catalog's history of rosters | The current position, which is wrong for earlier quakes |
| The encoder | String templates, checked against the schema by a test. Every field is a number or a constant. | ObsPy at run time, a large dependency for one document |

One request each, on a busy machine: any request takes 0.01 s for 30 nodes. For 38,000, one station takes 0.4 s, all stations 1.0 s (7 MB), and all responses 2.0 s (92 MB).
