# peers 2: a takeover while LND closes strands a payment and ends in a forced close

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** LND's last `revoke_and_ack` was in flight. It never repeated it, and sent `closing_signed` on every
connection. The node hung up each time, which cut off LND's other channel, and force-closed at the HTLC's expiry.

**Cause.** LND starts no link for a channel that it is closing. The node wanted no HTLC left in any commitment, although
both balances were final.

**Fix.** An outgoing HTLC that both sides have signed away no longer holds up a close, and the shares are priced with
it. As funder the node proposes after 3 s without the revocation.

The tester suggested the same for incoming HTLCs, which loses money: a peer could close without paying one that we had
fulfilled. A failed HTLC is failed upstream only once the close is final, since the peer can still mine the commitment
that has it. So such a close must have an output of ours, and its child has the HTLC's deadline.

**Test.** `a_close_finishes_although_the_peers_last_revocation_is_lost_for_good` in `crates/router`, and
`a_cooperative_close_that_ends_a_failed_htlc_meets_that_htlcs_deadline` in `crates/chain`. Both failed without the fix.
`a_close_is_not_agreed_while_the_peer_has_yet_to_sign_for_what_it_owes` guards against the unsafe one.

**Cost.** The payer of such a failed HTLC waits for six confirmations. If 0.5.0 takes over meanwhile, it raises the
close only after 12 blocks, and with no deadline.
