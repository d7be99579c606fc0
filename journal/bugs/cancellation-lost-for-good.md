# A cancellation was lost for good, while `network cancel` exited 0

**Found by:** the tester who checked recorded histories, the operator's tester and the clients' tester (all models). Each case showed in 3 of 3 runs.

| Symptom | Cause | Fix |
|---|---|---|
| The nodes were off during the command, and the gateways restarted. No siren ran `cancel_command`, and the catalog kept the event active. | A gateway restored its history to its subscribers only. | It offers its stored cancellations to the mesh, as a node does with its certificates. |
| Repeating the command exited 0, and changed nothing. | It stopped at the first receipt that said "cancelled". | It always submits a certificate: the one held, or a new one if members would refuse that. |
| After `rotate-key`, a member that had been cut off refused the cancellation. | Members refused every order of a retired key. Subscribers already accepted those of earlier events. | Members use the subscribers' rule for cancellations. A retired key still starts no drill. |
| The cancellation had the smaller area of a gateway that had lost the mesh. | The command signed the first version that it got. | It signs again, with a higher number, for each higher version that a gateway reports. |

Letting `rotate-key` sign recent cancellations again was rejected. It needs a gateway at that moment, and the server keeps no list of them.

**Cost:** With a member's key, a retired key can now cancel an event from before the rotation at the sirens. The catalog already accepted that from any member.

**Tests:** `tests/gateway/test_stored_cancellations.py`, the tests of repeated and refused cancellations and of a slower gateway in `tests/administration/test_orders.py`, and
`test_retired_network_key_cancels_only_earlier_events_and_starts_no_drill` in `tests/protocol/test_orders.py`.
