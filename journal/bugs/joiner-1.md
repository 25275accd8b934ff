# joiner-1: refusing an honest splice in made Core Lightning close by force

Rank 2. Fixed for the three triggers that were shown. [The judge of splices](../judging-splices.md) caused it, and no release had those.

**Found** by an independent tester, a model.

**Showed.** Core Lightning 26.12.1 ran `splicein` while the node was over its ceiling, while one of two sources was away, or while `gettxout` took 6 s. The node sent `tx_abort` after both `tx_complete`, and the peer broadcast its commitment. ldk-node kept its channel.

**Cause.** The ceiling and the acceptor had moved from the request to the finished transaction, and 4 s of the sources' silence counted as a refusal. That peer takes no abort so late. The router's test had stopped asserting when the refusal comes.

**Fix.** Amounts and keys are judged once both sides have named them, and the peer's other channel when it is added. Sources that do not answer refuse no coin.

**Test.** The refusals in `crates/router/tests/forwarding/splicing.rs` assert that they come before any `tx_complete` of ours. The fix added none for silent sources.

**Left.** These still come after both `tx_complete`, and have no test:

- A coin of the peer's that most sources lack for 30 s. Core Lightning ignores `require_confirmed_inputs`, though it did not offer unconfirmed change in the trial.
- A refusal of the finished transaction, or of an address that [the policy disallows at that moment](sequel-7.md).
- A connection that ends during the look at the coins. The tester saw Core Lightning close over that, 2 of 2. It is [that peer's bug](core-lightning-restarts-in-a-splice.md), but the look widens its window, the more so while sources are slow.
