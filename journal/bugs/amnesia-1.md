# amnesia 1: a false claim and one lying source kept a channel from closing

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** A payee claimed, with no proof, that the node was behind. One source of three then showed that payee's commitment in a false block. The channel never closed, and the payee took 1,000,000 sat.

**Cause.** The claim stopped the channel, and only a deadline overrules a claim. The false block closed the channel, and a closed one had no deadline.

**Fix.** When the chain service reports that the close is in no agreed block, a deadline overrules the claim. Before the deadline it does not, since a slow source causes that report too.
A channel that is closed in this way and in doubt now gets the alert for its deadline. See [the design](../deadlines-of-closed-channels.md).

**Tests.** `a_false_claim_and_a_false_block_hold_a_close_back_only_until_the_deadline` and `one_in_doubt_raises_the_alert_and_is_forced_once_it_is_vouched_for`.

**Cost.** None. With no HTLC, such a channel waits for its peer's close or for `picket vouch`, as any stopped one does.
