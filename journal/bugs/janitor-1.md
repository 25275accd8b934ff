# janitor-1: recovery said "Done" over a spliced channel

Rank 1. Fixed.

**Found** by a tester, a model. A channel with ldk-node was spliced out after the last copy of `channels.json`. `picket recover close-all` printed
"Done: 0 sat swept" and exited 0, twice, and the peer was never asked.

**Cause.** LDK changes its funding key, so the unspent output looks like a simple close to a script hash. Such a channel did not count as open.
With no other channel the command ended on its first pass, before the thread that asks peers had been given anything.

**Fix.** The command stays until that peer has been sent the request, and for six blocks more. While such an output is unspent, it ends
with "So far" and status 1, and names the output and its value. An output that pays `--to` is known to be no funding.

**Test.** `a_channel_that_may_have_been_spliced_is_awaited_until_its_peer_has_had_time_to_close_it` in `crates/recovery`.

**Cost.** A listed channel that really had a simple close to a script hash makes the command wait for its peer, and end with status 1, for as
long as that output is unspent. Nothing on chain tells the two apart.
