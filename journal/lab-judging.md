# How the lab judges

All figures here are from a 32-core machine that was also building and running other clusters, at a
load of 45 to 130.

## The problem

The workload format defines 21 figures, several with exceptions (clocks, allowances, cheaters,
`safety_only`). A judge that computes them while the run goes on can be tested only by running a
cluster, and a wrong judge passes silently.

**Chosen:** the run only writes a `Record`, and each checker is a pure function of it, in its own
file, tested on made-up records. Then each safety check is shown to fail on a real cluster, against a
node with one deliberate fault. The cost is memory, about 200 bytes an attempt, so a workload may
have 50 million attempts at most. We did not build a streaming judge.

## Readings of the format that were ours to make

| Question | Choice | Why |
|---|---|---|
| A fault after which nothing ever forwards | `null`, which never passes | The time to the end of the run could be under the limit. |
| An invalid run in which a safety check found something | `failed` | A late harness cannot excuse a revoked broadcast. |
| "The harness started it late" | When the payer's thread takes it up, not when the driver sends it | The driver is always on time. The peers' queue is where the harness falls behind. |
| A free slot, for `failed_by_node` | Excused only if 483 other forwards overlapped it at one moment | Counting all that overlapped its life would excuse any long wait on a busy channel. |
| When the ledger may spend a settlement | 0.5 s after the payer hears of it | The payer hears before it is irrevocable, and the node would be blamed for refusing. |
| The direction of a sampled payment | Half pay, half are paid | One direction tests only the peer's wait, the other only the node's. |
| `updates_in_flight` | One for each payment, though it may have two | A lower bound cannot flatter the 16,000. |

`first_forward_s` can be flattered. Its clock includes the start of `picket handover`, and a payment
that is offered and settled before the command acts ends the measurement. The report therefore also
has `outage_s`, the longest time with no settlement at all.

## A 12-second stall that looked like the node's

Set-up took 14 to 17 s, whether for 60 channels or 4,000. After a takeover with a backlog, about 2,400
payments stood still for seconds, and `resume_p99_s` was 13.7 and 16.3 s.

| Guess | Result |
|---|---|
| The node refuses channels until its first block | True, but worth under a second. |
| Link delays, or peers that cannot be dialled | 9 to 18 s with or without either. |
| A lost wake-up in the node's flush, or an edge-triggered read | Nothing found by reading. |

A trace showed the last `channel_update` of a batch arriving exactly 12 s late, which is the peer's
ping interval. `ss` showed empty queues on both sides, with all 1,415 bytes of the batch read. LDK
0.2.9's `PeerManager` handles nine messages of a read and keeps the rest until `process_events`; the
swarm collected those only with the next read. After the fix, 4,000 channels open in 5.6 s. Every tail
latency measured before it, the baseline's too, includes this stall.

## Getting 16,000 updates in flight

The run is invalid if the peers start 1% of payments late, and they cost more CPU than the node does.

| Workload | In flight | Late | 99% of channels | Verdict |
|---|---|---|---|---|
| 30,000 in 2 s, healthy store | 26,793 | 32% | 7.0 s | invalid |
| 17,000 in 4 s, syncs +400 ms, Zipf 0.8 | 18,891 | 2.7% | 13.7 s (with the stall) | invalid; hot channels ran out of slots |
| 17,000 in 4 s, syncs +700 ms, even | 18,912 | 10.7% | 14.6 s | invalid |
| 17,000 in 3 s, syncs +500 ms, 80% on 200 channels, 90% dust | 18,557 | under 1% | 4.2 s | passed |

The third row shows a real limit: samples queue behind a backlog of 20,000 payments that go one or two
to a commitment. That run took about 130 CPU seconds of the lab's and 70 of the node's. The last row needs a
third of the signatures, because commitments cover many payments. Between the last two rows the peers
also began to take commands ahead of sockets, and the store's elections changed, so the gain is not the
workload's alone. Slow disks make the count independent of the node's speed. They also mean that the
active is nearly always waiting, or parked, when it freezes, so a separate case ends the slow disks
0.6 s earlier and freezes it amid sending. The stress tests count their own updates in flight and allow
late starts; the shipped workload must be valid, and runs alone.

The first version of "a write lands after the takeover" cut the host off half a second before the
freeze. A standby took over in between, and the freeze hit the successor. The test now holds the
standbys back until the freeze.

## The peers' priority

