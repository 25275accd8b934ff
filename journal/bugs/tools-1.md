# tools 1: a rolling change of the floating address stops forwarding for 80 s

Rank 2. Open.

**Found** by an independent tester, a model.

**Showed.** With LNDs that had dialled in, both channels were inactive until LND's ping timed out. `picket status` was green.

**Cause.** The old active leaves its connections for a successor to resume, and a logged route has no local address.

**No fix has been tried.** A leaving active could reset its connections unless the standbys report the same address.
