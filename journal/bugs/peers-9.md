# peers 9: invoices have no hint for LND's alias channels

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** as an invoice with no hint, and no peer's rate in `picket fees`, for a private channel with `option_scid_alias`.

**Cause.** LND names the channel by its real id in the update that it sends us. The node looked that up as a payer's, from whom the real id
is hidden.

**Fix.** A peer's update finds its own channel by either name. Payers still cannot use the real id.

**Test.** `a_peers_update_of_a_channel_that_payers_know_only_by_alias_is_kept`, seen to fail.
The script is right.

**Cost.** None.
