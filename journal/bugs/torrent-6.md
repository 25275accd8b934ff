# Strangers hold 500 MB or more

Rank 3. Open.

**Found** by a model that tested 0.9.0. 4,000 strangers each sent a query for 8,000 channels and most of a message of 65 kB. The active grew by 796 MB, and 0.8.0 by 538. No payment was slowed.

**Cause, by reading.** Each holds half a frame and the query's ids. 0.9.0 also kept a note of the query, which a stranger no longer gets.

**Mend.** Give all strangers one budget for half frames and queries, past which the largest is reset. It has no test yet.
