# api 3: streams and `picket pay` on a cut-off active never end

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** Three streams stayed open and silent for as long as the cut lasted.

**Cause.** A stream ended only when its own host saw a new epoch.

**Fix.** Streams and pending `SendToRouteV2` calls also end when the host goes offline, unless the store is merely full.

**Test.** `a_stream_ends_when_its_host_is_cut_off` failed with the fix taken out. The script is right.

**Cost.** A stall long enough to take the node offline ends streams too.
