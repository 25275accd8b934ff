# relay-3: the address stays at a host whose connections are dark

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** The entry lost four peers of five, or all that it sent from the address. Nothing moved in 75 s.

**Cause.** Only narrow connections, or tests that reached nobody, counted against an entry.

**Fix.** Dark connections count too, with the same back-off, if another host has reached most peers in all its recent tests and the gate is open. An outage that all hosts share therefore moves nothing, during it or after.

**Test.** `a_dark_entry_is_avoided_only_while_another_host_reaches_most_peers` fails with the old rule.

**Cost.** None, since [mixed-5](mixed-5.md).

**Later.** Fixed entries [are judged so too](quiet-neighbour-keeps-an-entry.md), with more patience. [Another fix](one-way-cut-keeps-the-address.md) covers a routed address where no peer has an IP address.
