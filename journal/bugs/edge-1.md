# edge 1: a peer pads a commitment, and an HTLC is given up

Rank 1. Open.

**Found** by a model's review of 0.5.0.

**Showed.** With 450 small HTLCs at 50 sat/vB the commitment costs about 1,000,000 sat, and one HTLC of that size is not taken back.

**Cause.** The peer may fill the slots after we have forwarded, and a commitment confirms whole or not at all. The node then loses the
fee or the HTLC, whichever it chooses.

**Picket's own parts.** A child that could not pay the estimate stayed at its first bid; it now goes to its limit ([coins 6](coins-6.md)).
Paying past three quarters of the stake saves at most the cost of the sweep that must follow. Fewer slots lower the bound and do not end
it: 30 each way still add 258,000 sat at 100 sat/vB. A lower cap cannot reach open channels.

**A lower default was tried:** a slot for each 800,000 sat in place of 200,000. A channel of 25,000,000 sat then has 31 and not 125, and risks a quarter as much.

| | Now | Each 800,000 sat | 30 everywhere |
|---|---|---|---|
| The rush's 300 busiest routers at their own rates, on the real programs: failed of 5,896; p99 | 0; 145 ms | 0; 155 ms | Not run |
| The whole rush, in a model of each outgoing channel's queue: failed of 42,000 | 0 | 0 | 1,735 |
| 16,000 forwards at once on the channels of `zones.toml`, in that model: seeds of 20 with a failure; most failed | 15; 268 | 20; 500 | Not run |

The real runs are one each, on a busy machine, and the second also had [smaller loans](edge-2.md). The whole rush was not run. So the rush would bear it, but a backlog
drains through the slots, and in the model more accepted payments then fail. The default was left.

**Test.** `an_htlc_on_a_padded_commitment_is_taken_back` is expected to fail. Without padding, the same HTLC is taken back at 400 sat/vB.
