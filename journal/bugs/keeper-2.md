# keeper 2: recovery ended while a forward was pending on chain

Rank 1. Fixed.

**Found** by a tester, a model, on 0.7.0. The command said "Done". The payee then claimed on chain, and nothing collected the payer's 2,000,000 sat.

**Cause.** "Done" meant that no claim was known, and an incoming HTLC without a preimage is none.

**Fix.** It stays until each incoming HTLC of a known commitment is spent or has expired, and names it meanwhile. It also stays for 2,016 blocks
after a cheat whose HTLCs no copy has, since their second stages can be punished with no history.

**Tests.** `an_incoming_htlc_is_awaited_until_any_channel_shows_its_preimage_or_it_expires`, and the one of [keeper 3](keeper-3.md).

**Cost.** The command can run for up to two weeks longer. Nothing that it sweeps waits for that.
