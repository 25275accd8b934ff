# core 14: a hidden pause of a virtual machine can halt the whole cluster

Rank 2. The halt is fixed, by [fence 2](fence-2.md). For the dials no fix is possible.

**Found** by a model that read the code and the journal.

**Evidence.** A halt now counts only if a write of the same instance commits, which a superseded one's cannot, whatever its clock says. `a_proof_against_a_superseded_holder_halts_nobody` tests that,
and the simulation, with lying clocks, fails on any such halt.

**What stays.** Until its next write is refused, such an instance can dial a peer or send committed bytes. A pause can fall between any check and the send, and the kernel timer and the packet filter run on the
clock that was stopped. [Promise 2](../../docs/promises.md#2-a-superseded-instance-is-silent) says so.

**Test.** `a_pause_that_outlasts_the_lease_shuts_out_senders_even_if_the_clock_stood_still`, on the gate, is expected to fail.
