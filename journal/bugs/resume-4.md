# resume 4: a burst of forwards that crosses LND's largest payment makes LND force-close

Rank 2. Fixed, unless we are the funder and the peer's slots cost over a twentieth of the channel.

**Found** by an independent tester, a model.

**Showed.** Twenty forwards under one signature crossed a payment of all that LND could spend. LND could not pay for
their outputs above its reserve, and force-closed with 21 HTLCs.

**Cause.** BOLT 2 has this race. A funder's buffer pays for about eight outputs and one for each that is pending, and
the node offered as many as the funder's whole balance paid for.

**Fix.** As fundee the node puts at most six new outputs under a signature, and one more for each HTLC of its own that
is pending. The others wait for the next signature, in order. Dust is not counted.

**Test.** `a_burst_under_one_signature_stays_within_the_funders_fee_buffer`, in `crates/router`. It failed without the
fix.

**Cost.** A backlog on an idle channel that the peer funded leaves in batches of 6, 12, 24 and so on, a round trip each.
The mirror case is the peer's to bound: its burst can cross our own largest HTLC on a channel that we funded.

**Failed attempt at that.** As funder the node kept back the fee of all that the peer had slots and funds for, up to a twentieth of the channel. With 30 slots
at 10 sat/vB that is 8,800 sat more, and it passed the test below. It was taken back unfinished: two tests of other guards spend a funder down to
BOLT 2's buffer, the API's search for routes has its own copy of that buffer, and 483 slots cost 207,000 sat, over the cap on any channel under 4,000,000.

**Second attempt, kept.** `Terms::fee_buffer` has the fee of all the peer's free slots, at twice the rate up to 10 sat/vB, within that cap. The router's offers and the
API's search both use it. The peers in tests keep only BOLT 2's buffer, as real ones do, so the tests of other guards are unchanged. The peer's funds are not
considered, since our own payment gives it some. `our_largest_htlc_as_funder_leaves_the_fee_of_a_burst_that_crosses_it` failed before, and passes.

**Its cost.** With default slots, a channel that we funded keeps back up to 12,900 sat for them, or 0.22% of one over 6,000,000 sat, at up to 10 sat/vB. At 1 sat/vB it is a fifth of that.

**Third step.** A new channel that we fund gives its peer only the slots that the cap covers: one for each 8,600 sat, and at least LND's minimum of 5. That also bounds our own HTLCs on it.
The test is `a_small_channel_that_we_fund_has_only_slots_whose_fee_is_kept_back`.

**What stays.** The cap is too low at 10 sat/vB under 43,000 sat, under 258,000 if 0.7.0 opened the channel, or under 4,200,000 with 483 slots. Without it a small channel could send nothing:
483 slots cost 207,000 sat at that rate. The slots are a signed term, and BOLT 2 lets the peer fill them before it reads our update, so no other guard is ours to apply.
The test that says `known bug resume 4` is expected to fail.
