# plugs 2: after a takeover, accepted dust forwards fail after a second, with no gridlock

Rank 2. Fixed, with [purse 2](purse-2.md).

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs. X, Y and Z are LND peers with 2,000,000 sat each. The active is killed, and Y returns about 6 s later.
Meanwhile X sends 19 payments of 520 sat to Y, which wait and fill X's bound on dust. Then Z sends three to X. All three fail as
`exposure`, a second apart, and X's 19 settle once Y is back. Without the takeover all settle. 0.5.0 fails the three at once.
Promise 6 says that a takeover fails none by itself, and that room is waited for 10 s.

**Cause.** Dust that waited for its next peer held room on its incoming channel. The node took a second's standstill there for gridlock, whatever the outage.

**Failed attempt.** f4a389a handed the first such forward back to its incoming channel in place of failing it. Two of Z's three payments still failed.

**Fix.** Dust that waits holds no room. Dust that was offered before the takeover does, and then the outage of its peer is one for all that lack that room.

**Test.** `dust_waits_for_room_behind_dust_whose_next_peer_a_takeover_cut_off` and `dust_that_a_doubt_holds_takes_up_room`, both seen to fail.
`dust_waits_for_room_that_an_awaited_peer_holds_on_another_channel` holds the second case.

**Cost.** As in purse 2.
