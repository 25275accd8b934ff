# crews 7: forwards that fail for a nearly full store are listed as `incoming-limit`

Rank 3. Fixed.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in the runs of [crews 6](crews-6.md), also on 0.5.0. While the store is nearly full, `picket failures` lists each
forward as `incoming-limit`, and so blames the peer's channel. The manual calls a lack of room `overload`.

**Cause.** `observe_settling` in `crates/router/src/shard/observing.rs` took every HTLC that was rejected on arrival with
`TemporaryChannelFailure` for `Reason::IncomingLimit`. The stored route does not say why it was rejected.

**Fix.** The reason is `incoming-limit` only if the channel is closing, or is rationed by the limit on stored HTLCs. Otherwise it is `overload`. That also
covers payments that are shed behind a backlog, which had the same wrong reason. No format changes.

**Test.** `a_forward_that_fails_for_a_nearly_full_store_is_listed_as_overload`, seen to fail, and
`one_that_fails_for_the_limit_on_stored_htlcs_is_listed_as_that`.

**Cost.** The reason is judged as the HTLC is failed, a round trip after its onion was dropped. If the node's state changes just then, it names the new one.
