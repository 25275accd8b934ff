# A dust part of our own payment has no `payment` line

Rank 2. Open.

**Found** by a model, once, in a record of payments in parts under faults. A part of 183,001 msat was fulfilled just before the peer closed by force. The payment succeeded, and the
books have no `payment` line for that part. It appears to be booked as `dust`. The totals agree.

The cause has not been traced, and no test shows it.
