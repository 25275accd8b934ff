# keeper 4: recovery ignored a preimage that the chain showed

Rank 1. Fixed.

**Found** by a tester, a model, on 0.7.0. The backup's forward still waited for its next peer, which later claimed on chain. 2,000,000 sat were left.

**Cause.** A preimage reached an incoming HTLC only through an outgoing one in the copy.

**Fix.** Preimages go by hash. They come from spends on every listed channel, also one that no copy has, and from the copies' outcomes, paid invoices
and payments. The preimage of an unpaid invoice is never used, unless it is already out in one of those ways. An HTLC that was locked in only after
the copy is claimed too.

**Test.** `an_incoming_htlc_is_awaited_until_any_channel_shows_its_preimage_or_it_expires`. **Cost.** None.
