# ci 4: two fault tests missed the 10 s on an overloaded machine

Rank 3. No change.

**Found** in a trial run of the tests, while builds and other clusters shared the machine.

**Showed.** `workloads::slow_disks` took 10.06 s, and `full_size::freeze::amid_sending` 10.93 s. The lab called both runs invalid: 4.6% and 24.5% of payments started late.

**Wrong guess.** That the batches of [resume 4](resume-4.md) had slowed the first. Four runs each, side by side, took 7.7 to 8.2 s before that fix and 7.5 to 8.3 s after it.

**Left.** Neither test was changed. Both need the machine to themselves, as CI has it.
