# With a source away, claims on a close that a reorganisation had moved never rose

Rank 1. Fixed.

**Found** by replaying the chain's adversary with one of two sources stopped. 0.9.0 fails that too.

**Showed.** The peer's commitment was in the agreed tip. The other source had a branch that mined it later. A claim of two HTLCs stayed at the estimate until they expired.

**Cause.** Each outlook undoes the agreed blocks past the fork, and undoing a close drops its claims. So every review took the claim for a new one.

**Fix.** The outlook keeps the claims on what its lead has mined.

**Test.** Seed 2 of `the_adversary_gains_nothing_with_one_of_two_sources_stopped` in `crates/chain/tests/chain/outages.rs`.

**Cost.** None.
