# Seed 7021555 of `store` waits for an override

Open in the simulation. No write is lost.

**Found** by a run of new seeds.

**Trace.** Host 3 loses power 9 ms after the founding, and no leader ever writes to it. Host 1 is then wiped. Host 3 looks as if it had been wiped and founded again, so two disks seem lost, and the store waits.

That wait is by design, and `end_wait_of_new_store` plays the operator. But it knows an unwritten disk by its term, and here host 3 had taken term 2 from a floor before host 1 was put back once more.
The rule was left as it is, since widening it makes the simulation excuse more.
