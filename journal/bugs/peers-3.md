# peers 3: one refused message that LND repeats cuts off all its channels

Rank 2. Partly fixed: the channel's own HTLCs still end on chain. The rest is fixed with resume 1 and resume 5.

**Found** by an independent tester, a model.

**Showed.** A `shutdown` to a P2SH address, or an odd field of type 65537 in an offer. The node hung up on every
connection, HTLCs stuck on the peer's other channel, and that one was force-closed.

**Cause.** Every refusal hung up, and a peer repeats what it has signed. The second trigger was no fault of the peer's:
LDK's parser has private meanings for two odd types.

**Fix.** The first refusal still hangs up, which heals a passing fault and fails no waiting payment. If one comes again
before the channel has worked, the channel alone is set aside for that connection, and tried again ever more rarely. It
still takes preimages. This covers malformed messages, fee rates over the limit and closing fees that do not meet.

A refused `shutdown` or `announcement_signatures` is no update, so it only gets a `warning`. Odd fields of HTLC updates
are dropped before LDK parses them.

**Test.** `a_shutdown_with_a_refused_script_leaves_the_channel_working`,
`an_odd_field_of_an_offer_is_ignored_although_ldk_has_a_use_for_its_type` and
`a_refused_message_that_comes_back_sets_only_its_channel_aside`, in `crates/router`. They failed without the fix.

**Cost.** None. LND and LDK still hang up by themselves every minute or two while a signature of theirs is unanswered.

**What stays, with no fix possible.** An HTLC on such a channel ends on chain. Removing it otherwise takes a new commitment that the peer signs, and that signature
covers the update that we refuse: the protocol cannot take back one update alone. Leaving the channel open past the deadline would let the peer claim after
the source has expired. A preimage is still taken. `an_htlc_ends_off_chain_although_its_peer_repeats_a_malformed_update` is expected to fail.
