# Peers got 79 stale `channel_reestablish`

Rank 1. Open until a valid run of the check on separate machines passes.

**Found** by [the one such run of 0.9.0](../independent-check.md#the-last-check-of-090), which a model made. Its record was not kept.

A peer that believes one may close the channel. On 0.7.0 the same alarm was [the node's own bug](ended-connections-speak-late.md).

**A possible cause.** Two were traced to late copies by another relay. A tester, also a model, got the same on one machine with 3 s of queue at one entry. Each had left before the newer connection began.

**Done.** The check now [dates it where it left](../dating-packets.md), and only notes one that was true then. A copy that a relay sends after the newer connection began is still a breach, and the node has not been changed.
