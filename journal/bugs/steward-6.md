# `picket upgrade check` passed although no other host was ready

Rank 3. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** Neither standby reached bitcoind, and the check let the active restart.

**Cause.** It took any answer of the other instances for readiness.

**Fix.** It reads what each says of itself, and gives one that has just restarted 15 s.

**Test.** `lab/runner/tests/operator/upgrade_check.rs`.
