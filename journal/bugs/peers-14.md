# peers 14: a channel whose funder starts under its reserve can carry nothing

Rank 3. Fixed for new channels.

**Found** by an independent tester, a model.

**Showed.** LND pushed all but 11,000 of 900,000 sat. The node refused every forward to it, and it could send none.

**Cause.** The node wanted the funder above its reserve and fee even for an HTLC that adds no fee.

**Failed attempt.** A funder that began under its reserve was offered dust, to lift it over that in time. That let anyone
make an LDK funder force-close, so it was taken back: see [links 2](links-2.md).

**Fix.** An `open_channel` that leaves the funder less than its reserve and the fee of one HTLC is refused, with that reason. Asking a smaller reserve
instead would let a peer choose how little it has to lose.

**Test.** `a_funder_that_starts_under_its_reserve_is_offered_not_even_dust`, in `crates/router`, holds the node to the refusal
on an older channel. `a_funder_that_would_start_under_its_reserve_is_refused` was seen to fail.

**Cost.** A peer must push a little less. Such a channel that is open already still carries nothing. No money is at risk.

**What stays, with no safe fix.** The reserve is a signed term that cannot be changed. Only an HTLC of ours can lift the funder over it, and that is the
failed attempt. Close such a channel by agreement. `an_old_channel_whose_funder_starts_under_its_reserve_carries_a_payment` is expected to fail.
