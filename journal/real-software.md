# Running against real software

## The problem

Every test uses our own simulated chain and stock LDK peers, and reading
[the specifications](reading-the-specifications.md) and [other programs' source](hostile-peers.md) had
found what reading could. So we ran the node against real programs, by hand, starting from 0.2.0.

| Program | Version | From |
|---|---|---|
| bitcoind | Bitcoin Knots 29.4.3, with `-corepolicy`, and for one forced close without | Debian unstable |
| Core Lightning | Commit 090f4b0, after 26.06, with its fee limits on after the first payment | Source. Its secp256k1-zkp was 99fab529, not the pinned commit |
| Electrum | 4.8.3, through ElectrumX 1.20.0 | Debian unstable, PyPI |

**Bitcoin Core itself was not run.** Neither Debian nor conda-forge had it, and we could not get its
source. Knots is built from it and shares its RPC and mempool code, but that is not the same thing.

All ran on regtest in one network namespace with only loopback. The cluster was set up by the install
guide, without the package or a floating address. Nothing here is repeated by CI.

## Faults

| Seen | Cause | Now |
|---|---|---|
| A close by agreement with Core Lightning never ended. Both sides hung up, again and again | As funder it sent `update_fee` just before `shutdown`, proposed the close, and refused our `commitment_signed` from then on. We refused a proposal until it had revoked | A proposal is taken once no HTLC is left. The stuck channel closed after a rolling upgrade |
| Three of four channels with Core Lightning got no `announcement_signatures` from us on their first connection | Its own overtake its `channel_ready`. We kept them, could not answer yet, and then thought the exchange complete | Early ones wait until the channel is ready |
| `picket recover close-all` closed nothing at Core Lightning | It hangs up at a `channel_reestablish` for a channel that is long closed, and at our all-zero one, and drops the `error` behind it | One message a second to each peer. A new connection goes on where the last ended. The one open channel was then closed and swept |
| A full mempool refused a withdrawal at its own floor: 2,885 sat where 2,894 were due | The wallet pays by weight, and bitcoind charges whole virtual bytes. 253 sat/kw hides that at the lowest rate only | The floor is padded by 1% |
| After a handover Electrum was away for 60 s, trying the old host | It had dialled us, and we had dropped the address that `picket open` was given | The address is kept if none is known |
| We could not tell a peer whom to dial | Only the API showed the node's id | `picket id` |

Each has a test that needs none of these programs. The tests were written with the fixes, and not run
against the code before them. The kept address was not tried again with Electrum.

Two guesses were wrong. We first blamed only the closed channels for the failed recovery, and sent
each channel's two messages together, which still closed nothing. Sending `error` first was not
tried: as we understand LND, its link must see `channel_reestablish` first. And we took the missing
signatures for a fault of the peer's, until its log showed that we had sent none.

The padding also mends a guard. A commitment at 253 sat/kw could come out at 252 once rounded, so it
counted as outside the mempool, and its child might take another claim's coin, which BIP 125 forbids.
That was found by reading and has no test. Nor did a peer send an unknown `remote_addr`; an `init` with one is now accepted.

## Slow fundings and withdrawals

They were never raised. By itself that loses nothing: the coins come back when fees fall, and a peer
that has forgotten the channel meanwhile costs a forced close. But their change counts towards the
wallet's reserve and pays for nothing until it confirms. One slow withdrawal could so leave no coin for
an anchor while an HTLC's deadline passed, which loses the HTLC.

| Option | Why not |
|---|---|
| Raise every payment after 12 blocks | Overrides an operator who chose a low rate |
| Count only confirmed coins as the reserve | A wallet with one coin could open no channel |
| Let a claim spend unconfirmed change | A package takes no grandparent, and a replacement no new unconfirmed input |
| **A child for the payment, once a claim with a deadline starves** | Chosen. It fits the stored format, and costs a block or two |

Only the last was built. On bitcoind, a withdrawal of 2,452 vB at 1 sat/vB held the whole wallet, the
mempool's floor was 20 sat/vB and blocks took 30. Its second child confirmed it, for about 100,000 sat,
and the HTLC of 250,000 sat was timed out before its source expired.

## What worked unchanged

| With | What |
|---|---|
| Core Lightning | Opening both ways; a route found from our gossip; four kinds of failure decoded; dust; 147 payments through four handovers, of which one failed at the payer as its connection broke; closes by agreement in all four roles, and with its rate at 253 and 20,000 sat/kw; a forced close by each side with HTLCs in both directions, settled on chain by preimage and by timeout; a revoked commitment with two HTLCs, all taken; a restart of all three instances |
| Electrum | Opening both ways, private channels, paying and being paid through the node, closes by agreement in all four roles, a forced close by each side without HTLCs |
| A second Picket | `picket local`, opening both ways, both kinds of close |
| bitcoind | Deposits; withdrawals to four kinds of address; reorganisations of a deposit, a funding and a commitment; restarts with a new cookie; a password with `@:/#` in it, and a wrong one; pruning; `-blocksonly`; no estimate; blocks of 950 kB; a commitment under the floor of a full mempool, sent as a package and replaced six times |

## Left as it is

- **Replayed onions.** BOLT 4 has a node fail an onion whose HMAC it has seen. Only a logged set keeps
  that through a takeover, and that is a new stored format.
- **Electrum force-closes when the ranges of closing fees do not overlap.** It did so three times, with
  its regtest rate of 150 sat/vB against our 1. As funder we go to twice our estimate, so its
  closes of our channels worked only once it was given a range.
- bitcoind had an estimate for 25 blocks and none for 12 or 2. We then start at the floor.
- A bitcoind that has lost its mempool gets our transactions again at the next block, not at once.
- Recovery needs the blocks since the first channel. On a pruned bitcoind it repeats bitcoind's error,
  so for our run we edited the list's heights, and the command could not be seen to end.

## Not tried

Bitcoin Core, and so its cluster mempool; LND and Eclair; signet or a testnet; several bitcoinds;
transactions relayed between bitcoinds; pinning; the floating address or a silent host with these peers;
importing the descriptors of `picket recover wallet`; more than five HTLCs in a closing channel.
