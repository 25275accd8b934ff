# `picket upgrade check` passed a wrong `data_dir` while its own member was unwell

Rank 3. Fixed.

**Found** by a model that read the first fix.

**Cause.** The folder was required to hold a store only if this machine's member was healthy.

**Fix.** It must hold one, unless the running member says that its disk is empty.

**Test.** `lab/runner/tests/operator/upgrade_check.rs`, with the member killed.
