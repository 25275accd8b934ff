# ci 8: a sound bitcoind's restart let a faulty one set the fees

Rank 1. Fixed. 0.7.0 has the same code.

**Found** by CI, in `nor_does_it_while_the_sound_source_restarts`. It repeated in 13 runs of 300 on a busy machine, and in none of 48 before.

**Showed.** A sweep that could wait paid 200 sat/vB in place of 2.

**Cause.** A source that gave its tip, and then answered `estimatesmartfee` with "Loading block index", was taken for one that has no estimator. For that one poll every
source seemed to have been heard, so the other's estimate was believed and logged. The six blocks of patience then held the raised rate.

**Wrong guess.** That counting a claimed height only up to our tip had shortened those six blocks.

**Fix.** That error is a failed call, like a refused connection, so the last estimates stand.

**Test.** `a_source_that_restarts_between_two_calls_keeps_its_estimates`.
