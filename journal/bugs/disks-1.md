# disks 1: the new `confirm` and `override` have no guard against a member that still runs 0.5.0

Rank 2. Fixed.

**Found** by an independent tester, a model, in the first fix of store 7.

**Showed** as a `confirm` that was accepted beside a frozen member, after the package was installed and before any restart.

**Cause.** That fix moved the probe from the command to the member. A member of 0.5.0 has none.

**Fix.** The command makes the same check before it gives the order.

**Test.** The tester's script, which needs 0.5.0, is right. `the_command_looks_for_the_missing_host_on_behalf_of_a_member_of_0_5_0`
uses a scripted member that obeys every order.

**Cost.** An order takes 0.5 s more.
