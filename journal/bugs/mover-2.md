# mover 2: after a move, LND wallets with an alias channel could not be paid

Rank 2. Fixed.

**Found** by a tester, a model, on 0.7.0. Such a wallet never got our `channel_update`, so its invoices had no hint, or old fees.

**Cause.** No update is signed under a peer's alias that names another channel of ours. Every LND counts its aliases from 16000000x0x0, and the import keeps those as ours.

**Fix.** Such a peer gets the update under the channel's real id, as BOLT 7 allows. LND keeps a confirmed channel under that id.

**A first fix** signed under any alias of LND's block for any peer. A stranger could then get an update under an imported channel's alias.

**What stays.** LND keeps a zero-conf channel under its alias until it is announced, and a private one for good. So that peer, which the operator has trusted or funded, still gets
an update with its own channel's terms under a number that is also an imported channel's alias. No way out was found:

- Without the update, the wallet cannot be paid.
- BOLT 2 has us honour an alias for the channel's life, and its payee's invoices name it. Dropping it on a clash would also let one peer break another's invoices.

The alias is no place in the chain, so gossip drops the update, and payers take their terms from the invoice. Any two LND wallets share such a number already, on any node.

**Test.** `a_peer_whose_alias_names_a_moved_channel_is_told_our_fees_under_the_real_id`, and the test after it.
