# crews 7: forwards that fail for a nearly full store are listed as `incoming-limit`

Rank 3. Open.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in the runs of [crews 6](crews-6.md), also on 0.5.0. While the store is nearly full, `picket failures` lists each
forward as `incoming-limit`, and so blames the peer's channel. The manual calls a lack of room `overload`.

**Cause.** `observe_settling` in `crates/router/src/shard/observing.rs` takes every HTLC that was rejected on arrival with
`TemporaryChannelFailure` for `Reason::IncomingLimit`. The stored route does not say why it was rejected.

**Fix.** The tester suggested none. The reason must be kept from the rejection, in a form that 0.5.0 can read.

**Test.** `a_forward_that_fails_for_a_nearly_full_store_is_listed_as_overload`, in `crates/router`, is expected to fail.
