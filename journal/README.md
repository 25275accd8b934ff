# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong.
Figures here are those that a decision was made on, often from a busy machine. Current ones are in
[docs/performance.md](../docs/performance.md), and [release-timings](release-timings.md) has each release's runs.

[`bugs/`](bugs) has one file for each bug that was worked on or found since 0.5.0: who found it, its cause, its fix and its test. Rank 1 loses
data or money, or acts on stale state. Rank 2 stops the node, fails accepted payments or answers wrongly. Rank 3 breaks a smaller promise. "The script" is the
tester's own reproduction, which is not in this repository. "The brief" is the project's original statement of requirements.
[Weaker promises](bugs/weaker-promises.md) says where the manual falls short of it, and [leads](bugs/leads.md) has what was not followed up.
[Its index](bugs/README.md) lists those that are open.

## The baseline

The first commit on which `first-run.toml` passed is `3e76d9a`, tagged `baseline`. One run of each, on
32 cores shared with other work. Its lab had a [bug](lab-peers.md) that overstates p99 and resume times.

| Workload | Figures |
|---|---|
| `first-run.toml` | Kill: first forward 0.29 s, 99% of channels 0.35 s. Freeze: 0.76 s and 1.16 s. No payment failed. Through the node 5.2 ms at p50 and 25.7 ms at p99. 246 MB. |
| `peak.toml` | Through the node 8.3 ms at p50 and 78 ms at p99, which misses both targets. 3.5 ms of CPU and 3,367 bytes stored an attempt. |

The baseline predates the first released stored format, and later versions do not open its data.

## Entries

