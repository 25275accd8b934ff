# marshal-1: a lease of 8 s outlived the slow disks

Rank 2. Fixed. The first fix of [stack 2](stack-2.md) caused it, and no release had it.

**Found** by an independent tester, a model, on a busy machine.

**Showed.** After syncs of 2 s, all hosts lost power and came back on sound disks. The first forward took 10.4 and 11.3 s, where it had taken 6.5 and 7.4.

**Cause.** A successor waits out the last head's lease, from when it first sees that head. We had taken the remaining 2 s to be enough.

**Fix.** The longest lease is 5 s again, and stack 2 is fixed another way.

**Test.** `a_store_that_crawls_gets_copies_only_just_before_the_probes_and_no_lease_over_5_s` in `crates/log`. It fails with a lease of 8 s, and replaces the test that asked for one.
