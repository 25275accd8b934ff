# janitor 5: behind NAT, `picket members` waits for ever

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** It called its own host at the public address, which the NAT did not pass back.

**Cause.** The picture of the machines after the change dropped `bind`.

**Fix.** It keeps that, unless a newcomer takes this address. The newcomer is still asked to dial the public one.

**Test.** `a_host_listens_and_calls_itself_where_it_binds_and_announces_its_listed_address`.

**Cost.** None.
