# peers 12: LND gives the network a `dont_forward` update for each new public channel

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** as `message_flags` 3 on the node's update as LND served it, and 1 as the node did.

**Cause.** The update sent at `channel_ready` said `dont_forward`. The public one differed only in that flag, so LND dropped it as a
keep-alive.

**Fix.** The update that a public channel's peer is sent never has the flag.

**Test.** `no_update_of_a_public_channel_says_dont_forward`, seen to fail.
The script is right.

**Cost.** None. A channel that 0.5.0 announced is put right by its next change of fees or its weekly renewal.
