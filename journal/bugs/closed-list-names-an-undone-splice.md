# `picket channels --closed` can name a funding that a reorganisation has undone

Open. Only the list is wrong: the penalty is whole, and the books add up.

**Found** by a tester, which was a model. Core Lightning spliced 2,000,000 sat out of a channel of 6,000,000, and both sides locked that. Nine blocks were then
taken back, and a revoked commitment spent the old funding. The list had the splice's short id and its capacity, 3,999,801 sat, beside 5,997,930 sat settled.
A closed channel keeps the funding that was in force, and the list reads that.

A channel whose splice [a restored store lacks](store-lacks-a-splice.md) was in neither list once its close had been swept. The export has it as `unknown-close`.
