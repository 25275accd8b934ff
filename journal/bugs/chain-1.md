# chain 1: an oversize withdrawal is confirmed, never relays, and locks its coins

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as a withdrawal from 2,000 coins that got a txid, was refused by bitcoind at every block, and held 1.6 BTC for good.

**Cause.** Nothing compared the signed transaction with the standard size, and nothing acted on a refusal. The cancellation of a
stranded payment had no bound either.

**Fix.** Every transaction is logged through one check of its size, its fee and the payments that it would evict
(`crates/chain/src/bidder/vetting.rs`). A payment over 90,000 vB is refused, with the most that one can carry. One that 0.5.0
logged could still be mined, so it is kept, its change no longer counts, and one of its coins is paid to the wallet; when that
confirms the rest are free. A transaction that no source holds after a new block raises an alert.

**Test.** `a_withdrawal_too_large_to_relay_is_refused_with_an_amount_that_is_not`, seen to fail on 0.5.0.
`an_oversize_withdrawal_from_0_5_0_gives_its_coins_back` was written after the fix, and covers the alert. The script is right. The
simulated chain had the size limit already; no test had reached it.

**Cost.** A larger amount takes several withdrawals. The alert does not cover a closing transaction that has no child.
