# Onion messages

Offers reach a payee only through peers that pass onion messages on. They pay nothing, and anyone may send them. A flood had to leave the
p99 of forwards within a tenth, the store's writes bounded, and sessions resumable.

LDK's `peel_onion_message` does the peeling. The reason not to use its peeler for payments, that it hides the secret on a failure, does not apply: a bad
message gets no answer. It drops one that has `allowed_features`, even empty, which BOLT 4 would pass on.

| Question | Options | Chosen |
|---|---|---|
| From whom? | Channel peers, or anyone | Anyone, since LDK's payer connects straight to a path's first node. Strangers have a lane of their own |
| Peeling | As they come, or one in 10 ms after the turn's record | The second, so a turn waits for one at most |
| Sending | At once, or in batches | The first at once, and then a batch a second. Each sending ends the receiver's rest, and a flooder chooses the receiver |
| Reading | Drop what is over the limit; hang up; stop reading | Drop, and past a higher limit stop reading |

Dropping alone was the first plan. But each read of a resting session logs two records, and any connection logs one for each 16 KiB, so the store's load would
follow the flood's. Hanging up would let a third party cut us off from an honest peer that passes its flood on. Not reading delays that peer's HTLCs, so channel peers
share 2 MiB a second before it comes to that. A flooder's own session is reset at a takeover, as any with unread input is.

`--beside onion-flood` sends 10,000 a second from 100 peers, 8 of them with a channel, to the 60 hubs. The runs were made in turn with those of
[relayed gossip](relaying-gossip.md#measured), on the same loaded machine.

| | Alone | Beside the flood |
|---|---|---|
| Through the node, p50, ms | 4.2, 2.8, 2.5, 3.8 | 3.8, 2.1, 3.4, 3.5 |
| The same, p99 | 18.5, 13.8, 16.0, 22.2 | 17.0, 13.6, **21.1, 26.6** |
| Bytes stored an attempt | 3,498; then 5,575 | 3,849; then 5,962 to 5,994 |
| The node's CPU, ms an attempt | 3.2 to 3.6 | 4.5 to 5.1 |
| A host's loss: 99% of channels, worst of three, s | 0.82 | 0.81 |
| Connections ended by each, of 3,260 | 23, 34, 24 | 62, 38, 28 |

The p99 moved by -8%, -1%, +32% and +20%, and alone it varied twofold between runs. So the bound of a tenth is not shown, and needs an idle machine.
