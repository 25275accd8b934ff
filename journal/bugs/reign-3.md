# reign 3: a channel in doubt gets the payer's healthy channel force-closed too

Rank 2. Open.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs, and once unprompted under load. The receiver holds a forward and goes away. Two hosts lose power
together. The payer reconnects and agrees on its state, and blocks are mined up to its HTLC's expiry. The node never fails that
HTLC, so LDK force-closes the payer's channel. If only one host loses power, it is failed back and the channel stays open. The
documents put only the doubted channel's HTLCs at risk ([edge 3](edge-3.md)), and the alert names only that channel. `picket
vouch` in time avoids it.

**Cause.** `is_stranded` in `crates/router/src/shard/expiries.rs` fails an expiring HTLC only if the outgoing channel is closed
(`!names_only_open`). One in doubt stays open past its deadline. f4a389a left that condition as it was.

**Suggested fix,** untried. Count a forward to a channel in doubt as stranded too. The reasoning at `fail_expiring` holds for it:
waiting only loses the incoming channel as well.

**Test.** `a_forward_that_a_channel_in_doubt_holds_is_failed_before_its_source_expires`, in `crates/router`, is expected to fail.
