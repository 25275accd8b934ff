# Blinded paths

## The problem

With real peers, 0.6.0 carried 0 of 15 blinded payments and 0 of 9 offers, where LND in its place carried all. Payees leave a node without
bit 25 out of their paths, so no metric showed it.
And the first real invoice was refused, because it requires bit 24 as well as 262, and the tests' own invoices had no features.

## Where a failure is hidden

A forward can fail in admission, at the interceptor, on a sibling, at an expiry, on chain, in overload or further on.

| Option | |
|---|---|
| A new kind of `Route` | Each of a dozen matches on `Route::Forward` would need it, in doubt and in the books too. One that was missed would leak, or lose money |
| **The same `Route::Forward`, with a `Blinding` beside it** | `Channel::settle_with`, which every outcome passes, replaces the failure. The router still sees the true reason, and tells the operator |

Only the second was built.

## What the BOLT leaves open

- **A next peer without the feature.** A path key is an even field, and anyone can write a path to any of our peers. One that does not know the field must
  hang up, and we would retransmit for ever. So the peer's `init` is checked as the HTLC is offered.
- **Rounding.** BOLT 4 rounds the forwarded amount up. At a rate of r, a share of about r of all amounts then leaves the fee 1 msat short of the same policy.
  The node forwards the largest amount whose fee is covered, as LDK does. The vectors agree with both.
- **A path that names the next node.** It gets one of the peer's channels when it is peeled, so that doubt and expiries work unchanged. The payee
  may have used another channel's policy, so the outgoing shard picks again.
- **The introduction node's delay.** An outcome that is logged leaves with the next signature, so the delay comes before that, as mail that takes 0.1 to 1 s.
  A takeover treats it as any lost mail. HTLCs that admission refuses are not delayed, since they would hold room that they were denied. The range is a guess at a few hops' time.
- **Inbound discounts.** The path fixes the fee. By its source (`newRoute`), LND as a payer still takes the introduction node's discount, which leaves the payee
  short. With LND 0.21.2 and a discount of 500 msat, such a payment failed, and one with the node as the second hop passed. Adding the discount back would depart from the BOLT's formula, and give every other payer's fee to the payee. Our own search takes none there.

## Paying

`Path` is stored by position, in the log and in the history, and parts of a payment must name one payee. A new stored form with every blinded hop would have needed a second
`Attempt` and `Payment`. Instead a blinded path is one last hop, to the key that signed the invoice, and its channel id is its place in the invoice. The invoice and the onion
were stored already, so a successor needs nothing more. The cost is that `SendToRouteV2` and `QueryRoutes` take no blinded paths.

A routing node is often the introduction node of the invoices that it pays. It opens its own hop, takes its fee out of the path's total, and makes the next node the introduction node.

What failed: a search forgot the paths that had refused it whenever it waited for the graph, and tried them again four times a second for 15 s. A test of the order of paths showed it.

## Tests

The lab's peers have no channels with each other, so none could make the node a later hop. `lab/paths` builds the path and has LDK peel its first hop, and the payer
swaps that onion into its `update_add_htlc`, which no signature covers.

A wrong guess: that the two feature bits would be enough for offers. Before gossip was relayed, Core Lightning's wallet got the request and could not answer it, because
it had never heard of the payer. LND's wallet could make no path with a second hop.
