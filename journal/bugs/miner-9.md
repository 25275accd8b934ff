# A slow source gave a peer's close a false reason

Rank 3. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** The close was listed with "a close that one source showed is in no agreed block", although both sources came to have it.

**Cause.** The node forces such a channel as soon as the agreed chain moves, even to a block below the close.

**Fix.** That reason is dropped once the peer's commitment is agreed. Waiting for the close's height was rejected: a liar chooses that height, and the HTLCs' deadlines wait for this finding.

**Test.** `a_close_that_one_source_showed_early_is_not_blamed_on_that_source` in `crates/chain/tests/chain/outages.rs`.

**Cost.** None.
