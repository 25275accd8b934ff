# Where the manual promises less than the brief

A model compared the two for 0.5.0, and found eleven places. Each is a bug unless no fix is possible. This page says where each stands.

| | The manual excuses | State |
|---|---|---|
| W1 | Waits with two members up, and a full store | No fix is possible for the waits: [core 9](core-9.md), [store 5](store-5.md). A burst alone no longer fills the store: [quota 1](quota-1.md). With enough takeovers it can, and no fix was tried: [disks 2](disks-2.md) |
| W2 | Peers that return late | A peer that cannot be dialled, or that refuses a second connection, decides when it returns: [edge 11](edge-11.md), [edge 12](edge-12.md). Which peers are reset is ours, and open. Two attempts failed for one kind ([seats 2](seats-2.md)). For the rest a fix was weighed, and none tried: [core 15](core-15.md) |
| W3 | Over 10 s on slow disks, in backlogs and in overload | Open, each after a failed attempt: [core 2](core-2.md), [3](core-3.md), [5](core-5.md), [7](core-7.md). The freeze on four cores is fixed: [core 6](core-6.md) |
| W4 | Forwarding needs a chain source and a wallet | No fix is possible. Without the height the node cannot tell that an HTLC expires, and without coins it cannot claim one. To forward then would give up the promise that no accepted payment is lost |
| W5 | Accepted payments that are failed back | A payment whose next peer stays away must be failed before it expires, or its channel closes. Any bound on the wait for room fails some: [core 8](core-8.md). Shedding in overload is [a design](../overload.md), and was not revisited |
| W6 | Accepted payments that are lost | No node can claim while it is offline, or claim an HTLC that has no output. No fix is possible for doubt: [edge 3](edge-3.md), [edge 4](edge-4.md). [Reign 3](reign-3.md) weighs the failure 3 blocks before expiry |
| W7 | Losses in a fee spike | No complete fix is possible: [edge 2](edge-2.md), [5](edge-5.md), [6](edge-6.md). For [edge 1](edge-1.md), fewer slots were weighed and not tried. For pins and surrounded sources there is only [the manual's reasoning](../../docs/internals/attacks.md#what-stays-open) |
| W8 | Bytes from a superseded instance | Peers check no epoch, so only the sender's clock can stop it: a packet on the wire, a hidden pause and drift remain. Without privileges see [fence 11](fence-11.md) and [load 3](load-3.md) |
| W9 | Two disks that forget, memory that goes back, a false statement | No quorum of two outlasts two copies that forget: [core 19](core-19.md). The members now record doubt in that case: [quota 2](quota-2.md) |
| W10 | History outside the store | It stays outside, and no attempt was made to move it. A segment now counts only when durable: [books 1](books-1.md), [store 13](store-13.md), [edge 19](edge-19.md) |
| W11 | A pause as long as the lease replaces the active; no mainnet | A paused host cannot be told from a dead one, so the lease only sets the trade: [core 4](core-4.md). Mainnet stays refused while known issues can lose money. Bitcoin Core has still not been run |
