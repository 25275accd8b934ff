# An outage of the whole site causes a handover if no peer can be dialled

Rank 3. Open. It is a cost of the fixes of [fence 3](fence-3.md).

**Found** by an independent tester, a model, as a lead.

**Showed** with a floating address and four idle wallets. All hosts lost the peers for 8 s. In one run of two the active handed over, and two connections ended. A payment 5 s after the outage took 0.3 s in both.

**Cause.** With nobody to dial, the standbys have no test. The active sees its connections go dark, and hands over on trial.

**Why it stays.** Until the lease has moved, every host sees the same as when only the active is cut off. Waiting out 8 s would leave that case no time for a takeover within the promised 10.

**Test.** `an_outage_of_the_whole_site_moves_nothing_although_no_peer_can_be_dialled` is expected to fail.
