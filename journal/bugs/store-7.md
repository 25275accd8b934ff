# store 7: `override` and `confirm` are accepted while the missing member answers

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as an `override` that gave up the only copy of five invoices, on a host whose member said "the disk is full"; and as a
`confirm` beside a frozen member that only the other host could reach.

**Cause.** The command dialled only the port that a member opens once it has loaded its disk, and only from its own host.

**Fix.** The member that takes the order dials both that port and the port for reports, for 0.5 s, and has the other member do the same
(`crates/store/src/missing.rs`). If it cannot ask the other, or its own state changes meanwhile, it refuses.

**Test.** `a_member_that_cannot_load_its_disk_is_not_taken_for_one_that_is_off` and
`a_frozen_host_that_only_the_other_reaches_is_not_taken_for_one_that_is_off`, seen to fail on 0.5.0. Both scripts are right.

**Cost.** An order takes 1 s (see disks 1). There is one new call between members, `/v2/reach`. While the other member runs 0.5.0 it cannot be
asked, and only this host's probe counts, or a wait during a rolling upgrade could not be ended.
