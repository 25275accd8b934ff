# Attribution data

## The problem

0.6.0 sent none, and cut off that of every node behind it. A payer could not see how quick the node is.

## Hold times

| Option | |
|---|---|
| Always zero, which BOLT 4 allows | Stores nothing. Payers are told to spread a delay's blame over such nodes |
| From a clock in memory | A successor would leave the outage out, and retransmit other bytes |
| **Log when the HTLC came, and the time that is reported** | About 20 bytes of channel events a forward |

The time ends when the outcome first leaves. Ending it when the outcome is logged would save one event, and hide the wait for a signature behind a backlog.
The node's own 920 bytes follow from the secret and the time, so they are made as the message is sent, and never stored.

## The next peer's data

It is 920 bytes that cannot be compressed or recomputed. These are the channel events of one forward between two LDK nodes, over 100 forwards of which half fail:

| | Bytes | A takeover |
|---|---|---|
| No attribution (level 1) | 2,555 | |
| Logged on one channel | 3,492 | Loses later nodes' data for outcomes that are between the two channels |
| **Logged on both** | 4,426 | Loses nothing |

The middle row was measured with a test hub that did not pass the data on; the router was not built that way. Logging it on neither would also be valid, since no signature
covers it, but a successor would retransmit other bytes. Both copies were kept so that an outcome is one thing, with one set of rules. The cost is 73% more bytes where the
next peer sends the data. It leaves the state with its HTLC, and never reaches the history. Its effect on the highest rate was not measured.

## Room

The first version kept the data beside the ration for long failures. A test with 483 abandoned failures then stored 1.16 MB against a bound of 0.72 MB. Now a failure,
its attribution data and a payee's payload count together. An ordinary outcome takes 1,216 bytes at most, which is within the onion's room that its forward was given.
