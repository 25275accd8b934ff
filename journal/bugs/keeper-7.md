# `picket upgrade check` passed settings that the host then refused

Rank 3. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** With `[entry]` at level 1, or another `network`, the check passed, and the restarted instance exited.

**Cause.** The check read the log, but did not compare it with the settings.

**Fix.** It calls the instance's own tests of the level, the network and the imported keys, and requires a sealed seed on mainnet.

**Test.** `an_entry_is_refused_until_the_upgrade_is_finished`. Only the tester's script tries the network.

**Later.** A wrong `data_dir` and a dead source passed too. The check now wants a store there while this machine's member is healthy, and one source that answers: `lab/runner/tests/operator/upgrade_check.rs`.
A `data_dir` that names an old copy still passes, and that member then catches up as any old disk does.
