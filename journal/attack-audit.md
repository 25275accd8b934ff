# A review against the known attacks

An independent review of the changes since 0.3.0, by a model that wrote none of them. It read the code and wrote
tests against the simulated chain. It is no substitute for an audit by people, and nothing in it met a real mempool.

## What was examined

The channel, router, on-chain and chain crates were read for each attack in [the list](../docs/internals/attacks.md), and against
the disclosures of LND's replacement stalling, excessive failback and gossip and inbox exhaustion, and LDK's duplicate HTLCs.
So were the shared settings and tokens, the judge of chain following, logging and `recover close-all`.
The transport, gossip, the store, the migration and session resumption were not read.

## Found and fixed

Each has a test that failed before its fix.

| Fault | Seen as | Fix |
|---|---|---|
| A claim that was cycled out of the mempool was sent again byte for byte. Bitcoin Core announces a witness id to a peer once, so it would have reached no miner until the next bid | The same witness id after a cycle. The simulated chain has one mempool, so the old test passed | A claim with a deadline is signed with fresh entropy each time that it is sent again, as in LDK |
| A pin that split a batch sent one part back to the estimate | 25 sat/vB fell to 1 | A replaced attempt leaves its bid for the rest of the pass. The fix for [coins taken from other claims](claims-under-attack.md) had the same line |
| After several voided batches, the bid that was resumed depended on the order of their txids | 35 sat/vB became 36, and not the next step up | The highest counts |
| The peer's dust was not counted with offers of ours that it crossed, so a close could burn twice `max_dust_sat` | A third HTLC of 500 sat was forwarded under a limit of 1,200 | They count |
| Channels that nobody funds raised the wallet's reserve. 16,384 cost nothing, and block every withdrawal and opening that would leave under 3.2 BTC | 1,000 of them blocked a withdrawal | Only confirmed channels and our own fundings count |
| After a reorganisation, the child that raises a payment double-spent a later payment of its change | The conflicting transaction was broadcast | Such a payment gets no child |

Raising the fee would also have given a cycled claim a new id, but that needs a write each time and must stop at
the bid's ceiling. A new signature costs neither.

Three rows of the list named a test that did not try the attack: the first anchor type, zero confirmations, and a dust
limit above 1,062 sat. It now does, and the code was right. Duplicate HTLCs had no row or test. The row on excessive failback
left out that HTLCs are failed early.

## Suspected, and sound

- **Failing early.** The outgoing channel must be closed, the view fresh for 10 s, and the clock stops while the instance
  is parked. It gives up the last 3 blocks of the gap and nothing else.
- **Replays.** A mark names its HTLC, so routing that again after a takeover is no replay. Only HTLCs that were never
  offered on are checked, so a false match could fail a payment and never lose one.
- **`error`.** Deadlines still close the channel, and a preimage is still taken from it.
- **The cover for revoked fees.** A fee can be raised only out of what is left after pending HTLCs, so neither order escapes it.
- **Raised payments.** Only children are added, so no txid changes and nothing is paid twice.
- **Tokens.** The active checks each call again by the log, so a standby's old files admit nothing.
- **A fee test that failed under load** was wrong, not the node. Without its new wait for the broadcast it failed 7 runs
  of 48, having mined 30 blocks over a claim that was on its way. With it, none of 40.

## Left open

[The list](../docs/internals/attacks.md#what-stays-open) has them all. The largest is HTLCs too small to claim. At 20 sat/vB the
node let one of 7,000 sat go and claimed one of 7,500. The peer's claim adds 102 vB to a transaction, about 2,000 sat, so
it profits. 0.3.0 had this for incoming HTLCs, and for outgoing ones paid the fee whatever their value, which lost about as much.
Three cures were weighed on paper and none was built:

| Option | Why not |
|---|---|
| Count them as dust, by the estimate | At 100 sat/vB a channel under 0.14 BTC could forward nothing between its dust limit and 37,000 sat. That stops honest payments when they are most wanted |
| Allow 30 for each channel | A peer opens more channels. Each costs it about one HTLC |
| Outbid the peer, up to 2.6 times the HTLC | It ends the profit and not the loss, and pays that for every honest peer that is offline in a spike |

A payment that spends a coin which a reorganisation takes away for good keeps its other coins reserved. They are not
lost, since the seed still spends them, but the node has no command to free them.

## The tests that changed

| Test | Verdict |
|---|---|
| `error` | Turned round with the behaviour. It has the same inputs, and now requires the payment to finish |
| A fee spike and our commitment's rate | Stricter: three rates for one, and a second test of the bound |
| Fixtures on `Limits::uniform()` | As strict: they are 0.3.0's terms. But no workload or random test runs the defaults, which only single tests and the runs against other programs do |
| The lab's clock | Stricter, since a later fault no longer restarts it. It excuses unvouched time, as the workload format says |
| The lab's longest gap | Stricter: the parts on both sides of an outage add up. `unvouched_s` is new |
| `--scale` keeps 4 peers in a class | No limit changed, nor any full-size run. But it changed a scaled workload after that had missed, so only a full-size run shows that the miss was the lab's |
| A full store | As strict in sum. A payment sent into it used to wait and settle; now it must fail, and settling and punishing are required |
| The log's tests | All kept. The wait for etcd's compaction went, and the store tests its own disk's bound. The lease's unit tests follow its new rule |
| The store's tests | Those of etcd's supervisor went with it. Lost writes, old and empty disks and a full store have successors, and the random test now checks linearizability. It runs 12 rounds of one pattern, where the old one drew from 13 kinds of fault; the simulation has more |
| Write pressure | It lost its defragmentation, which no longer exists |
| Runbooks | Stricter: one lost quorum became four cases. Its old case needs a confirmation where it needed the override, which an empty disk still does |
| Waiting for bids in the chain's tests | The deadlines and bounds are the same. They wait for the node before each block, so none tests blocks that come faster than a broadcast |
