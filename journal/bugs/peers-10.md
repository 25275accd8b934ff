# peers 10: if announcement signatures are lost twice, the channel is never announced

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** as a public channel with LND that was still unannounced after ten more blocks and a third takeover.

**Cause.** Once LND has the whole proof, it answers our signatures with the `channel_announcement`, which the node ignored.

**Fix.** The peer's two signatures are taken from an announcement of one of its channels with us, and checked as usual.

**Test.** `the_peers_signatures_are_taken_from_its_channel_announcement`, seen to fail.
The script is right.

**Cost.** Each `channel_announcement` that a peer sends is parsed on its worker.
