# The everyday calls of `lncli`

**Problem.** Of 50 commands from an operator's ordinary week, 20 failed against 0.6.0, among them `openchannel` and
`closechannel`. Now 44 work with `lncli` 0.21.2. The other six are refused with [a reason](../docs/reference/api.md#what-is-missing).

## A close to an address, at a rate

A close may wait hours for HTLCs, so both wishes must outlast a takeover.

| Option | Verdict |
|---|---|
| Keep the rate in memory | A successor would close at the estimate, and nobody would be told |
| Store only the address, which our `shutdown` event already holds. That needs no new format | Unsafe. The channel takes that script for the wallet's. It would agree to close ahead of a failed HTLC's revocation, counting on a child that it cannot sign, and the books would not add up |
| An event and a field, from level 2, that say "delivered" and hold the rate | Chosen. A delivered close is treated as one to a promised script, which imported channels had already |

Proposing the chosen rate is not enough to get it. The usual range runs from the least that relays to twice the proposal:
LDK takes the top of a range, and LND answers with its own estimate, which we would accept. So the range is that one fee.
LND names no range, and comes a tenth nearer only while our offers move, so it gets a satoshi a round for up to 64 rounds.
A peer that warns is offered what it was before, because LDK otherwise closes by force. For that reason, and because a slow close is
raised, `max_fee_per_vbyte` could not be kept, and is refused.

Closes to a taproot address on regtest, with every estimate at its floor:

| Peer | Asked, sat/vB | Paid, sat | Paid, sat/vB |
|---|---|---|---|
| LND 0.21.2 | 1, 3, 60, 400 | 222, 597, 11,572, 77,172 | 1.15, 3.09, 59.96, 399.9 |
| Core Lightning | 2, 60 | 386, 11,580 | 2, 60 |
| LDK | 2, 60 | 362, 10,860 | 2, 60 |

`picket close --to` uses a method of its own. An active of 0.6.0 would ignore new fields of the old one, and close to the wallet.

## Following a channel

The streams could compare snapshots, but one copies every channel, and `closechannel --block` may wait for hours. Each asks its own
channel's worker instead, at most once a second, and waits for a commit only when the answer has changed.

Both calls make their change before the stream begins. So a standby treats a lost answer as for any spend, and a refusal is in the
record of actions. Every other stream ends at a takeover with "call again", which for `OpenChannel` would open a second channel. It has
its own words.

## Time

One run of `workloads/peak.toml`, with 4,000 channels and 400 payments a second, on a loaded machine and with the project's crates at
optimisation level 1. Each read was made five times over gRPC, and each close three times.

| Call | Median, ms | Worst, ms |
|---|---|---|
| `GetState`, `SignMessage`, `PendingSweeps`, `ListAddresses`, `RequiredReserve` | 6 to 9 | 10 |
| `ListAliases`, `EstimateRouteFee` | 6 | 77 |
| `ListPeers`, with features | 59 | 141 |
| `CloseChannel`, until it has begun or a forced one is named | 71 | 87 |
| `CloseChannel`, until an agreed one is named | 223 | 230 |

A close still finds its channel in a copy of all of them. That workload's wallet is empty, so `OpenChannel`, `SendMany` and
`EstimateFee` were not timed. Nothing was timed at 50,000 channels, or over REST.

## Wrong guesses

- That `bos open` lacked only the peers' features. With them it goes one step further, and then funds by PSBT, even from the node's own wallet. It still fails.
- That the transaction named for a forced close is the one that reaches the mempool. A connected LDK hears our `error`, and its
  commitment can come first. The last update names the one that confirmed.
