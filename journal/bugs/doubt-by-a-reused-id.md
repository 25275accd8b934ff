# An own payment left its doubt when another channel took its channel's id

Rank 1. Fixed. 0.6.0 has it.

**Found** by reading. A takeover in doubt keeps an attempt in flight if a lost state may have offered it. It looked up the channel by its short id, and got only one.
If a reorganisation had given that id to another channel, the attempt was sent again over that one, while the payee could still claim the first.

**Fix.** The attempt waits for every channel that has had the id, as forwards did.

**Test,** seen to fail: `a_payment_that_a_lost_state_may_have_sent_waits_for_its_channel_whoever_has_its_id_now`.
