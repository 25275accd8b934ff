# chain 17: a channel that takes a reorganised one's id is `active`, and forwards nothing

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as `closed` for each forward while the old channel lingered, and `unknown-channel` once it was forgotten.

**Cause.** The directory kept one channel for each short id, and the last writer won. By reading, the old channel also withdrew the new
one's gossip at every tick, and the new one hid an HTLC that was stranded on the old.

**Fix.** The directory keeps every channel of an id, and prefers the open one. A channel withdraws only its own listing. An expiring HTLC
counts as stranded unless every channel of its id is open.

**Test.** `crates/router/tests/forwarding/reorganised.rs` and `a_channel_that_takes_a_reorganised_ones_id_stays_announced`, seen to fail.
The script is right.

**Cost.** None known.
