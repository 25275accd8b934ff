# core 4: a starved worker can stop the lease's thread

Rank 2. Open. Narrowed.

**Found** by a test of 0.5.0, which was then given a longer lease.

**Showed** again once in `rolling_trouble`, beside the other tests: with no fault under way, the kernel timer killed an active whose lease
thread had real-time priority, and the run had 11 takeovers for a limit of 10.

**Cause.** Not proved. That thread needs the lock of the log's queue, and a worker can be preempted while it holds it. The fix of
[quota 1](quota-1.md) had raised a worker's takings of that lock from two a turn to six. A stalled virtual core would look the same.

**Fix so far.** Workers read what they ask at each turn from atomics, and take the lock only to append, or when the state's size has changed.
Appending still shares the lock with the lease.

**Test.** None shows it reliably. `an_active_that_is_starved_of_cpu_hands_over` still has its lease of 3 s.

**Cost.** None measured.
