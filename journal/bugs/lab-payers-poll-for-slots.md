# The lab's payers polled for slots

A fault of the lab. Fixed.

**Showed.** At 5,000 offered a second on 2,000 channels, all 20 threads of the peers were full while the node's one worker was a quarter idle. In `busy.toml`, 3,499 payments took over 10 s longer than their twins,
and the slowest had waited 50 s at one payer.

**Cause.** A payer took every channel to have 483 slots. On the shipped limits most have 30 to 100. LDK refused the rest, and each was tried again every 100 ms, with a new onion.
So a full channel could take a whole thread, and its next slot went by lot. A payment and its twin in the control run then drew different lots.

**Fix.** A peer notes the node's `max_accepted_htlcs` as the channel opens, and payments wait in order for those slots.

**What it touched.** Earlier figures on the shipped limits with full channels: overload on one machine, the whole wait of the slowest payments, and added waits at p99.

**Test.** `a_payer_keeps_its_order_at_the_slots_that_the_node_named`, in `lab/runner/tests/peers.rs`.
