# votes 5: a bitcoind that is named by DNS slows the handover after a cut

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The active lost its uplink, and its name server with it. It handed over after 15.2 and 15.1 s, against 3.9 s in the control. In one run, a dead first name server beside a
good one stopped all forwards. The manual gives `[[chain]]`'s `url` as `http://IP:PORT`, but a name is accepted without a word.

Both were reproduced: the dead first name server stopped forwards for 15 of the 25 s watched, and after the cut no standby was active within 30 s.

**Cause.** `test_chain` resolves the name with no limit on the time. Each test is then older than `TEST_AGE` when it ends and counts for nothing, so only
`Count::Chain` is left. Every call to bitcoind resolves the name again too, and a dead first server takes all of a call's 5 s.

**Fix.** `crates/chain/src/source/names.rs`. The process keeps each name's last addresses, for its tests and its calls alike, and a thread asks again.
Only a name that has never been resolved is waited for. Refusing names would have stopped a node that runs today.

**Test.** `a_silent_or_failing_name_server_holds_up_nobody_once_it_has_answered`. On real hosts in namespaces, the dead first server now stops nothing, and the cut is handed over after 3.9 s.

**Cost.** After a name has moved, calls go to the old address for one more lookup. A name that was deleted keeps its addresses until the instance restarts.
