# Peers on several machines

## The problem

At 2,000 payments a second the lab took 7.1 cores and the active 3.4. [Cheaper peers](lab-cost.md#a-second-look) gain a few percent, so one machine cannot load hosts of eight cores each.
We assume only that machines can start a program and hand back its files. Their clocks agree only within tens of milliseconds.

## Options

None but the last was built, so the costs are by reasoning.

| Option | For | Against |
|---|---|---|
| One driver, and remote peers that it commands | The very payments of a whole run | The time through the node spans two clocks. Every observation and captured packet, about 3 KB an attempt, goes to one machine, whose audit becomes the limit. A receiver must hear of a payment before its HTLC comes |
| Remote peers behind one machine's sockets | One capture and one clock | That machine carries every packet twice |
| Independent runs at a share of the size | No code | Each has its own ranking, so the busiest channel gets a fraction of its traffic. Keys and hashes collide, and the loads do not start together |
| **Parts of one draw, each with both ends of its payments** | No traffic between parts, and one clock for each payment | No payment crosses from part to part |

We chose the last. The node cannot tell parts apart, since it divides peers among its workers by their keys.

## Details

- **Who makes a payment.** All parts draw the same payer for each arrival, so exactly one has it, and each payer is as busy as in a whole run. Receivers are not: a part with a busy payer has more traffic for its receivers to share.
- **The start.** A time on the command line needs a guess at the set-up's length, and equal clocks. The parts meet at the simulated chain instead, which gives each the age of the last arrival.
  That also catches a part with another workload before the load.
- **One report.** Merging the records would give exact percentiles. But each part infers its own faults from the takeovers it sees, and samples channels for each, so those would have to be matched up.
  We merge the reports, into sums and into bounds that cannot flatter the node. Parts with many peers are alike, so the worst should be near the whole.

## Not done

Each part still follows the whole log and reads the head 100 times a second, so the store serves that once for each. [On separate machines](separate-machines.md#the-rate-with-the-peers-in-parts) that did not bound the rate.
