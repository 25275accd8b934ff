# votes 5: a bitcoind that is named by DNS slows the handover after a cut

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** The active lost its uplink, and its name server with it. It handed over after 15.2 and 15.1 s, against 3.9 s in the control. In one run, a dead first name server beside a
good one stopped all forwards. The manual gives `[[chain]]`'s `url` as `http://IP:PORT`, but a name is accepted without a word.

**Likely cause**, from reading only. `test_chain` resolves the name with no limit on the time. Each test is then older than `TEST_AGE` when it ends and counts for nothing, so only
`Count::Chain` is left. Every call to bitcoind resolves the name again too.

**Fix.** None was tried. Keeping the last addresses, and resolving on a thread of its own, should mend both. Refusing names would stop a node that runs today.
Until then, give bitcoind's IP address.

**Test.** None yet.
