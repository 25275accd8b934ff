# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong.
Figures here are those that a decision was made on, often from a busy machine. Current ones are in
[docs/performance.md](../docs/performance.md).

## The baseline

The first commit on which `first-run.toml` passed is `3e76d9a`, tagged `baseline`. One run of each, on
32 cores shared with other work. Its lab had a [bug](lab-peers.md) that overstates p99 and resume times.

| Workload | Figures |
|---|---|
| `first-run.toml` | Kill: first forward 0.29 s, 99% of channels 0.35 s. Freeze: 0.76 s and 1.16 s. No payment failed. Through the node 5.2 ms at p50 and 25.7 ms at p99. 246 MB. |
| `peak.toml` | Through the node 8.3 ms at p50 and 78 ms at p99, which misses both targets. 3.5 ms of CPU and 3,367 bytes stored an attempt. |

The baseline predates the first released stored format, and later versions do not open its data.

## Entries

| Entry | Decision |
|---|---|
| [channel-engine](channel-engine.md) | Our own channel state machine, on LDK's parts |
| [commitment-crypto](commitment-crypto.md) | The fewest curve operations for a commitment |
| [node-cost](node-cost.md) | Where an attempt's CPU time, wait and stored bytes go |
| [forwarding](forwarding.md) | Exactly once across shards; checkpoints inside the log |
| [hot-channels](hot-channels.md) | Signing less often under load |
| [backlogs](backlogs.md) | A line for signatures, longer turns for offers, and checkpoints that give way |
| [on-chain](on-chain.md) | Claims, penalties and fee bidding |
| [hostile-peers](hostile-peers.md) | What peers other than LDK, and a real bitcoind, could have cost |
| [reading-the-specifications](reading-the-specifications.md) | The code against the BOLTs, LDK and bitcoind's calls |
| [real-software](real-software.md) | Trials against a real bitcoind, Core Lightning and Electrum |
| [history](history.md) | The ledger and penalty data outside etcd |
| [log](log.md) | One fenced write in flight |
| [lease](lease.md) | Short, adaptive, and not fooled by stalls |
| [gate](gate.md) | Silence after a freeze |
| [takeover](takeover.md) | Where a takeover's time goes |
| [separate-machines](separate-machines.md) | Takeovers on real networks, and distance between hosts |
| [store-elections](store-elections.md) | etcd's elections, its leader's place, and slow disks |
| [forgetful-disks](forgetful-disks.md) | A store member that forgot |
| [total-loss](total-loss.md) | Recovery from the seed |
| [transport](transport.md) | Reconnecting thousands of peers at once |
| [floating-address](floating-address.md) | Peers that refuse a second connection; hosts that are cut off |
| [api](api.md) | Committed answers that cost payments nothing |
| [operating](operating.md) | Wrong answers of the command line, crowded ports, the package under systemd, and newer etcd |
| [fault-tests](fault-tests.md) | Fault tests that prove what they claim |
| [independent-check](independent-check.md) | Checking the promises from outside, and what that found |
| [ldk-hub](ldk-hub.md) | The design that we turned down, built for comparison |
| [benchmark-run](benchmark-run.md) | Fitting the benchmarks in one run, and every trial of the last one |
| [lab-peers](lab-peers.md), [lab-cost](lab-cost.md), [lab-faults](lab-faults.md), [lab-judging](lab-judging.md) | How the lab plays peers, strikes hosts and judges |
