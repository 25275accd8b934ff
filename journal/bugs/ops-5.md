# ops 5: one unfunded opening makes `close-all` run for ever

Rank 2. Fixed.

It has the cause, the fix and the tests of [peers 1](peers-1.md).
