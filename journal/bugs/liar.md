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

**Found since,** by another model that had not written the fix:

| One source | Now |
|---|---|
| Spends 4,000 fundings in one huge transaction, and holds the chain thread for 14 s | One input of a transaction is checked, and each channel once a branch |
| Of two, shows another signed close than the cheat | Each close gets its claims, and [its own history and batches](second-close-hides-htlcs.md) |
| Names a low height while the third is late, and so sets where a new node begins | Most must be near that height |
| Overflows the sums of `picket recover` with 9,000 payments of all coins | Reading stops at a thousand times all coins. |
| Overflows the sums of the active in the same way, if it is alone, or on a test network with the others silent | A block that would give the wallet more than all coins is not followed |
| Shows an unsigned rival in its mempool, which splits batches of claims | A rival that most sources do not show needs the peer's signature. 40 timeouts had cost 255,204 sat in place of 149,940. A vote would have ignored a real pin in one mempool |

**Shown later,** by a third model. Each row has a test that was seen to fail:

| One source | Now |
|---|---|
| Of two, or of three with one away, invents rivals | Most of the *configured* sources must show one that is unsigned. Half of those that answered had been enough |
| Of two, shows a signed close early, and hides a later cheat | Every close in a source's blocks is planned at every height, and only a claim that a block has left out is held back. The claims on a close are sent again when a source shows it, since the liar may have shown the very cheat |
| Of three, shows a cheat that is in no block, and the node changes hands | The same rule. The height at which a close was first shown had been in memory, so each successor raised the penalty: four versions in three takeovers |
| Alone, spends one false coin many times, or passes false billions through a close | One check, `plausible.rs`, for the wallet and all closes. A plain sum of all outputs was rejected: a stranger can pass one real coin through a thousand of them, and so have a true block refused |
| Alone, names an input twice, which made BDK panic at any amount | Such a transaction is impossible |
| Alone, shows a false deposit and 288 more blocks | The node undoes the old blocks that most sources deny. A pruning's stand-in may lie in one, so it is moved, or spent coins would come back |
| Is listed under a name and an address, or with a wallet's path | It counts once. With TLS only the name counts, or a name server could lower the number that must agree |

**Left,** each with no fix possible on what a source can show:

- A lone source is trusted once its blocks are verified. What it has falsely spent is forgotten after 288 blocks, like anything that is final. Getting such coins back needs a feature, a rescan for the wallet.
  On mainnet it takes 288 blocks of real work.
- Where work is free, two sources that disagree look the same whichever lies. So a height, a spend or a block that leaves a claim out, if only one shows it, cannot be acted on without letting the liar burn fees or hide outputs.
- A rival with the peer's signature is one that the peer could have sent.
- One bitcoind at two IP addresses answers as two that are in step do. Core has no call that names a node, and one that lies would give two names.
- A channel that is moving in is guarded only by agreed blocks.

**Test.** `crates/chain/tests/chain/liars.rs`, where one of three sources lies at random, `mempools.rs` beside it, `false_blocks.rs` in `picket-recovery`, and `no_other_body_passes_for_a_blocks_own`.
The huge transaction has no test, since only elapsed time shows it.

**Cost.** With two sources, both must answer before anything on chain is credited.
