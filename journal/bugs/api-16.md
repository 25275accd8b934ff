# api 16: `picket pay` says that nothing was paid, and its own call then pays

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** After a cut the command printed an earlier payment's failure, and its retransmitted call paid.

**Cause.** It tracked by hash, and took no account of a call that might still arrive.

**Fix.** A tracked failure counts only once the node has begun a payment for this command. If any call went unanswered, and is not
known to be unstarted or fenced by a later epoch, a failure is reported as "cannot tell".

**Test.** `pay_reports_no_failure_while_a_call_may_still_arrive` failed with the fix taken out. The script is right.

**Cost.** Some true failures are reported as "cannot tell". Answers have a new optional header.

**Left.** A call made directly to the active has no stamp, so it can still act after its caller got an error.
