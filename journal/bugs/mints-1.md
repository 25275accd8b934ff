# mints 1: dust both ways between two Picket nodes blocks itself for 10 s

Rank 2. Fixed, but for rings. It came from the fix of [purse 2](purse-2.md).

**Found** by an independent tester, a model, on 540ff9c.

**Showed** in 4 of 5 rounds, with no fault and default limits. X - P - Q - Y, where P and Q are Picket with a round trip of 200 ms, and X and Y are LND.
X and Y each sent 28 payments of 520 sat to the other. Nothing moved for 10 s, and then 44 to 52 of the 56 failed as `exposure`.

**Cause.** "What holds room needs no more" is true only within one node. Each node filled its bound with offers, which could end only once the other gave them room.

**Fix.** An offer leaves room for the peer's dust that waits, up to half of the bound, on both of its channels. One signature takes half of any bound at most,
because each side may have one on its way that the other has not seen. The bound itself is as it was.

**Wrong on the way.** The first attempt kept the share only on the channel between the two nodes. The model still blocked. Room on the payer's channel
can be full of the same offers, and the peer's dust needs that too. A forward that waits for its share must also keep no place in line for the whole bound.

**Test.** `dust_both_ways_between_two_nodes_with_this_rule_drains_in_any_order` runs the rule at both ends, with crossing signatures and unequal bounds.
`offers_leave_room_for_the_peers_dust_and_one_signature_adds_half_the_bound` drives the router. Both were seen to fail with the new rule switched off.

**Cost.** A burst needs two signatures to fill a bound. While a peer's dust waits, dust towards that peer gets as little as half of each bound, and fails after 10 s if that half is held.

**Not covered,** by reading only. The share is kept once the opposite dust has arrived, and only a neighbour's is sure to arrive in time. Bursts can still block each other for 10 s
between nodes that are further apart, round a ring of three or more nodes with such bounds, or as opposite rebalances of one node. So can single HTLCs under a
`max_dust_sat` of less than about four of them. Ruling out the first kinds would take room that no offer may ever use.
`dust_both_ways_between_nodes_that_are_not_neighbours_moves` is expected to fail.

**Fixed for all but rings** by [a fixed half for each direction](../admission.md#dust), which replaces the rule and the tests above. No offer of ours takes room that opposite dust needs, wherever that is.
`dust_goes_at_once_against_any_amount_that_is_held_the_other_way` was seen to fail under the old rule. A ring of nodes that all send one way can still stall for 10 s, as it can on slots.
