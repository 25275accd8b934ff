# epochs 1: a witnessed reboot puts every channel in doubt if the missing host returns first

Rank 1. Fixed. It came with the fix of [quota 2](quota-2.md), and was never released.

**Found** by an independent tester, a model.

**Showed.** Host 2 was off, and host 3 rebooted with host 1 as its witness. Host 2 came back first. The active handed over in doubt, and an absent payer's HTLC was lost.

**Cause.** Member 2 was sure only if both others answered surely, and member 3 answered before it had its own floor.

**Fix.** A sure witness answers for the member whose promise it holds, since its log has all that this member committed with the asker.

**Test.** `doubt::a_missing_host_that_returns_during_a_witnessed_reboot_raises_no_doubt`, seen to fail first, and
`model::doubt::both_copies_go_back_before_the_witness_has_the_write`.

**Cost.** One byte in each frame.