Releases up to 0.3.0 ran on etcd. † marks an entry whose design still stands, but whose figures or details are
from that time. Designs that are gone are [listed last](#replaced-designs).

### The store, the log and takeovers

| Entry | Decision |
|---|---|
| [store-recovery](store-recovery.md) | Our own Raft member, which withholds its vote; pacts, and their 50 s delay |
| [store-model](store-model.md) | Model-checking the store's rules, and what that found |
| [store-process](store-process.md) | The member's disk, threads, parent and connections |
| [store-cold-start](store-cold-start.md) | Where a slow disk's operations go, and voting from the end of the log |
| [store-migration](store-migration.md) | Moving from etcd by stopping all three hosts and reading their folders |
| [five-members](five-members.md) | Recovery with five members |
| [arbiters](arbiters.md) | An arbiter's file and certificate, what a write costs, and the runs of five |
| [changes-of-members](changes-of-members.md) | Adding, removing and replacing machines under load |
| [doubt-as-one-state](doubt-as-one-state.md) | One enum, one table and one verdict for a channel in doubt, and what stays outside |
| [planned-stop](planned-stop.md) | A receipt that lets all hosts stop with no channel in doubt |
| [format-level](format-level.md) | One level for the cluster, so that an upgrade keeps both standbys and can be undone |
| [old-levels](old-levels.md) | No instance runs below level 3, and one write brings stopped data there |
| [stored-types](stored-types.md) | Stored types apart from live ones, tagged fields and golden bytes |
| [log](log.md) † | One fenced write in flight |
| [lease](lease.md) † | Short, adaptive, and not fooled by stalls |
| [short-leases](short-leases.md) | What bounds the lease, and the default's length |
| [gate](gate.md) | Silence after a freeze |
| [marks-and-room](marks-and-room.md) | Checksummed marks, old heads, and the three tiers of a full store |
| [takeover](takeover.md) † | Where a takeover's time goes |
| [health](health.md) | Health judged by progress, logging that cannot block, and uplink outages |
| [one-judge](one-judge.md) | One verdict for each host; leaving a grey host in half a second |
| [health-by-progress](health-by-progress.md) | Handing over when connections stall: a first version that was taken out, and a second that moves on trial |
| [history](history.md) † | The ledger and penalty data outside the store |
| [age](age.md) | History that does not slow with age |
| [history-tables](history-tables.md), [history-books](history-books.md), [history-copies](history-copies.md) | Its indexes and archive; its books and closes; and its three copies |

### Channels and the chain

| Entry | Decision |
|---|---|
| [channel-engine](channel-engine.md) | Our own channel state machine, on LDK's parts |
| [ldk-hub](ldk-hub.md) † | The design that we turned down, built for comparison |
| [one-cover](one-cover.md) | The one sum of what claims can spend, and which change counts |
| [judging-splices](judging-splices.md) | One place judges a finished splice, whoever began it |
| [splices-on-chain](splices-on-chain.md) | The chain, the wallet, the books and recovery for a channel with several fundings, and what is left |
| [towers](towers.md) | A tower with constant space, which costs a forward nothing and holds a secret that can steal |
| [simple-close](simple-close.md) | Closes that either side can raise, with no record of their versions |
| [fundings](fundings.md) | A channel's fixed terms and its fundings, as separate types |
| [splicing](splicing.md) | The protocol of splicing, with every step logged, its command, and what real peers needed |
| [forwarding](forwarding.md) | Exactly once across shards; checkpoints inside the log |
| [channel-limits](channel-limits.md) | What a channel may lose to fees and dust, the state's size, and replayed onions |
| [on-chain](on-chain.md) | Claims, penalties and fee bidding. The next entry replaces its fixed reserve |
| [claims-under-attack](claims-under-attack.md) | Rival commitments, which claim gets a coin, and the fee reserve |
| [bids-that-were-heard](bids-that-were-heard.md) | A bid rises only for a block that could have had it |
| [defence-on-the-outlook](defence-on-the-outlook.md) | Two types of tip, and one pass of defence while a source is away |
| [standing-batches](standing-batches.md) | When a claim that is out takes in further outputs, and a property test of fees |
| [attack-audit](attack-audit.md) | An independent review, by a model, against the known attacks |
| [attack-audit-0.5.0](attack-audit-0.5.0.md) | A second review by a model: a reflected opening, loops, and padded commitments |
| [unclaimable-htlcs](unclaimable-htlcs.md) | Budgets for small HTLCs and a short wallet, and a full store or disk |
| [admission](admission.md) | One component decides whether a forward goes, waits or fails; a pool for small HTLCs, dust by direction, siblings and jamming |
| [whose-estimate-counts](whose-estimate-counts.md) | Combining the chain sources' fee rates |
| [agreeing-sources](agreeing-sources.md) | Most chain sources to credit, and one to defend |
| [source-faults](source-faults.md) | Trying each call of a chain source, and working around one that fails |
| [hostile-peers](hostile-peers.md) | What peers other than LDK, and a real bitcoind, could have cost |
| [reading-the-specifications](reading-the-specifications.md) | The code against the BOLTs, LDK and bitcoind's calls |
| [real-software](real-software.md) | First trials against a real bitcoind, Core Lightning and Electrum |
| [other-implementations](other-implementations.md) | LND, Core Lightning, Eclair and ldk-node as peers, and LND's etcd cluster as a rival |
| [moving-in](moving-in.md) | Importing a live LND node |
| [lnd-exporter](lnd-exporter.md), [import-proofs](import-proofs.md), [import-phases](import-phases.md) | Reading and marking LND; proving its channels; going live in steps |
| [sealed-seed](sealed-seed.md), [ceiling](ceiling.md) | Keys at rest, and the limit on mainnet |
| [blinded-paths](blinded-paths.md), [attribution](attribution.md), [accountable](accountable.md) | Blinded payments, hold times, and the signal against jamming |
| [zero-conf](zero-conf.md) | Channels before their funding confirms, within a bound |
| [new-features](new-features.md), [onion-messages](onion-messages.md), [relaying-gossip](relaying-gossip.md) | Feature bits by level, and what the node relays |
| [total-loss](total-loss.md) | Recovery from the seed |

### Peer connections

| Entry | Decision |
|---|---|
| [transport](transport.md) | Reconnecting thousands of peers at once |
| [floating-address](floating-address.md) | Peers that refuse a second connection; hosts that are cut off. Most connections are now resumed, not reset |
| [session-resumption](session-resumption.md) | Carrying TCP and BOLT 8 sessions through a takeover |
| [probing-peers](probing-peers.md) | Busy peers first and idle ones at a steady rate, so that 12,500 do not flood the tunnel |
| [hurrying-peers](hurrying-peers.md) | ICMP errors for idle peers ahead of their probes, a probe of one byte, and what bounds the waits after a takeover |
| [early-release](early-release.md) | Releasing a crashed lease before the kernel has closed the sockets |
| [logged-streams](logged-streams.md) | Keeping busy connections: held ACKs, logged output, and notes |
| [turns-by-time](turns-by-time.md) | Ending a peer's turn by the time that its messages take |
| [streams-with-real-peers](streams-with-real-peers.md) | Takeovers in mid-exchange with LND, Core Lightning and ldk-node, and what they found |
| [finds-on-0.9.0](finds-on-0.9.0.md) | Earlier testers' scripts on 0.9.0, why some no longer apply, and its new features as an operator |
| [finds-after-0.9.0](finds-after-0.9.0.md) | Which testers' scripts no longer apply, and what replaces each |
| [packet-path](packet-path.md) | Packets share datagrams, and each direction of the tunnel gets a thread under load |
| [ipv6](ipv6.md) | Peers over IPv6 get IPv4 stand-ins, so that one kind of socket is restored |
| [trial-of-the-address](trial-of-the-address.md) | An address works only while it serves peers |
| [floating-streams](floating-streams.md) | Holding ACKs at a floating address, with no relay |
| [stream-output](stream-output.md) | Logging output as plain text, updates by their tags, and gossip once |
| [stream-model](stream-model.md) | The rules for carrying on a session from any point, and what counts as evidence |
| [zones](zones.md) | Takeovers in a routed network, by relays and a tunnel |
| [zones-entry](zones-entry.md) | Where packets enter, and how permits are recalled |
| [asking-early](asking-early.md) | Moving the routed address before the epoch, and before a planned stop |
| [anycast](anycast.md) | The address at all hosts: which sends, and when the router has noticed a loss |
| [stuck-address](stuck-address.md) | Dialling from the host's own address, without harming a move that is only slow |
| [peer-addresses](peer-addresses.md) | Keeping the address that worked; names and a proxy |

### Speed

| Entry | Decision |
|---|---|
| [commitment-crypto](commitment-crypto.md) | The fewest curve operations for a commitment |
| [node-cost](node-cost.md) † | Where an attempt's CPU time, wait and stored bytes go |
| [cost-by-cause](cost-by-cause.md) | Why an attempt takes over 3 ms, cheaper errands, and what the log keeps twice |
| [hot-channels](hot-channels.md) † | Signing less often under load |
| [backlogs](backlogs.md) † | A queue for signatures, longer turns for offers, and checkpoints that give way. The next entry replaces its stages |
| [overload](overload.md) | A plain queue, waiting for a slot, larger batches, and shedding load |
| [lines-for-room](lines-for-room.md) | Loans for HTLCs of mixed sizes, the log in a storm of probes, and why overload collapses |
| [overload-cost](overload-cost.md) | Overload without a collapse: waiting for the standbys, a wide window, and back-pressure that gained nothing |
| [overload-window](overload-window.md) | Why channels are slow after a crash in overload, a slower window, and the tail of `capacity` |
| [backlog-order](backlog-order.md) | The floor of a backlog, its order, early preimages, and standbys that verify |
| [errands](errands.md) | Curve work on the standbys' cores |
| [overlapping-writes](overlapping-writes.md) | Several chained writes in flight |
| [many-channels](many-channels.md) | Takeovers, starts and memory at 250,000 channels |
| [speed-bounds](speed-bounds.md) | Each missed target for speed with its profile and bound, and a profile of the heap |
| [own-waits](own-waits.md) | The node's own part of a wait: BBR's pacing, and long holds |
| [separate-machines](separate-machines.md) † | Takeovers on real networks, and distance between hosts |
| [benchmark-run](benchmark-run.md) † | Fitting the benchmarks in one run, and every trial of it |
| [figures-before-0.9.0](figures-before-0.9.0.md) † | The cases that were last timed on 0.7.0 or on an early 0.9.0: age, overload, 250,000 channels and slow disks |
| [figures-0.3.0](figures-0.3.0.md) † | Every figure of 0.3.0, with the rate by cores, overload, the LDK hub and the soak |
| [benchmarks-0.4.0](benchmarks-0.4.0.md) | Every run behind the figures of 0.4.0, in turn with 0.3.0 |
| [benchmarks-0.5.0](benchmarks-0.5.0.md) | Every run behind the figures of 0.5.0 |

### Operating

| Entry | Decision |
|---|---|
| [module-layers](module-layers.md) | The program's modules without a circle of imports |
| [api](api.md) | Committed answers that cost payments nothing |
| [status-page](status-page.md) | Earnings, liquidity and failures on the page, behind a credential |
| [seeing-closes](seeing-closes.md) | Alerts for a cheat and a forced close, and why balances need a token |
| [treasury](treasury.md) | What an operator chooses of openings and withdrawals, and where labels are kept |
| [required-tools](required-tools.md) | An interceptor or an acceptor that has connected stays required |
| [spending-policy](spending-policy.md) | What a stolen admin token can take, and where that is checked |
| [closes](closes.md) | Where the reason for a close is kept, and how a close or a sweep is raised by hand |
| [deadlines-of-closed-channels](deadlines-of-closed-channels.md) | Why an HTLC keeps its deadline until a close has confirmed |
| [macaroons](macaroons.md), [rest](rest.md), [streams](streams.md) | LND's credentials, its REST paths and its subscriptions |
| [everyday-calls](everyday-calls.md) | What `lncli` needs each day, and closes to an address |
| [psbt-funding](psbt-funding.md) | Funding channels from an outside wallet |
| [calls-for-tools](calls-for-tools.md), [api-times](api-times.md) | Backups, blocks and keys by the API, and what reads cost |
| [events-over-a-takeover](events-over-a-takeover.md) | How a reader of HTLC events misses none, with no cursor |
| [api-names](api-names.md) | Further names in the API's certificate |
| [shared-settings](shared-settings.md) | Tokens, default fees and channel limits in the log |
| [own-payments](own-payments.md) | Invoices and payments that a takeover neither loses nor repeats |
| [hold-invoices](hold-invoices.md) | Held parts in the log, and what a close or a doubt does to them |
| [keysend](keysend.md) | Payments with no invoice, and still no hash paid twice |
| [network-graph](network-graph.md) | A compact graph and our own search in place of LDK's |
| [accounting](accounting.md) | Books that are checked against an independent count; failed forwards |
| [one-clock](one-clock.md) | One agreed clock, and a time that has surely passed |
| [daily-control](daily-control.md) | Quick policy updates, batched openings, bumps, and a tool that accepts channels |
| [operating](operating.md) † | Wrong answers of the command line, crowded ports, and the package under systemd |
| [containers](containers.md) | Mounted secrets, `bind`, and the manifests for Kubernetes |
| [manual-trial](manual-trial.md) | A model's trial of the manual as a newcomer |
| [last-known](last-known.md) | What a host with no quorum may say is pending, a takeover's cost to payments, and testing the rules |
| [tuning](tuning.md) | Thresholds and rules too fine for the manual |

### Testing

| Entry | Decision |
|---|---|
| [fuzzing](fuzzing.md) | Fuzzing the parsers |
| [ci-time](ci-time.md) | Where the time of CI goes, and which old release the tests run |
| [fault-tests](fault-tests.md) † | Fault tests that prove what they claim |
| [test-review-0.5.0](test-review-0.5.0.md) | A model's review of the changed tests, and `make test` on two cores |
| [independent-check](independent-check.md) †, [check-results-0.6.0](check-results-0.6.0.md) | Checking the promises from outside, and what that found |
| [lab-peers](lab-peers.md), [lab-cost](lab-cost.md) †, [lab-faults](lab-faults.md) †, [lab-judging](lab-judging.md) † | How the lab plays peers, strikes hosts and judges |
| [lab-streams](lab-streams.md) | Finding two contents at one place in a stream, and ACKs of uncommitted input |
| [dating-packets](dating-packets.md) | On separate machines, a packet is dated where it left |
| [lasting-faults](lasting-faults.md) | Simulating faults of the entry that never heal |
| [where-the-time-goes](where-the-time-goes.md) | A host's loss beside its limit, phase by phase, the hard cases now and on 0.8.0, and where the CPU goes |
| [wait-over-payments](wait-over-payments.md) | A control run says what each payment would have taken without the fault |
| [lab-parts](lab-parts.md) | Spreading one run's peers over several machines |
| [lab-round-trips](lab-round-trips.md) | Delays on packets, a stateful firewall, and 43,000 offline peers |

### Replaced designs

[store-recovery](store-recovery.md) replaced both. Their last commit is `8553eed`.

| Entry | Decision |
|---|---|
| [forgetful-disks](forgetful-disks.md) | A supervisor that kept an etcd member from voting; the holder's word |
| [store-elections](store-elections.md) | etcd's elections, its leader's place, and slow disks |
