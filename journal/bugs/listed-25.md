# listed 25: three old leads about routes

Rank 2. Fixed. Models found them by reading, and each was reproduced in a test that failed before its fix.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `QueryRoutes` and `BuildRoute` found no route while peers came back after a takeover | Only payments waited for peers | They wait too, if an absent peer would give a route | `after_a_takeover_a_query_waits_for_the_peer_that_it_needs` |
| A payment of nearly all that the channels could send had no route | Parts were only halved, which leaves some of each channel unused | If halves find no way before anything is sent, each part is made as large as it can be | `a_payment_in_parts_can_take_nearly_all_that_its_channels_can_send` |
| The search took a dearer route, though an inbound discount made another cheaper | It ranked a node by its fee before the discount, and ended first | A node with a discount is also ranked as if that applied | `a_dear_node_is_chosen_where_its_inbound_discount_makes_it_the_cheapest` |

**Cost.** Such a payment takes about 25 searches for each part. A search reads the channels of each node that it touches, for their discounts. Neither was timed.
For 90 s after an outage, a query that needs a peer which is really gone waits before it fails.

**Rejected.** The largest parts after a failure too, which would try the same route with a satoshi less until the timeout.
