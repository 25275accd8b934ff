# verify-3: a channel without its funding is listed as active

Rank 2. Partly fixed. A tester, a model, found it. [verify-1](verify-1.md) has the cause, the fix and the test.

**Expected to fail.** `known_bug_a_peer_still_sends_over_a_channel_without_its_funding_beside_a_sound_one`. The test makes the peer's choice of channel.
