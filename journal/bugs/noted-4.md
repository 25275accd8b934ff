# One cheat of 34 went unpunished

Rank 1. Open until a valid run of the check on separate machines passes.

**Found** by [the one such run of 0.9.0](../independent-check.md#the-last-check-of-090), which a model made. Its record was not kept.

**What is known.** The peer sent the secret 1 s before it cheated, on a connection whose answers were taking up to 11 s. The node took the commitment for an ordinary close.
No node can punish with a secret that never reached it, but nobody has shown that this one did not. A secret may stay unlogged for 400 ms.

**Done.** Nothing. It is untraced, and its verdict is unchanged. Keep the next run's record, and the hosts' logs.
