# noted 21: a peer's close paid an address that the policy had since disallowed

Rank 1. Fixed.

**Found** by a model that read 0.9.0's notes. A tester, also a model, showed it with a channel that was opened with `--close-to`.

**Cause.** The address was checked with the operator's order, and not at the signature. A close that the peer begins has no order.

**Fix.** `sign_closing` asks the policy of that moment. Once such a channel has no HTLC left, it is closed by force, which pays the wallet.
The shards could not tell the wallet's own addresses, so the guard now has them, and the three places that asked the chain's thread are gone.

**Test.** `a_close_that_waits_is_forced_if_the_policy_has_since_disallowed_its_address`.

**Cost.** The fees and the delay of a forced close. The guard keeps a copy of each of the wallet's scripts. A close that was signed before the change can still confirm, since the peer has it.
