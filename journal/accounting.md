# Books that can be wrong

The aim was one export whose total equals the change in the node's balance. That is easy to fake: book the difference.
So the lines come from events, the balance from the wallet and the channels, and the command fails if they differ.

## Counting a node that is forwarding

A forward changes two channels, on two workers, at different moments, and the ledger has only its fee.

| Option | Why not, or why |
|---|---|
| Read the shards one after another, as the API does | A whole forward can pass between two reads. Only a second line for each forward could explain that |
| Book both legs of each forward | Doubles the ledger and the history's lock on the forwarding path, for a question asked once a day |
| Ask a standby, which holds one log position | Needs a standby, and a second path for the wallet |
| **Hold every worker between two turns** | Chosen. Each sums its own channels and waits for the rest, 100 ms at most. Forwards that are half done are read from the state: a kept outcome whose source is open, or an undecided HTLC whose source is not |

With `picket balance` run every half second beside two workloads of 4,000 channels, on a shared and loaded machine, so
that times are only indications:

| Workload | Counts | That differed, or found the node too busy | Time of the command | Largest amount in transit seen |
|---|---|---|---|---|
| `cheats.toml`: 400 a second, penalties, a takeover | 123 | 0 | mostly 25 to 70 ms | over 50,000 sat |
| `backlog.toml`: 4,300 a second, no quorum for 10 s, a takeover | 26 | 0 | 30 to 165 ms with a quorum | 439,174 sat |

Both still passed. The cost of the events to forwarding was not measured by itself.

The upgrade's opening balance is the same count, logged while the workers are held.

## Forwards that do not end as the ledger assumed

The ledger line is written when the preimage reaches the incoming channel, and assumes that the outgoing channel pays.
It may not: the peer claims on chain, or shows the preimage and never signs. The outgoing shard then books `htlc-credit`,
and the close books what became of the output. It knows of an unsigned preimage only in memory; a successor works that
out from an undecided HTLC whose source has ended.

The first draft took "the source has ended" to mean "was paid". It is wrong for an HTLC that the node fails back at its
expiry while the outgoing one is still on chain, and once that HTLC is gone the state cannot tell the two apart. A mark
on the outgoing channel would have needed mail, and a crash could fall between the two records. So the incoming side
logs `Stranded` in the history, and the reader voids the credit.

## The chain

Booking only what is 100 blocks deep would need no reversals, but the balance would lag by most of a day. So a block's
lines are logged in the block's own record, and a reorganisation logs only the height: the reader reverses the lines.

A close has no such single moment, since preimages, the peer's claims and history arrive later and in any order. It
follows the enforcer's design: at each review the items are worked out afresh from the channel's state (fee, dust,
remainders, each HTLC), and what differs from the booked items is booked. The balance uses the unspent outputs instead.
A revoked or unknown commitment has no known contents, so there the gain is by definition outputs less balance, and
the comparison checks only the sweeps.

`Spend::pays_us` meant "pays our wallet", so a peer could have made its own claim look like ours with 294 sat. It now
means that the transaction spends our coins, or pays only our wallet.

## Pruning the wallet

The state kept every wallet transaction, and each checkpoint repeated them. Dropping a spent one brings back the coins
that it spent, if their transaction stays for another output. Keeping such spenders keeps whole chains of change, for
as long as one small coin lies unspent. So one stand-in transaction with no outputs spends those outpoints, which
leaves the stored type as it was. The last used addresses are logged too, since a wallet looks only 25 ahead.

## Failed forwards

| Option | Why not, or why |
|---|---|
| In the sealed history | A prober could fill three disks for free |
| In the log, as a bounded table | Every checkpoint would repeat it |
| Derived by standbys from the log | Free, but the log has neither the time nor the reason: no balance, no slot and overload share one code |
| **In memory, copied by standbys** | Chosen. A worker pushes onto a vector, and takes one lock a turn. Another thread gives events out once their record has committed |

A subscriber that falls 256 rounds (13 s under load) behind is cut off with an error. LND queues without bound, and
dropping events silently would leave a tool's totals wrong without its knowing.

## Actions

The record is made in the dispatcher, from the request's bytes and the protobuf descriptors, so a new call needs no
code. It is appended before the call runs, and the log commits in order; putting it in the same record as the effect
would have needed a hook in every part that an action reaches.

At first the answer was appended and not awaited. A test that killed the active straight after `picket open` then
showed `unknown` for a call whose caller had been told that it worked. Now a call waits for its answer to commit, except
for those that set fees, which tools make thousands of in a row.
