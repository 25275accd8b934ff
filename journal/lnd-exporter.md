# The exporter, and moving a real LND

[moving-in.md](moving-in.md) has the design. This is what changed as `tools/lnd-export` was built, and what real programs showed.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How an old copy is told, if the census only reads | A verb of its own, `stamp`, adds an invoice whose preimage is the census's token | Comparing commitment numbers alone: a drained node does not change, so a copy made during the drain would pass, and be marked while the live database stays free. A cancelled invoice: LND can be set to delete those at once |
| How reading is kept from writing | LND's key-value code gets a backend whose `Update` fails, and bbolt is opened read-only. Keys come from `waddrmgr`, and aliases from their two buckets | Rolling writes back: it takes the write lock of a running LND. The wallet's loader, the key ring and the manager of aliases all write as they open |
| Circuits and accepted invoices | Not obstacles | Refusing them: those that matter have an HTLC or a pending close, and no command removes a stray circuit |
| Whether `finish` reads the state again | No. `mark` does, behind the fences, and completes only on the proved digest | Reading it: Picket can no longer undo by then, so a refusal would leave nobody to act. Dropping that read alone was wrong, as the importer's model showed: a final receipt could then vouch for channels that had changed |
| Fences | A hundred in a transaction, which also checks the mark | One each, as LND's call does: 4,000 syncs, and a slow `mark` could fence a channel after an undo |
| Our `channel_update` | Signed afresh | The graph's signature: it may be for another of the channel's short ids |
| The generated protobuf code | Made by `make`, which has `protoc` anyway | Committing it |

A history of a running LND ends before the first payment that is unfinished or under a minute old. Picket goes on from the last index that it got, so an earlier payment must not succeed later.

## Wrong guesses

- **LND cannot build a next commitment with the peer's HTLC** without a signature. So proof 6 is absent where we have no balance to offer.
- **`lncli sendcoins --sweepall` is no way to empty the wallet,** since LND keeps its reserve for anchors. A PSBT is, once its coins are leased.
- **`ListChannels` calls early anchors `ANCHORS`,** so the census cannot name them. `keys` does.
- btcwallet has two functions named `IsWatchOnlyAccount`, and only the manager's knows imported keys. With the other, a watched cold address would have blocked the move for ever.
- The tests took 112 s, nearly all of it scrypt on the fixture's password. With cheap parameters in that wallet they take 17 s, on a loaded machine.
- With several channels to the hub, Core Lightning splits payments of a few thousand satoshis. The trials' audit assumed one fee for each payment, so the moving node charges none.

Twelve faults were put into the exporter, in three builds, and each failed the test that is meant for it.

## Real programs

`make interop OPTIONS="--trials moving --pairs 2 --channels 204 --takeovers 8"`, with four nodes each of LND, Core Lightning and ldk-node. All data was on tmpfs, and the 32 cores had a load of 50 to 160 from other work.

| Run | Offline | Stopping LND | `prove` | `try` | `commit` | Until every peer is served |
|---|---|---|---|---|---|---|
| 1 | 14 s | 1.2 | 5.4 | 2.7 | 2.6 | 1.9 |
| 2 | 8 s | 0.8 | 2.3 | 2.1 | 2.0 | 0.7 |
| 3 | 11 s | 0.8 | 4.2 | 3.1 | 2.4 | 0.8 |

The first two runs ended later on faults of the trial's own: Core Lightning closed by agreement when asked for force, and a cheat closed before it was asked to. The third passed whole.
All three programs send `channel_reestablish` without waiting for ours, which the listening trial needs. A trial that lasts minutes has not been tried.

## 4,000 channels

The same twelve peers, with 960 private channels to each LND and 20 to each of the others. Opening them took 25 minutes, and they were never used. Ahead of the move the census took 4 s, and `keys` 20 to 77 s.

| Run | Stopping LND | `prove` | `try` | `commit` |
|---|---|---|---|---|
| 1, at a load of 65 | 12.9 s | 9.5 s | 37 s, with one peer unheard | |
| 2, at a load of 200 | 12.4 s | 5.9 s | 11.6 s, and all agreed | 2.3 s |

In the first, the peers ran with `no-disconnect-on-pong-failure`, and the unheard one still held its dead connection to the old LND.

**The second failed the trial,** as payments had not reached every peer after 300 s. BOLT 2 repeats `channel_ready` for an unused channel. Each LND peer took about three of those a second, missed a pong, and hung up.
The old LND had not reached its first payment with these peers in 18 minutes either. So the rig is at fault, but forwarding after a move of that size is not shown. A better rig uses each channel as it opens, and has more peers.

The same database, copied into each backend, at loads of 35 to 170, in seconds:

| | bbolt | SQLite | Postgres | etcd |
|---|---|---|---|---|
| Reading the state | 6.7, 8.9 | 11, 34 | 52, 38, 22 | 378 |
| Fencing, and reading it again | 14, 7.5 | 17, 113 | 49, 56 | Not finished |
| Undoing | 3.8, 3.2 | 5.5, 16 | 18, 13 | Not run |

**etcd misses the five minutes by far.** It has not been profiled. The likely cause is `FetchAllChannels`, which is one transaction on one thread, with a round trip for each key.
