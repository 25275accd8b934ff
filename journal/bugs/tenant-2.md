# A planned eviction left the peers that entered at that pod hanging

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. An LND paid only after 86 s, when its own ping had timed out.

**Cause.** A relay behind a proxy just ends, so that a restart keeps its connections. A pod's address never returns.

**Fix.** The manifest sets `PICKET_ADDRESS_ENDS`. The relay then tells the active that it is vanishing, and passes the resets. An active of 0.9.0 ignores that.

**Test.** `a_fixed_entry_whose_address_ends_is_given_up_while_its_relay_can_still_pass_the_resets`, in `crates/entry/tests/placement`.

**Cost.** A pod takes 2 s longer to stop.
