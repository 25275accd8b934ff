# A restored virtual machine vouches with its old memory

Part of [core 19](core-19.md). Fixed wherever a member in reach has heard the machine since its snapshot. The rest is a limit, proved below.

**Found** by a model that read the proof of core 19, which assumed that restored memory cannot be noticed.

**Cause.** A member, its parent's memory and the instance go back together with the disk. The member then votes as if it had acknowledged nothing since, and passes for sure.

**Fix, with no help from the hypervisor.** Members hear each other many times a second, so the others know what a reverted one has forgotten. Each process counts the frames that it sends to each member, and those that it
receives from each of their last 64 processes. A connection begins with these counts. A process that is told of more frames than it has sent clears its parent's memory and ends, before any session.
That is a power loss, which the model allows at any step. No sound process does so, which every seed of the simulation checks.

`a_reverted_machine_learns_so_from_one_that_has_heard_it_since` reverts a simulated machine after a write, and loses that write with `no_tally`. `a_member_whose_memory_has_gone_back_loses_its_parents_word` tells a real member such counts.
No virtual machine was reverted under this fix. It costs up to 1.3 KB in a greeting, which 0.7.0 ignores.

**The limit.** Let no member in reach have a frame from after the snapshot: each was cut off since, has restarted, runs 0.7.0, or went back too. Then every input of every process in reach is that of a run in which the machine
was only paused at the snapshot, which must go on. Only the hypervisor can tell. `it_also_waits_if_nobody_in_reach_has_heard_it_since` is expected to fail. The counts also miss a member's process that dies between the revert and its first greeting, and can miss a snapshot
of the last three seconds, in which the process may count as many frames again into its dead connections.

**What Linux offers.**

| Means | |
|---|---|
| The id itself | `drivers/virt/vmgenid.c` gives it to the random number generator alone. No file shows it |
| The uevent `NEW_VMGENID=1` | Added for 6.8, and then reverted |
| `vm_generation_counter` in `/dev/vmclock0` | It changes before the CPUs resume. It needs Linux 7.0 and another device. Firecracker was the only hypervisor found to have it |
| "random: crng reseeded due to virtual machine fork" | A notice of `add_vmfork_randomness`, since 5.18, for every hypervisor with the id. By `Documentation/ABI/testing/dev-kmsg`, no process can write with the kernel's facility |

**With a generation id,** each parent blocks on `/dev/kmsg`, and exits at that line. The kernel kills its child, the memory file goes with them, and systemd starts both afresh. That is
a power loss in every way that the store's model knows, so it needed no new rule.
The units gain `CAP_SYSLOG` and that device, so the store's has `DevicePolicy=closed` in place of `PrivateDevices`.

**The window.** The old processes run from the resume until the kernel has taken the hypervisor's interrupt and the parent has been scheduled, and 1 ms more for its last line.
A vote or an answer in that time counts. After a long absence that takes a new TLS session, but nothing bounds the race. Only a look at the vmclock counter before each send
would nearly close it. The line's wording is no stable interface either.

**Test.** `a_restored_virtual_machine_ends_each_service_with_its_child` feeds the line through a pipe.

An independent tester, a model, installed the package on Debian 12 under QEMU 7.2, saved the running machine, and loaded it with a new generation id. Both services
exited with 75, systemd started them again, and the member asked the others before it voted. That was one run, and the window was not measured.
It used the standard kernel, 6.1.0-50. The cloud kernel of that version is built without `CONFIG_VMGENID`, so there nothing can be noticed. Both services now say so at their start, on x86:
`a_virtual_machine_needs_both_the_driver_and_its_device` shows it on a made-up `/sys`. That warns, and narrows nothing by itself.

**Not built.** No machine here has a vmclock to test its counter on. Taking a jump of the wall clock for a revert needs no device, but one step of a shared time server would then count as a power loss of all hosts, and put every channel in doubt.
