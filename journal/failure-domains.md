# Two streams in two failure domains

## The problem

A page's first stream never left the gateway that served the page, and its backup was a random other one. With four sites, one site's failure took both streams of 6% of the
residents (calculated), and reconnecting takes about 10 s under a storm of handshakes. Those who kept a backup were served after everybody else. Each reconnection replayed a day's
history, up to 58 kB, and an upgrade closed all streams at once.

## The design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which gateways? | A random ranking at each page load | Rendezvous hashing of a stored ID gives the same spread, and needs an identifier. |
| When is a domain down? | It does not repeat a live version within 0.3 s, or has no gateway that answers and can warn. | Heartbeats show a power cut after 13 s, and the quake is its likeliest cause. Asking the pages costs a handshake each. |
| Promote by | Domain | By gateway needs 65,000 watches among 256 gateways, and a batch for nearly every backup. So a single gateway's death promotes nobody. |
| The replay | The page names the versions that it has, with 9 bytes each. | A time or a sequence number means nothing at another gateway, which may have got a version later. |
| Draining | One field of the status; each page draws its own time. | Closing streams at a rate leaves each page with one stream for a while. |

One routine opens a second connection, and closes the first when that has answered. It serves draining, leaving a gateway that cannot warn, correcting a backup's label, and
returning to the preferred gateway. Without that return, a rolling upgrade would leave the last gateway empty.

A page that has all of 128 old versions sends 1.1 kB and is sent none. The last 15 minutes are always replayed, since they set deadlines.

## A wrong result from the simulator

With a gateway killed at the quake, simulated pages seemed to be alarmed one by one over 3 s, at the rate of the handshakes. Their backups had delivered in time. The simulated
page decodes reads 4 s late, but decoded a new connection's replay at once, and then dropped the backup's earlier copy as a duplicate. The replay now waits its turn, and the
delivery's p99 in that scenario fell from 2.0 s to 0.29 s (one run each). Earlier runs with killed gateways had the same fault for pages whose backup moved.
