# The network's graph

Rebalancing needs routes, and so a graph. It had to leave forwarding and takeovers as they were, and
`peak.toml` had to hold while 15,000 nodes and 50,000 channels synced. That workload allows the active
250 MB, of which it used 143.

## Not LDK's `NetworkGraph`

The plan was LDK's graph, router and scorer. Its graph was measured first, with unsigned channels and no
updates, which is the least that it can hold.

| Channels | 1,000 | 2,000 | 10,000 | 50,000 |
|---|---|---|---|---|
| Resident, MB | 11 | 18 | 53 | 135 |

A channel is 1,152 bytes, because it has room for its three signed messages whether or not they are kept.
They lie in a hash table of 131,072 slots that is made at once, so most pages are touched. Neither size
can be set.

| Option | Why not |
|---|---|
| LDK's graph | 278 MB or more |
| The same in a process of its own | It would pass the check and use the memory all the same |
| A compact graph, and a small LDK graph of the likely channels for each search | Choosing those channels is the search |
| Only the best 10,000 channels | 53 MB, and routes that exist are not found |

So the graph is a B-tree of about 200 bytes a channel, and the search is our own Dijkstra. That also does
what LDK's router cannot, and every rebalancing tool asks for: a route to oneself, a given last hop, and
LND's inbound fees. A test gives both routers the same random graph, and demands a route within each fee
that LDK finds. On a loaded machine a search among 50,000 channels took 21 ms at the median, 69 ms at
worst, and 152 ms to find nothing.

`ProbabilisticScorer` stays. It is given an LDK graph of only the channels that have been tried, at 8 KB
each, and untried channels use a table of its own estimates. It takes a failed amount as the most that
may pass, so at first the same route was chosen again after a failure. It is now told one msat less.

A single label for each node can miss a route that only the cheapest way keeps within a fee limit. A search
that fails is repeated by fees alone.

## Syncing

Asking for everything by `gossip_timestamp_filter` brings about 40 MB at the speed of the wire, and
checking its 315,000 signatures takes 20 s. The queue would have to hold it all, or workers would have to stop
reading from a peer that also carries payments. Queries of 500 channels pace themselves.

LDK 0.2 answers `query_short_channel_ids` with nothing, and reads only a connection's first filter. The node
had always spent that filter on asking a new peer for its alias. In a loop of ldk-node peers the first
graph therefore comes only after one reconnection, about 20 s after the channels are announced. LND, Core
Lightning and Eclair needed none.

A channel is hidden until the chain bears it out, and unchecked ones have a limit of their own, since they
cost their sender nothing. The block is read as a list of transaction ids, a tenth the size of its hex.

## A successor's graph

A standby has no connection, so it cannot sync. Syncing anew after each takeover would leave no routes for as long
as bitcoind takes to serve tens of thousands of blocks. Standbys copy the active's file instead: 8.6 MB, written in
44 ms and read in 67 ms. It is read at first use, so the takeover itself only starts a thread that sleeps.

## Cost beside the peak

`picket-lab run workloads/peak.toml --beside graph` syncs the graph from two peers, and runs `picket rebalance`
once or twice a second. Once the graph is whole, every other rebalance tries made-up nodes until no route is left.
These runs were made in turn on three 8-core hosts with 16 workers, and the lab on a fourth machine.

| | Alone | Beside the act |
|---|---|---|
| Through the node, p50, ms | 8.7, 10.6 | 7.4, 8.9, 11.8 |
| The same, p99 | 25.5, 30.7 | 21.8, 25.0, 35.7 |
| The active's peak memory, MB | 144, 144 | 228, 222, 231 |
| Payments failed by the node | 0 | 0 |
| The sync, s | | 19.9, 18.7, 19.6 |
| Rebalances paid | | 67, 73, 57 |

The network between these hosts puts p50 over the workload's 5 ms with or without the act, and varies more than
the act does.

**Memory.** The first version took 244 to 282 MB against 128 alone, with 8 workers. The guess was the graph. By
itself the sync added 40 MB, and the rebalances 63: each makes the API copy all 4,000 channels, and the
allocator keeps freed memory for a second or more.

| Change, with 8 workers | Peak, MB |
|---|---|
| The file is written a page at a time | 222, 226 |
| With that, the allocator's purge delay at 10 ms. Not kept: it would apply to forwarding too | 166, 174 |
| Without that, on faster hosts that fit in more searches; the command no longer lists all channels | 247, 248 |

What remains was settled by two changes together: freed memory is returned before each copy of the channels, and
a search is given only those of our channels that it may use.

**A wrong turn.** The first runs had the lab and all three hosts on 8 cores. The act raised p99 from about 30 ms to
50 and more, and niceness, yielding and `SCHED_IDLE` were tried against that, with p99 from 50 to 270 ms and no
pattern. The machine was 77% busy before the act began. On separate hosts there was nothing to cure. The thread
keeps niceness 10 and yields after each message; a lower priority could starve it while it holds the graph's lock.
