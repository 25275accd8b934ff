# Where a takeover's time goes

## The problem

The targets for the first forward are 1.0 s after a host loss, 0.3 s after a crash and 0.2 s after a
handover. The first measurements met only the first. All figures here are with 4,000 channels and
400 payments a second **on a loaded machine** (load 45 to 140 on 32 cores), so compare them with each
other and not with the targets. `experiments/takeover/` has the patches that produced them.

## The parts, before any change

| Part | Host loss | Crash | Handover |
|---|---|---|---|
| The operator's command | | | about 75 ms |
| The kernel tears the process down | | 115 to 250 ms | |
| The lease and its margin | 555 ms | | |
| Parking, the release and the swap | 15 to 20 ms | about 10 ms | 20 to 150 ms |
| From the new epoch until workers run | 10 to 20 ms | the same | the same |
| From the new epoch to the first forward | 205 to 240 ms | 130 to 355 ms | 210 to 335 ms |

Refusing peers behave like a host loss, with 270 to 380 ms after the epoch. No payment was failed
by the node in any run. etcd's election is not in the table because it overlaps the lease: see
`lease.md`, which also compares a fixed lease with an adaptive one.

## The storm of handshakes

Peers were already dialled busiest first, but all within some 50 ms. Each of the ten or so steps of a
hub's handshake and first payment then queued behind 2,400 other handshakes, at both ends. We let each
process draw one way to pace its dials, so that the ways shared one run's noise. Medians from the new
epoch, with the number of takeovers in brackets:

| The first 192 peers at once, and the rest | Crash: first forward / 99% | Handover: first forward / 99% |
|---|---|---|
| At once too | 283 / 605 ms (5) | 391 / 820 ms (8) |
| After 60 ms, together | 145 / 498 ms (4) | 325 / 1,050 ms (2) |
| After 40 ms, 80 µs apart | 125 / 409 ms (2) | 299 / 1,121 ms (1) |
| **After 70 ms, 80 µs apart** | **93 / 440 ms (7)** | **163 / 751 ms (7)** |

We chose the last. We had expected to pay for it in the 99% figure, and did not. The two middle rows
have too few takeovers to rank. The spread is capped at 250 ms, so that it adds no more than that for
15,000 peers.

## Two waits in a handover

- **The standby waited for the old holder's mark.** A process that is exiting neither answers nor
  refuses, so the swap came 40 to 107 ms late in four of six handovers. A holder that has released its
  lease knows of no later write, and nobody waits for it now. Last renewal to swap: 0 to 13 ms.
- **`picket handover` began with a full status**, which waits for every worker, a commit and six
  connections: 26 to 126 ms. It now asks only for the epoch. From the command to the new epoch, the
  median went from about 95 ms to 65 ms, and that was under more load.

A named host at first got its turn only if the other standby had heard that it was ready. The test of
that failed once: the named host had started after the other's last question. It now always gets its
turn, which costs a second if it dies just then.

## What is left

**The teardown is the largest part of a crash.** The parent may release only after reaping, because
until its socket is closed the kernel can still deliver a dead process's bytes. One thread closes all
3,260 sockets, and each reset crosses the lab's bridge and packet filter on that thread. Killing a
100 MB process took 13 ms with no sockets and 44 ms with 3,260 on plain loopback, so most of the lab's
figure seems to be its virtual network. Releasing at the first sign of death would win over 100 ms and
give up the promise of silence, so we did not build it.

A kernel profile of three crashes put that thread's time at about 90 ms for the sockets and 40 ms for the
memory, which goes first. Of the sockets' time, half is the peers' kernel receiving each reset, and a
quarter is waking their threads: work that a real peer does on its own machine. We then thought through
three ways to keep the promise and still release early, and built none:

| Idea | Why not |
|---|---|
| The parent sees all threads exiting, and releases once `/proc/net/tcp` shows no unacknowledged byte | That takes a round trip to the farthest busy peer. It would win in the lab, where the kernel acknowledges at once, and lose to the teardown in use |
| A descriptor table for each worker, so that they close their sockets side by side | Parking could no longer reach a busy worker's sockets |
| A second process that shares the table and resets only what is unsettled | Frozen with the instance, it would keep the sockets alive past the kernel timer |

With these changes, on a machine at load 125 to 140, `crash.toml` and `handover.toml` still failed:
first forwards of 0.49 to 0.52 s and of 0.15 to 0.78 s. In the calmer comparison above, the median
crash came to about 0.27 s and the median handover to about 0.23 s. `host-loss.toml` passed before the
changes (0.77 to 0.82 s, and 0.88 to 0.93 s for 99%), and so did a shortened `refusing-peers.toml`
(0.84 to 0.96 s). [The figures of 0.3.0](figures-0.3.0.md#takeovers) include those from a quiet machine.

## Two faults that only long series found

- **A host loss took 1.6 s in most of 42 tries, twice the baseline.** Single runs had passed before
  etcd's lead was made to follow the active. The new etcd leader still held the lost host's last
  report, which said "the active is here", and began to pass the lead to it. Raft drops every write
  during a transfer, for one election timeout. We first suspected a lagging standby and then a failed
  early election; "raft proposal dropped" in a debug log settled it. A leader now probes its successor
  first.
- **An active cut off from everything but its own store member kept its lease** for the whole 21 s of
  a partition, in the independent check. It handed over only on hearing that a standby had reach, and
  it could hear nobody. It now also releases when no other instance answers. The price is that a last
  surviving instance with no reach restarts every few seconds.

## Many takeovers on a quiet machine

Series of 21 showed what runs of three had not. Host losses, with and without refusing peers, by the
time to the new epoch:

| Commit | Under 0.75 s | 1.35 to 2.55 s | Median first forward |
|---|---|---|---|
| `baseline` | 5 | 0 | 0.78 s |
| `0a7d383` | 6 | 36 | 1.6 s |
| `09db98c` | 30 | 12 | 0.7 s |

Between the last two, `874ad4e` stopped etcd's new leader from passing the lead to the lost host. The
remaining twelve came from a member that had just returned: see `store-elections.md`.
