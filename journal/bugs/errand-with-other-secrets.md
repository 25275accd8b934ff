# A standby with other secrets could give the active a wrong point

Fixed. 0.8.0 has it. It was found by reading, and never seen on a cluster.

**Cause.** A true [check](../errands.md) brings our next per-commitment point. The peer's good signature was taken as proof that the standby had the channel's seed.
A commitment with no output of ours and no HTLC output has none of our changing keys, so any seed passes. The active would then send a point that it cannot revoke, and the peer would close.

It takes a standby that lacks the imported keys and answers before its log makes it stop, a busy active, and a dust HTLC on a channel where we have no balance.

**Fix.** Each question has a hash of the two secrets that errands use. A host with others gives no answer.

**Test.** `a_host_with_another_seed_gives_no_point_for_a_commitment_that_has_none_of_our_keys`, in `crates/channel/tests/ldk/backlogs.rs`.
