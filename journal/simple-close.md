# Closes that either side can raise

## Problem

With `closing_signed` the funder pays one fee, for good. A close to an outside address could not be raised at all, and
fee ranges that did not meet stalled it. `option_simple_close` lets each side offer versions that it pays for.

Three things made it more than two messages. A closed channel heard nothing, and now talks until a block has the close.
A successor carries the connection on in mid-exchange. And the books took the funder for the payer.

## Options

| Question | Tried or weighed | Chosen |
|---|---|---|
| What is logged | Each signed version, so that the books can look up its payer. A peer could then make us log without bound, and a version that we offered can confirm with no answer | Only the best version, by the old event `Closed`. All versions pay the same final balances, so the books read the payer from the outputs: the side that lacks its whole share |
| When the channel is closed | At the first signature. A peer could then offer a lock time years ahead, or no fee, and leave us a closure that cannot confirm and no deadline for a failed HTLC | At the first version that can confirm. Others are signed, as BOLT 2 demands, and dropped |
| How the channel learns of the feature | A field of `Env`, which 15 places build. The peer's features alone, which is wrong for a connection that began below level 4 | The transport says what our own `init` had on that connection. The shard tells the channel at `channel_reestablish`, `shutdown` and an order |
| What we offer as the other side | Nothing. Core Lightning then waits for ever for our offer. The estimate, which makes us pay for closes that the funder always paid | The least that relays |
| The command | A new `picket raise` | The same `close` with a higher rate, as in LND. The rate is the old event `CloseTerms` |

A peer's version is kept if it adds an eighth of the fee, so one channel logs about 130 at most.
The only new stored thing is `Offers`, in a stream's note. A session that is resumed at rest has none. It still answers offers, and a raise
reconnects.

## What the others do

Read in LND 0.21.2 and Core Lightning 26.12.1.

- LND picks its signature's field by the script's dust limit, but builds the transaction by the channel's. So any field is
  tried against each allowed set of outputs.
- Core Lightning's closing daemon exits once it has one offer and one answer, and refuses a change of script. So a raise
  with no answer reconnects, and our script never changes.
- **Found only by running it:** on a new connection Core Lightning starts that daemon without waiting for our `shutdown`, and the
  daemon hangs up on the one that BOLT 2 has us repeat. That ended the connection every 5 s. LND offers nothing until it has
  ours. So we wait 3 s to see whether the peer offers without.
- Core Lightning's `make install` leaves out `lightning_simpleclosed`. The trial needs it built and copied by hand.
- Both use lock time 0, and so do we.

The trial `simple-close` passed with both: closes begun by each side with HTLCs, and raises across a crash. Core Lightning has
no call to raise. Eclair offers the feature by default, and was not run against it.
