# patron 3: a silent caller holds up every change, even its own revocation

Rank 1. Fixed. No release had it.

**Found** by a tester, a model. After 30 calls of `BumpFee` from a frozen tool, `picket macaroon revoke` hung for over a minute.

**Cause.** The fix of [api 16](api-16.md) waited 5 s for the caller's `PING` while it held the turn that changes take.

**Fix.** It gives the turn up first.

**Test.** `a_silent_callers_changes_hold_up_no_other`, seen to fail.

**Cost.** A bump or a close takes its place in line when its caller has answered.
