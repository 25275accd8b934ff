# crews 2: after a write-off, a paid hash is reported as failed

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** when `pay` failed, a later `pay` of the same invoice succeeded, and only the segment with the success was lost and written
off. `picket payments HASH` said `failed`, and `pay` said to ask for a new invoice. An operator who believed both paid twice.

**Cause.** `find_own` walks over segments that are written off, and gave the older failure as the last payment for the hash.

**Fix.** A question by hash alone goes to `Archive::last_payment`. If the last payment that is left failed, and a later segment is
written off, it gives an error that says so. "Not found" was rejected as the answer, since callers take it for leave to pay again.

**Test.** `a_failure_from_before_a_written_off_segment_is_not_the_outcome_of_its_hash`, seen to fail with the fix taken out.

**Cost.** A hash that did fail for good before the gap gets that error too. The list of payments still shows each failed one.
