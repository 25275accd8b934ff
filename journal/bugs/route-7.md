# route 7: Core Lightning's public zero-conf channel cannot be paid at one confirmation

Rank 3. Open.

**Found** by a tester, a model. From its first confirmation, Core Lightning's invoices name the real short id. The node answered `unknown-channel` until the sixth.

**Cause.** The shard learns the short id only at the full depth.

**Why it is open.** No fix was tried. After a reorganisation a provisional id can come to name another peer's channel, and a doubt would then watch the wrong one.

**Test.** `a_channel_in_use_answers_to_its_place_from_the_first_confirmation` is expected to fail.
