# `upgrade check` passed a host on which nothing would be credited

Rank 3. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** One of two listed bitcoinds was gone. The check passed, and a deposit was not in the wallet at 160 confirmations.

**Cause.** The check was content with the first source that served.

**Fix.** It requires most of them, each near the node's tip.

**Test.** `an_upgrade_needs_enough_sources_to_agree` in `crates/chain/tests/chain/sources.rs`.

**Cost.** With two sources, an upgrade waits for both.
