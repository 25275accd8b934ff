# mixed 8: with one host off, a standby's fast clock locks `lncli` out

Rank 3. Open.

**Found.** By an independent tester, a model.

**Showed.** The active's clock was right and the only other was 2 minutes fast. Each call of `lncli`'s was refused as expired.

**Cause.** Since [calls 3](calls-3.md), caveats go by the voted time, which of two votes is the later.

**Fix.** None, and the fix of calls 3 stays, since an expired macaroon that withdraws is worse. With two votes the node cannot tell which is wrong, and the earlier one would let a slow clock revive an expired macaroon. The error
gives the time that the node goes by. Put that clock right, or give `lncli` a longer `--macaroontimeout`.

**Test.** `with_one_host_off_the_others_fast_clock_locks_no_lncli_out` is expected to fail.
