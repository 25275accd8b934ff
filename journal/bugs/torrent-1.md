# Unsigned offers filled a small store for good

Rank 1. Fixed.

**Found** by a model that tested 0.9.0. With `store.quota_mb = 64`, 75 peers each sent 30 padded offers and no signature. The store stayed full, and a cheat went unpunished.

**Cause.** Streams could keep 32 MiB in the log whatever the quota, and 32 KiB more for each session. The state's size left them out, so a checkpoint began that could not fit.
Their image was not rationed, so it stood ahead of the penalty.

**Fix.** All streams together keep a sixteenth of the quota at most, and 64 MiB. One session gets an eighth of what is left of half of that. The workers add them to the
state's size at each turn. Their image goes in steps of about 32 KiB, each of which waits for its ration.

**Tests.** `the_notes_of_many_peers_take_a_small_part_of_a_small_store_and_are_imaged_in_steps` in `crates/transport/tests/endpoint/streams.rs`, and the one in `connection/allowance.rs`.

**Cost.** Below a quota of 1,024, a burst withdraws a session sooner, and a takeover at that moment resets it.
