# An address at all hosts

## The problem

The move of a routed address was [two thirds of the outage](where-the-time-goes.md) when a zone is lost. Relays know no connections, so nothing in the
node needs the address to be at one host. With it at all three, a loss costs the time that the router takes to notice, and only for the connections that entered there.

## Which host sends

| Option | |
|---|---|
| Always the active's own | It saves a hop for two thirds of the output. But the other relays never see an ACK, so they keep 3 s of all input for a successor. And a lost segment could be the fault of either of two hosts, so no grey host can be named |
| Any, and another for each retransmission | It heals without a verdict. The answer to the second copy then passes for a receipt of the first host, which is never found out |
| **The one at which that connection last entered** | Built. Each host's receipts and losses are its own, as with fixed entries. It costs one lookup a packet |

Only the last was built; the others fell to reasoning. Only channel peers are remembered, so a flood of calls fills no table.

Handshakes leave by the active's host, wherever they enter. Dials must, since nobody knows where their answers will come. Calls could be symmetric, but then a
stateful firewall would pass `picket entry check` and drop two dials in three.

## When the router has noticed

The active finds a relay silent after 0.2 s, and sends again by another. The answers are lost until the router has noticed too, and both kernels back off meanwhile.
Nobody tells the node when that is, and knocks do not pass everywhere. But a connection that turns up at another host, while its old one has been quiet for 0.1 s, proves it.
The lane's output is kept until then and goes once more, and its peers get the ICMP errors that undo their backoff.

A successor does not know where connections entered. If the router is slower than the takeover, a third of its first probes get no answer, and it tries again 0.55 s later, since Linux answers no sooner.

## Leaving and returning

A withdrawal ends no connection, so an unfit host leaves at once, and a relay that is alone leaves after three leases in place of 3 s. It returns after 3 s of soundness.
Without that wait, a host that is dark for a part of each second would add and drop its route as often.

## Measurements

One machine of 32 AMD EPYC cores ran three workloads side by side, each on 10 or 11 cores, at `cca74708`. Its host withheld about 4% of the time. Times are in seconds, at p50 / p99.

`anycast.toml`, whose router takes 0.3 s. Each row has the worst of its faults. No connection ended, and no payment failed.

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| The active's host is lost: payments | 0.17 / 0.90 | 0.20 / 1.27 | 0.23 / 0.92 | 0.5 / 1.4 |
| The sample of channels | 0.63 / 1.36 | 0.60 / 1.46 | **0.70** / 1.36 | 0.65 / 1.6 |
| A standby's host: payments | 0 / 0.43 | 0.04 / 0.74 | 0 / 0.42 | |
| The sample of channels | 0.31 / 0.90 | 0.15 / 0.97 | 0.18 / 0.93 | |

**What stands in the way** of the third run is the takeover, and no longer the network. In the first two, the sockets were restored at 0.28 to 0.31 and the route was dropped at 0.30 to 0.32.
Half of the sessions were then probed at 0.40 to 0.44 and heard at 0.62 to 0.77, since idle ones are probed at a steady rate. Most of the sample is idle.

In one run of `grey.toml` with this entry, on a crowded machine, each grey host withdrew, and no connection ended.

## What went wrong

- **The check passed behind a stateful firewall,** slowly. Over a veth, Linux's usual hash of ports reuses the sender's own, which changes at each retransmission, so each dropped segment
  came again at a host that had never seen its SYN. The recipe now names the fields.
- Resending a lost host's output by another made its answers count as receipts of the first. That would have had a host that can only listen leave and return for ever. It was found by reading.

## Not done

- No cloud's balancer has been run. [The manual](../docs/operating/cloud.md#anycast) has what their documents say.
- A frozen `picket-node` on a host whose BIRD runs keeps its route for up to 2 s, the shortest life that the address can safely be given.
