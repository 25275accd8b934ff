# resume 1: a channel that Core Lightning has dropped cuts off its others

Rank 2. Partly fixed: the channel's own HTLCs still end on chain. The rest is fixed with peers 3 and resume 5.

**Found** by an independent tester, a model.

**Showed.** After a cut or cancelled opening, or its own forced close, Core Lightning answered our `channel_reestablish`
with `error` and hung up, on every connection. None of 20 payments over its other channel was paid, and that channel was
force-closed.

**Cause.** The node closes nothing on `error`, because LND sends one for passing trouble. It also forgot the `error`
with the connection, and named the channel again.

**Fix.** After an `error` the node lets the peer name the channel first. If the funding has confirmed, it tries by
itself after 40 s and then ever more rarely, as two nodes that both wait would never meet. This is kept in memory, so no
format changes.

**Test.** `a_channel_that_the_peer_has_failed_is_named_ever_more_rarely`, which failed without the fix, and
`a_channel_that_the_peer_has_failed_goes_on_when_the_peer_names_it`, in `crates/router`.

**Cost.** Each try, and each takeover, costs such a peer one connection. Payments over its other channels wait about six
seconds then.

**What stays, with no fix possible.** A peer that has dropped a channel signs nothing more for it, so its HTLCs end on chain, as in [peers 3](peers-3.md).
`an_htlc_ends_off_chain_although_its_peer_has_failed_the_channel` is expected to fail.
