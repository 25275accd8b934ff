# edge 25: strangers can block all other strangers' openings for 2,016 blocks

Rank 3. Open: no fix is possible.

**Found** by reading, by a model.

**Why no fix is possible.** Node ids and `funding_created` are free, and a funder broadcasts only after it has our signature. So when the node must decide,
an honest opening and a false one look the same, and it has room for only so many. Then it can refuse the newcomer, as now, or forget a channel that it has signed.
A funding may confirm at any time in 2,016 blocks without passing our mempool. So forgetting lets the same strangers make the node drop a channel that is then funded: its funder
must force-close, and what it pushed to us is lost. The node cannot keep less, since the peer never repeats the channel's keys.

**Weighed.** Evicting only openings that are not yet signed would pass the test below, and cost the strangers one more free message. A share for each address
fails behind Tor or a proxy, where all strangers have one. Channel peers keep their places, and `channels.allow_peers` shuts strangers out.

**Test.** `strangers_that_fund_nothing_leave_room_for_another_stranger` is expected to fail.
