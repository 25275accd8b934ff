# liar: one chain source of three can empty the channels

Rank 1. Fixed for two sources or more.

**Found** by a tester, a model, on the real programs of 0.8.0.

| One source | Seen |
|---|---|
| Invents a funding, or a deposit | 14,000,000 sat paid out through a real channel; 5 false BTC |
| Hides a close, or a cheat | 14,000,000 sat paid for HTLCs on a closed channel; 10,000,000 sat unpunished |
| Invents a timeout, or only a height | A forward of 1,000,000 sat lost; a healthy channel closed |
| Invents an unsigned spend, or a later commitment | The channel ended with its HTLCs unenforced; the cluster halted |
| Invents 300 blocks | The honest sources were refused from then on |
| Zeroes a real block's preimage, or repeats its last transaction | 1,000,000 sat lost; a wrong short id |

**Cause.** The greatest claimed height was followed, with no check of work, witnesses or signatures.

**Fix.** [Most sources to credit, and one to defend](../agreeing-sources.md).

**Left.** A lone source is trusted once its blocks are verified. If it has shown anything of the node's in a false block, and 288 more, the node cannot return.
Only the wallet's sum is bounded. By reading, such a source may still overflow others, with false spends of a close's outputs or repeated spends of one false coin.
One of two sources can still split batches with invented rivals. So can one of three while another is away, or with the peer's signatures.
By reading, a close without real work gets claims only at the height at which a source first showed any close of its channel. So on a test network one of two
sources can show a signed close early, and then hide a later cheat until the two agree.
One bitcoind under two addresses has two votes. A channel that is moving in is guarded only by agreed blocks.

**Found since,** by another model that had not written the fix:

| One source | Now |
|---|---|
| Spends 4,000 fundings in one huge transaction, and holds the chain thread for 14 s | One input of a transaction is checked, and each channel once a branch |
| Of two, shows another signed close than the cheat | Each close gets its claims, and [its own history and batches](second-close-hides-htlcs.md) |
| Names a low height while the third is late, and so sets where a new node begins | Most must be near that height |
| Overflows the sums of `picket recover` with 9,000 payments of all coins | Reading stops at a thousand times all coins. |
| Overflows the sums of the active in the same way, if it is alone, or on a test network with the others silent | A block that would give the wallet more than all coins is not followed |
| Shows an unsigned rival in its mempool, which splits batches of claims | A rival that fewer than half of the mempools show needs the peer's signature. 40 timeouts had cost 255,204 sat in place of 149,940. A vote would have ignored a real pin in one mempool |

**Test.** `crates/chain/tests/chain/liars.rs`, where one of three sources lies at random, `mempools.rs` beside it, `false_blocks.rs` in `picket-recovery`, and `no_other_body_passes_for_a_blocks_own`.
The huge transaction has no test, since only elapsed time shows it.

**Cost.** With two sources, both must answer before anything on chain is credited.
