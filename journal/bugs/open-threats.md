# Threats that a repair could remove

**Found by:** the project's own threat model, and a review of it (a model). **Open.** None has had a new attempt yet. Each has an expected failure in `tests/test_open_threats.py`, which shows it every time.

| Harm | Cause | Repair to try |
|---|---|---|
| Two associators of one district alarm a connected network, and its associators can cancel a real alert. | The committee believes two reports with any four signed picks. | In a dense roster, require a second district or many signed sites for a wide area, and for a refutation. |
| With three keys of any past epoch, a gateway forges an alert for its subscribers. | Only members ask whether an epoch is retired. | Ask that for every event later than the subscriber's key directory. |
| Four keys put a false, expired event into the catalog. | An emergency certificate needs no committee. | List it only once the review finds its picks. |
| A thief who rotates the network's key first locks the organizer out. | No key outranks a rotation. | An offline recovery key in the first roster. |
| A listener sees a home's pick times, and the evidence in the answer to an order. | Datagrams and that answer are not encrypted. | Encrypt with the link key, and to the operator's key. |
| A replayed upload costs the catalog up to 32 verifications. | A worker verifies before the counter is compared. | Keep the last counter in the worker. |
| A station of the ShakeMap input can be one home, to 1 km. | Each measured cell is a station. | Join cells of under three sites. |
| A revoked gateway can push to the phones that it knew. | All gateways share one push key. | Let `rotate-key` replace it, once pages follow a new key. |
| After a restore, a subscriber cannot verify a past emergency alert of two voters. | Former indexes count only among three. | Keep every former index with its dates. |
