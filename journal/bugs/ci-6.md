# ci 6: a freeze after slow commits missed the 10 s while the host withheld CPU

Rank 3. Fixed by [core 6](core-6.md), as far as the lease goes.

**Found** by `full_size::freeze::with_a_write_that_lands_before_the_takeover_without_the_kernel_timer`, on 4dbe479: `resume_p99_s` was 11.4 s, with CPU steal of 24 to 39%.

**Showed.** Reruns under steal took 8.56 and 8.20 s on tmpfs, and 10.15 s on disk. Without steal they took 6.6 and 5.7 s.

**Wrong guess.** A slow disk.

**Cause.** Only the backlog's drain depends on the CPU, but it had under half of the 10 s. The test's slow disks and its stall take a fixed part, and a standby then waited
about 3 s more for a lengthened lease.

**Fix.** With the same faults and the kernel timer on, the successor comes 3.5 s after the first slow write, where it took 6.2 s. That is one run of each, on a busy machine. The test is unchanged.
Up to 1.5 s of that gain was later given back, because it cost safety.

**Left.** A machine that is busy enough still fails it. `workloads::slow_disks` has no takeover under its slow disks: its time is a dozen commits of 400 ms or more in turn.
