# upstream 6: every update that a peer sends is written to the store

Rank 3. Fixed.

**Found** by a tester, a model, from a report about Core Lightning.

**Showed.** 100,000 `channel_update`s made a member write 41 to 83 MB. A stranger with an unfunded channel got 15 to 30 MB written with `channel_ready`s.

**Cause.** Each new update and each new alias was logged. A timestamp had only to rise, and could count up from 1. The same held for `node_announcement`, which the report had not tried.

**Fix.** For each channel's updates, its aliases and each peer's announcements, 16 changes are logged at once and then one in 30 s. The latest update or announcement waits in memory.
A spare alias is dropped, since the peer must honour all that it has sent. The other messages that are logged come once in a channel's life, or need a new commitment.

**Test.** The three tests in `crates/router/tests/forwarding/news.rs`.

**Cost.** A peer that changes its fees that often is believed up to 30 s late, and a takeover loses the change that waits.
