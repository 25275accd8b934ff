# Clearing a backlog

## The problem

After 20 s or more without a quorum, the independent check twice saw 99% of new payments take 10.9 s.
We reproduced it with the check's peers and about 12,000 payments waiting, on ten cores shared by
the node (three of them), etcd and the peers. Other work kept the rest of the machine busy, and the
same build varied by a third within the hour. Trust the counts more than the times.

The wire showed a steady 3,200 commitments a second each way, from the first second to the last.
The node and the peers were both out of CPU, mostly in curve operations. A backlog should batch well,
but it cost 8.2 signatures a payment, where a payment alone costs about 5.4. Forwards and settlements
reached each channel one by one, and each was signed at once, with all the HTLCs pending there.

Letting new payments pass old ones cannot help. The payer offers them in order, and they are spread
over all channels. So the whole backlog has to cost less.

## Options

We first compared policies in a throwaway model of the protocol and its costs, which is not kept.
It cleared the backlog in 12.1 s as released.

| Policy | Model | Why not |
|---|---|---|
| Every signature waits 0.3 s / 1 s | 11.4 / 9.1 s | Slows a quiet node too |
| It waits ten times the peers' recent answer time | 9.1 s | Cannot tell a far peer from a busy one |
| It waits in proportion to the channels with work | 9.3 s | Waiting adds channels with work. With one setting, three workers at 400 a second stayed ten times slower |
| **A limit on unanswered signatures** | 9.0 to 10.0 s | Chosen: it never idles while peers answer |

Then we built the limit with variants, which are `experiments/signing-variants.patch`, on `9a6ab65`.
One run each. The times are until 99% of new payments arrive, and until 99% of sampled channels settle.

| Variant | Node's / peers' commitments | Times |
|---|---|---|
| No limit | 31,100 / 31,700 | 8.8 / 13.0 s |
| 320 in all, each counted for 0.3 s at most | 20,800 / 32,100 | 9.4 / 9.9 s |
| 128 in all, each counted for 1 s at most | 18,500 / 33,500 | 6.9 / 8.2 s |
| Later, on ten workers: **24 a worker** | 24,600 / 35,900 | 6.1 / 6.5 s |
| 12 a worker, and longer waits | 22,400 / 34,500 | 7.4 / 7.6 s |
| 24, and revocations of removals wait in line too | 26,700 / 34,100 | 6.2 / 7.4 s |

A strict limit would throttle an idle node whose peers are far away, or whose store is slow. So it
applies only above 6,000 pending HTLCs, and not while commits take 250 ms. Held payments count, so
a small node with 3,000 of them and distant peers would wait in line for no gain. We did not run that.

We had expected to cut the peers' commitments too, by keeping revocations back. They fell by 5 to
10%, and ours rose by about as much. They are now the larger cost, at both ends.

## Fair reading was unfair

With the limit, the median improved and the last 1% did not. All but one of the ten slowest payments
came from a few hubs, whose signatures were answered 4 s late. Each connection could read 16 KiB a
turn, which is eleven offers, and a hub had hundreds to send among a thousand other peers. An offer
is large and cheap, so offers no longer count against the turn, up to 256 KiB.

## Result

The same lab for both, in turn. The new build also has the cheaper commitment keys.

| Case | Release 0.1.0 | `917828b`'s changes |
|---|---|---|
| 12,000 waiting, node on three cores | 9.2 / 9.6 s, 11.4 / 11.8 s | 6.1 / 7.1 s, 8.1 / 8.4 s |
| Quorum lost for 26 s, node on four cores | 6.9 / 8.5 s | 6.8 / 6.7 s |
| A freeze with 18,500 in flight, evenly spread; 3 s of it is the takeover | 12.9 / 14.3 s | 12.1 / 12.6 s |
| Signatures a payment | 7.8 to 8.5 | 4.5 to 4.8 |

