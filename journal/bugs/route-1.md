# route-1: an interceptor is asked with seconds left

Rank 1. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** A tool came back 80 s after a forward, was asked, paid out, and settled 15 s later. The payer already had its money back.

**Cause.** The 90 s ran from when the HTLC was locked in.

**Fix.** Each question starts them anew.

**Test.** `each_question_has_its_whole_time_however_late_it_is_asked`, and the seeded `a_timely_settlement_is_never_failed_whatever_happens_meanwhile`. Both failed before the fix.

**Cost.** A tool that keeps calling again, and never answers, holds a forward until 40 blocks before its expiry.

**Rejected.** Counting only the first question bounds that wait. But the first may have gone to a stream that was already dead, and the tool that gets the second then has the same bug.
