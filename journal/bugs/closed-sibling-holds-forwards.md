# A closed sibling holds forwards after a doubt

Rank 2. Fixed, but for what stays.

**Found** by a model, in a record of blackouts under load. Sixteen forwards between healthy peers waited until their expiry, and with blocks coming three a second, peers closed 7 of 230 channels.

**Cause.** A forward from before a doubt waits for every channel with its next peer. The doubt also fell on channels that had long been closed, and nothing lifted it until they were swept.
We had seen that, and wrongly thought that it would only delay a few failures.

**Fix.** Any close that had committed before the last batch stands, as a force close already did. No lost state can have offered on such a channel.

A sibling that closes while it is in doubt holds them until that close has six confirmations, if the log accounts for it. See [chase 2](chase-2.md).

**What stays.** A sibling that its peer never reestablishes, or that closed from a state which the store has lost, holds such forwards until three blocks before they expire.
A later doubt then holds its own too. The lost state may have paid them there, so no earlier end is safe.

**Test.** `a_sibling_that_closed_before_the_last_batch_holds_no_forward` and `a_forward_waits_for_as_long_as_a_lost_state_may_have_offered_it_and_no_longer`.
The one that says `known bug closed-sibling-holds-forwards` is expected to fail. Its log is just that of a store which has lost the offer, and there the peer claims the HTLC
at its last block. Logging a move to a sibling would not help, since that record can be lost with the offer.
