# Drills and cancellations without a committee

## Problem

An order asked the committee to sign. With three members destroyed, emergency epochs still alerted, but a false alarm could not be cancelled. A subscriber
also refused a cancellation, and all past alerts, once two of the three voters were revoked.

## Options

| Option | Outcome |
|---|---|
| Receivers verify the short order, an event ID and a time | Not built. Dissemination, histories, outputs, CAP and the catalog would each need a second path, and the order has no alarm area. |
| The gateway attaches the order to the committee's last certificate | Not built. It does not fit the largest datagram, and still depends on voters that may be revoked. |
| The operator signs the public, redacted alert | Not built. The mesh, merges, the catalog and the checker all expect evidence in a cancellation. |
| The operator signs the complete alert, as a certificate whose epoch has no members | Chosen. Every loop over signers is simply empty. Only verification and the choice of who uploads it changed. |

The command therefore first fetches the current certificate, from a gateway or else the catalog, and verifies it. Otherwise a gateway could have the
operator sign a link to a real alert. It dates a drill by the gateway's clock, since a drill is live for only 30 s.

## Revoked signers

Revoked keys can sign any date, but not make a later event ID older. The key directory now dates each revocation and rotation. A subscriber accepts such keys
if the origin, the onset, every linked ID and, for an active version, the expiry all precede that date. So they can neither start a warning nor end a later one.

Past alerts of a member whose index a restored server has reused stay unverifiable for subscribers. That repair would depend on reused indexes, which member
IDs derived from keys would remove altogether.

## Costs

- The network's key alone now sounds a drill or cancels an alert. It always could, by ordering or resetting the committee.
- Revoked keys, with control of a client's gateway, can alter or invent that client's history from before the revocation.
- The command accepts a certificate of revoked voters, since that may be the false alert. With control of a gateway, such keys can add links to what it cancels.
- Over plain HTTP, a listener sees the evidence of the event that is being cancelled.
- A gateway that is cut off from the mesh confirms an order. The command says that it cannot warn.

**Tests:** `tests/protocol/test_orders.py`, `tests/mesh/test_orders.py` and `tests/administration/test_orders.py`.
