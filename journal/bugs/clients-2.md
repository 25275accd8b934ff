# clients 2: a channel that LND has force-closed swallows payments until the close confirms

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** LND sends no `error`. The channel stayed `active`, a forward was held 91 s and listed as `overload`, and
`pay` timed out beside a sound channel.

**Cause.** A channel whose signature is unanswered counted as usable in `check_usable`, in its stage and in the search.

**Fix.** After 70 s without an answer, and with no backlog, it is `inactive`, and its forwards fail as `peer-offline`.
It stays so across connections, until the answer comes, and the node hangs up over it ever more rarely. A shorter time
would fail payments in an outage of our own uplink, which the transport takes 60 s to notice. The first fix waited 35 s,
and did that: see [links 1](links-1.md).

**Test.** `a_forward_does_not_wait_long_behind_a_signature_that_gets_no_answer`, in `crates/router`. It failed without
the fix.

**Cost.** None. The HTLCs under that one signature still wait for the chain.
