# parts 3: `pay` finds no route when one of two channels to a peer is full

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With the slots of one channel held and another to the same peer idle, every attempt took the full one, and the payment
failed.

**Cause.** Of equal channels the first always won, and its local refusal was charged to the pair of nodes. The search also did not
know `fees.max_expiry`.

**Fix.** A local refusal counts against that channel alone: for 2 s in every search, and to the end in the payment that met it. Of
equal channels the search takes the one with the fewest HTLCs and the fewest parts of this payment. It keeps within
`fees.max_expiry`. Full channels are not left out beforehand, since under load a slot is usually about to come free.

**Test.** `a_full_channel_does_not_rule_out_another_to_the_same_peer` and
`a_channel_that_refuses_a_payment_gives_way_to_another_with_the_same_peer` fail without the fix.

The tester's script fills 30 slots with one peer's forwards, and 0.7.0 gives one peer 27. A copy that holds the other three with our own payments is right,
and is wrong on 0.5.0.

**Cost.** `QueryMissionControl` no longer lists local refusals.