**The margin is not wide on ten shared cores, and the even spread still misses 10 s there.** Both sides
remain out of CPU throughout. `freeze-16000.toml`, which batched well already, clears in the same
6 s from the new epoch, and its first settlement comes about a second later. Two slow disks with a
burst took 7.7 s against 8.1 s.

## Rounds, behind 27,000

The next check saw 11.1 s behind 27,000 payments, with the node on four cores. `workloads/backlog.toml`
reproduces it, with the node kept to three of ten cores and the peers' threads to the other seven. Times
are from the quorum's return, and include a takeover of 0.4 to 2.2 s. Other work kept the machine's load
average between 30 and 150, and the same operations took up to 1.6 times as long from one run to the next.

The wire showed two faults.

- **The last peers connected after 12 s.** A worker with sockets to read made one dial a poll, and each step
  of a handshake queued behind all connected peers. See [the transport](transport.md#handshakes-behind-a-backlog).
- **The line held back only our signatures.** A peer's was checked as soon as it was read, and our revocation
  let it sign again. So acknowledgements and outcomes of early payments took the cores from later forwards.

So a peer's `commitment_signed` waits in the line too, as if it were still on its way, and a channel keeps one
at most. The line is ordered by stage. A turn serves 128 HTLCs' worth of it and then reads again, so sockets no
longer queue for seconds.

Times are until 99% of new payments are offered on, and until 99% of sampled channels settle.
`experiments/backlog_model.rs` models the exchange and both ends' CPU time, with no takeover.

| Policy | Model | Measured | Why not |
|---|---|---|---|
| As released in 0.2.0 | 13.2 / 14.8 s | 17.5 / 20.1, 11.6 / 14.5, 12.4 / 14.7 s | |
| Our signatures by stage, and revocations kept back until then | | 12.9 / 16.3, 12.2 / 14.8, 12.8 / 16.4 s | Checks still took most of the cores |
| Checks wait too, in order of arrival | 7.7 / 10.7 s | | Forwards wait behind outcomes |
| Strictly by stage (`experiments/strict-stages.patch`, on `f601b73`) | 6.3 / 11.9 s | 11.5 / 18.4, 7.7 / 11.5 s | Each new payment gets commitments of its own, under all the old HTLCs |
| Each stage leads by 1 s; 384 unanswered | 5.9 / 9.8 s | 9.8 / 13.1 s | |
| **Each stage leads by 2 s; 768 unanswered** | | 7.7 / 11.0, 9.1 / 13.4, 8.1 / 12.9, 7.8 / 11.6, 9.5 / 13.6 s | Chosen, and [changed since](#on-separate-machines) |

The last four of those runs also have cheaper curve arithmetic, and the third and fourth alternated with the
release's last two. A random search of the model found nothing better than 6.0 / 9.5 s. Its extras, leaving
forwards out of an accepting signature and putting small batches last, gained under 0.6 s each, and were not built.

Pure rounds would hold every settlement until the end, so every sixteenth job is taken from the back. The first
new payment then settled after 2.6 to 4.1 s. The model lacks that rule.

**The gain is in the order, hardly in the cost.** We had hoped to sign far fewer HTLCs. But when all payments are
pending together, LDK's peers sign about six times for each, and we about four, whatever the order. The node checked
and made about 310,000 HTLC signatures for 33,700 payments, against 320,000. So the time until 99% of channels have
*settled* fell only by a tenth or so, and remains over 10 s on these cores.

| Other cases, one run for each figure | Release 0.2.0 | Rounds |
|---|---|---|
| `freeze-even.toml` on ten shared cores, 3.2 s of it the takeover | 12.3 / 14.1, 11.2 / 12.3 s | 9.0 / 11.5, 9.1 / 12.4 s |
| Two 300 ms disks, a burst of 8,000 and a lost host: 99% of channels, from the new epoch | 8.1 s | 8.4 s |
| 3,000 a second on ten cores: completed a second; memory | 1,379 (invalid); 214 MB | 1,928; 193 MB |
| 2,800 a second on twenty: through p99 | 166 ms | 161 ms |
| 3,900 a second on twenty, which overloads them: through p99 | 1,666, 683 ms | 2,029, 345 ms |
| The same: completed a second; our signatures an attempt | 3,388, 3,607; 3.2, 4.3 | 3,643, 3,578; 5.2, 6.6 |

The first case is bound by the peers' cores, and the second by commits that follow one another, so neither gained.
In overload the node now signs more often than it did, which costs its peers more.

### One measure of a slow store

The limit on unanswered signatures is lifted on a slow store. Workers timed commits to learn that, with a threshold
of 250 ms, and now ask the lease, whose threshold is 117 ms. It says so more often, but the limit now matters little.
With none at all, the backlog took 7.9 / 11.6 s and `freeze-even.toml` 9.2 / 11.8 s, against 9.8 / 13.1 and
8.9 / 11.5 s with 384. We kept it because the latter needed a third fewer of our signatures with it.

### A bound that was lost

`b73b121` also dropped the deadline after which a channel signed with no room, since a silent peer takes up room
for only a second. A review caught that: the wait then grew with the number of slow channels, at 768 a second.
The figures above were taken without a deadline, but for the runs with 384 unanswered and the first at 768.

## On separate machines

The check of `99638bd` saw 99% of new payments take 9 s from the store's return, behind 17,000, and almost
none end for 6 s. We timed each worker's jobs and each commit, on three hosts of four cores 2 ms apart with the
peers on eight, while replaying its two faults. All times here are from the new epoch until 99% of new payments
are offered on, one run for each figure.

**The active's CPU bounds it.** The instance gets 2.4 of its four cores, and etcd and the network's tunnel most of
the rest. The peers' machine is 40% idle, and the log carries 3 to 20 MB a second without congesting for long.
Checking signatures and peeling onions are over half of the workers' time until the last offer, signing a
sixth, and handshakes and reading a fifth. The same job took up to twice as long on one host as on another, and half
as long again from one run to the next. **The 9 s did not recur,** so its cause is not established.

### A checkpoint that stops the node

One cause would fit. We held the log to 10 MB a second on one machine, about what those earlier hosts had carried,
with 19,400 payments waiting and the node on three cores. The backlog's own 30 MB set a checkpoint off, whose
images repeat every waiting onion. At their pace of 8 MB a second they kept the log congested, and the node read
nothing for over a second.

| | First new payment | 99% offered on |
|---|---|---|
| Before | 3.4, 3.5 s | 6.6, 7.0 s |
| **The checkpoint waits for the backlog, and takes a quarter of a log that is behind** | 1.5 s | 4.8 s |
| That, with the new order below but for passing forwards | 1.0 s | 5.0 s |

### A takeover in the middle of a backlog

The harder case on separate machines was a second loss, 2 to 4 s into a backlog. The successor inherits up to
20,000 payments, and every commitment on their channels costs a signature for each.

- **New payments hid behind outcomes.** A returning peer first signs what it had pending, and keeps its new offers
  until we revoke. That check had the lowest stage. Now a connection's first signature counts as an offer.
- **A forward cost up to two checks.** We checked the peer's waiting signature first, the peer signed again, and
  its revocation forced that check too. Now a forward passes a signature that has no offers, and the revocation
  waits behind it. We first let it wait for its turn. A review noted that a secret then stayed unlogged for
  seconds, which the [check](../docs/internals/check.md#a-secret-that-came-too-late) does not excuse, so it waits 0.4 s at most.
- **Outcomes came due too soon.** After 4 s they competed with the last forwards. They now wait 6 s, and forwards 1.5 s.

| Build | Not yet offered on at the second loss | Its successor | After the second loss | 16,400 waiting, with one loss |
|---|---|---|---|---|
| `ec892b4` | 3,700; 9,900 | Host 1 | 3.8, 3.7 s | 2.7, 2.4 s |
| Checkpoints give way | 1,900 | Host 3 | 6.2 s | 2.9 s |
| First signatures count as offers | 6,400; 3,300 | Hosts 2, 3 | 5.1, 6.4 s | 2.9, 2.9 s |
| Forwards pass too | 1,000; 20,400 | Host 3 | 3.4, 6.3 s | 2.7, 3.3 s |
| **As chosen** | 19,600 | Host 3 | 5.7 s | 4.8 s |

Hosts 2 and 3 were the slower, and in the last run all were slow. **No two rows had the same state and speed, so the
table proves little.** The epoch came 6.2 to 8.9 s after the second loss, so only the run of 3.4 s kept the promise.
On one machine, with the node on two cores:

| Variant, after the second loss | 99% offered on |
|---|---|
| Stages as before | 4.4, 4.6, 4.7 s |
| First signatures count as offers | 3.3, 3.8, 3.8, 4.0, 4.6 s |
| The same, later, with 12,000 not yet offered on | 6.2 s |
| There, forwards pass too; and wait 2 s instead of 1 | 5.6; 5.0 s |

The price is the first new settlement, which came after 1.8 to 3.0 s instead of 0.9 to 1.4 s.

| Turned down | Result |
|---|---|
| Other leads, also by a channel's size or its turns so far | A search of the model, with measured costs, gained a tenth at most |
| An express lane that follows payments step by step (`experiments/express-steps.patch`, on `c5404b5`) | First new payment after 2.2 s, against 1.8 s by taking jobs from the back |
| Only signing while a whole batch waits (the same patch) | On the narrow log, the median fell from 3.4 to 2.8 s, and 99% rose from 4.3 to 4.8 and 4.9 s |
| The newest payments first | Not built. On most channels nothing tells a payment's age, and it is signed together with the older ones |

**What is left** is the curve work of about four commitments on each channel. Workers are also uneven: in the last
second or two, the others spend cores on outcomes while one still has forwards. One line for all workers is untried.

### Other cases

`ec892b4` and `b905f2e` in turn, on twelve cores of a machine whose load average was 25 to 55. Seconds until
99% of sampled channels settle, unless the row says otherwise.

| Case | Before | After |
|---|---|---|
| 19,400 waiting, node on two cores: first new payment | 2.4, 3.2 | 2.3, 1.5 |
| The same: 99% offered on | 8.2, 8.8 | 8.8, 6.5 |
| The same: 99% settled | 13.7, 15.8 | 16.6, 14.2 |
| `backlog.toml`, node on three cores | 11.9, 12.3 | 12.4, 12.8 |
| `freeze-even.toml` | 7.0, 10.0 | 7.3, 6.9 |
| `store-stalls.toml` at 70% | 4.6 | **8.3, 7.8** |
| Its two slow disks and burst alone | 7.4, 8.7 | 6.6, 6.5 |
| `peak.toml`: through p50 / p99, ms | 7.2 / 32 | 6.8 / 32 |
| `capacity.toml` at 40%: the same | 97 / 583 | 40 / 258 |

So a single backlog on a wide log is no faster than it was. `store-stalls.toml` starts a burst 4 s after its
sample, which either ends before that or is caught behind it. That would give both figures with either build, as
the shortened runs suggest, but **we have not ruled out a loss there.**

### Stages in plain overload

With no outage, 3,400 payments a second on two cores completed 813 to 1,190 a second for 7 s, because offers kept
going ahead of outcomes. In order of arrival there was no dip, and the mean rose from 2,189 to 2,615. So stages count only for
10 s after a takeover or a slow commit. The model gives any other backlog a sixth more time until it is offered on.

## Wrong turns in measuring

- `--node-cores` took the machine's first cores even when the lab was confined to others. Our first
  run therefore shared them with compilers, and took 22 s.
- Compilers at the lowest priority still took most of each core from the peers, and made 9 s into 27.
- A failed build left the previous binary in place. The two runs of strict stages are that one binary, 7 minutes
  apart, which is how we learnt the size of the noise.
