# bursar-2: a PSBT funding goes out after a look that denied it

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** `psbt_finalize` ran out of time while the peer was paused. 15 s later no list had the channel, so the tool opened another. Then both fundings went out.

**Cause.** The transaction is logged before the peer is asked to sign, but a channel was listed only once it had signed, up to 30 s later.

**Fix.** `PendingChannels` and `picket channels --pending` list such an opening from when its peer is asked.

Giving it up with its caller was rejected. The caller has the signed transaction and may broadcast it, and its coins would then be lost.

**Test.** `an_opening_by_psbt_is_pending_once_from_when_its_peer_is_asked_to_sign`, and `a_paused_opening_is_listed_while_its_peer_has_yet_to_sign`.

**Cost.** Such a row has no commitment fee or reserves, is in no balance, and leaves the list if the peer never signs.
