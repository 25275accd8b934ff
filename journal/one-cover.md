# One sum for what claims can spend

**Problem.** Admission, the check of an order and the bidder each had their own idea of the wallet. Four losses fell between them:
[graft-1](bugs/graft-1.md), [sequel-4](bugs/sequel-4.md), [miner-5](bugs/miner-5.md) and [reserve-behind-a-payment](bugs/reserve-behind-a-payment.md).

**Check.** `no_order_that_the_wallet_takes_leaves_an_htlc_without_a_coin`, in the chain's adversary, gives the largest order that the wallet
takes, admits HTLCs up to the cover before or after it, and spikes fees to 100 sat/vB. On 0.9.0, five seeds of twelve lost an HTLC.

**Choice.** `Running::cover` in `chain/src/service/cover.rs`, with or without a planned payment.

| Option for change | Why not |
|---|---|
| It never counts | A wallet of one coin could open no channel and make no withdrawal |
| It always counts, less its raise | Raising 200 coins at 100 sat/vB costs 1,400,000 sat. Paying that for a smaller HTLC is worse than losing it |
| The reserve's room to overshoot pays for the first four coins, as before | Admission has no such room, so it needs a second sum. It also ignored outputs |
| **It counts less its whole raise, up to 16 coins** | Chosen. At 100 sat/vB that raise costs 128,000 sat, which a child may pay for any HTLC that is worth its own claim |

**Costs.** A payment that relies on its change leaves 50,000 sat more, and 13,600 for each further coin. A sweep of more than 16 coins leaves whole
coins, which can be much more than the reserve. A wallet of one coin must split it before a splice in.

**Left.** A payment with very many outputs counts, less its raise, since a batch of 100 openings from one coin is ordinary. HTLCs that together are
worth less than that raise are not claimed while it is stuck. The bidder frees one payment's change a block.
