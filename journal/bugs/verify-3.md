# verify-3: a channel without its funding is listed as active

Rank 2. Partly fixed. A tester, a model, found it. [verify-1](verify-1.md) has the cause, the fix and the test.

**Expected to fail.** `known_bug_a_peer_still_sends_over_a_channel_without_its_funding_beside_a_sound_one`. The test makes the peer's choice of channel.

**Why the rest is open.** A channel whose funding [lost to a rival](listed-11.md) is now closed. One that is only late must stay, and no message stops a peer from
sending over one channel but `shutdown` and `error`, which end it. Leaving its `channel_reestablish` unanswered would also stop its pending HTLCs, and makes
LDK hang up on all channels every two minutes.
