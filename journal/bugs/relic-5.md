# relic-5: `picket upgrade check` passed the only host that followed the chain

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Cause.** The fix of [warden 1](warden-1.md) took any fault of this host's, even a short disk, for the others' fault.

**Fix.** A host that reaches the chain, or has no reason to refuse work, needs the same of the others.

**Test.** `a_short_disk_is_not_the_fault_of_a_host_that_has_no_chain`.
