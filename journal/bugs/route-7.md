# route 7: Core Lightning's public zero-conf channel cannot be paid at one confirmation

Rank 3. Open.

**Found** by a tester, a model. From its first confirmation, Core Lightning's invoices name the real short id. The node answered `unknown-channel` until the sixth.

**Cause.** The shard learns the short id only at the full depth.

**Why it is open.** The directory already takes a second name for a moved funding, and a provisional id could go there. But that can pay twice:

1. A forward that names the id is offered over that channel.
2. A reorganisation of one block gives the id to another peer's channel, which gets deep enough.
3. The store is put back to before the offer. It reads only the final chain, so its doubt watches the other channel, and the forward is failed while its HTLC lives.

The store has no record of the first meaning, so each inherited forward would have to wait for every zero-conf channel in doubt. That stalls the whole node for one absent peer.

**Test.** `a_channel_in_use_answers_to_its_place_from_the_first_confirmation` is expected to fail.
