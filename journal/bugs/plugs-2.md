# plugs 2: after a takeover, accepted dust forwards fail after a second, with no gridlock

Rank 2. Open.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs. X, Y and Z are LND peers with 2,000,000 sat each. The active is killed, and Y returns about 6 s later.
Meanwhile X sends 19 payments of 520 sat to Y, which wait and fill X's bound on dust. Then Z sends three to X. All three fail as
`exposure`, a second apart, and X's 19 settle once Y is back. Without the takeover all settle. 0.5.0 fails the three at once.
Promise 6 says that a takeover fails none by itself, and that room is waited for 10 s.

**Cause.** In `offer_and_sign` (`crates/router/src/shard/outgoing.rs`), `may_clear` counts `GRIDLOCK` from the forward's arrival
and ignores outages. It never asks whether the incoming dust waits for room, or only for its next peer.

**Since then,** f4a389a hands the first such forward back to its incoming channel in place of failing it. `may_clear` is as it
was.
In one run of the script after that, two of Z's three payments still failed.

**Suggested fix,** untried. Do not count the second while the channel's incoming dust waits for an awaited peer
(`feeds_awaited_peer`).

**Test.** `dust_waits_for_room_behind_dust_whose_next_peer_a_takeover_cut_off`, in `crates/router`, is expected to fail. The
fixture has two peers, so a payment of the node's own stands for Z's. That is never handed back.