A burst keeps every peer thread busy, and on one machine those compete with etcd and the lease. One
run with 44,000 attempts at a load of 130 had five takeovers where one was due. Real peers have their
own machines, so their threads now run at niceness 5. Times through the node are taken at the
sockets, by the kernel on the way in, so this does not shorten them. We did not measure the two
settings side by side on a quiet machine.

## What the deliberate faults taught

- A write without the head compare was expected to show as `uncommitted_messages`. It did not: the late
  write forked the log, the cluster stopped, and 50 accepted payments stayed unresolved. The run fails,
  by `accepted_lost`.
- We expected that a successor one batch behind would not sign two states at one height, because the peer's
  `channel_reestablish` stops the channel first. A conflict needs a signature that reached the peer's
  socket but not its state machine, so that test uses peers with a long round trip that come and go.
- Old disks under all three members never reach the instances' own check: the store's supervisors
  refuse first. The test overrides them, as an operator might, to reach it.

## Cold takeover

With all three instances killed, 10,861 updates in flight and at least one channel at 483 HTLCs each
way, a new process won its epoch 0.63 s after it was allowed to start. That includes loading 4,000
channels. The first forward came after 1.2 s, and 99% of channels after 4.3 s.

## Runs that did not pass

These ran three at a time at a load of 100 to 155, and were not repeated on a quiet machine.

| Run | Late | What else failed |
|---|---|---|
| `forgetful-disks.toml` | 1.8% | Nothing. |
| `partitions.toml` | 3.0% | 99% of channels took 10.6 s after the quorum returned, behind 15 s of waiting payments. |
| `store-stalls.toml` | 1.3% | With a majority syncing 300 ms slower and a burst, the first forward took 11.2 s and 99% took 15.2 s. |
| `freeze-16000.toml` at 5%, on two cores shared with that load | 27% | 1,078 payments were unresolved at the end. The lab got a fifth of a core, and the store's supervisors found etcd's leader silent and called an election about once a second for 45 s. |

No stale-state check found anything in them.

## Two counts that are wider than the promises

Promise 6 excludes dust on a force-closed channel, and promise 7 a commitment whose revocation never committed. The
workload format makes neither exception, so neither count was narrowed.

**Dust.** No workload closes an honest channel, so there such a payment is a fault. Only a client of the independent
check does, and each case in the report says when its channel closed.

**A revocation that died with the active.** The peer took a state for revoked as soon as it had released the secret.
To see the case often, we killed the active of `small.toml` at 120 payments a second, and had 20 peers cheat 0.1 s later
with their newest revoked state. In three runs 8, 11 and 10 went unpunished. No node could have punished them.

| Option | Why not |
|---|---|
| Excuse a cheat whose revocation is not in the log | It would also excuse a node that drops revocations |
| Call the run invalid | A sensible workload could then never pass |
| Have the cheater wait for the commit | It could no longer cheat during an outage |
| **Count `states_back` from the last revocation in the log** | Chosen. Every cheat is then one that the promise covers, and every one counts |

The same three runs then passed. The lab reads ahead in the log for this, without moving its audit on, and needs no
quorum. A workload no longer broadcasts a state whose revocation is on its way and commits afterwards.

## One contract for when service is due

The lab excused more than the workload format does, in three ways. A later fault replaced an
unfinished measurement's clock, so in `host-gone.toml` an outage of 79 s that spanned a second fault
would have been reported as 23 s. A restarted member was excused until it *served*, so a store that
never recovered stopped the clock for ever. And a gap ended whenever the majority did. Now all of it
follows from the faults alone (`testbed/src/vouching.rs`), and `docs/promises.md` has the rule.

| Question | Choice | Why |
|---|---|---|
| "Long enough for the other two to make a pact" | 50 s | That is when the store makes one. The format's 60 s is when it must have. |
| When the second exception ends | When the member is recovered | The format gives no end, and a pact ends then. |
| Time with a majority but no way to the peers | Delays a clock's start, but is not taken out later | The format takes out only time without a majority. |
| A second with no settlement and nothing waiting | Served | At low rates, and in the drain, most seconds would be misses. |
| What a sampled payment "took before any fault" | A rehearsal before the load, 400 a second | A file's first fault may come at once. An idle node is quicker than a loaded one, so this excuses less. Rehearsing all 300 at once would excuse the queue that they make. |
| A class that scaling shrinks | Keeps four peers | At a tenth, `odd-peers.toml` had two whales. When one cheated, the other's sample had to pair with a phone that took 10 s to notice the silence: 9.7 to 11.6 s, all charged to the node. |
| A sample with no rehearsal | Excused nothing | A doubt must not flatter. |
