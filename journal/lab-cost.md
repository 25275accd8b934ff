# What the lab costs

## The problem

The peers share a machine with the node. On `capacity.toml` the lab took 15 of 32 cores, started over
1% of its payments late, and so made the run invalid. `perf` put 65% of the peers' time in
libsecp256k1, and no function of the lab's own among the largest.

Most of that is not signatures. LDK derives four keys for a commitment, at about 105 µs, and builds
each commitment that it signs twice. That is twelve derivations for an unbatched attempt, against
eight signatures made and eight verified. Its signer also derives its own public keys again for every
signature.

The peers must stay stock LDK and verify every signature, so none of this could be changed in LDK.

## Curve work

| Option | Result |
|---|---|
| No grinding for a low R | It was off already. |
| Compiler options for libsecp256k1: `-O2`, more inlining, its assembly, `-march=x86-64-v3` | No gain above the noise of a busy machine, in either version of the library. |
| A signer of our own | Not built. It reaches about 7%, as the derivations are outside the signer. |
| Have the linker wrap three of the library's functions. Remember recent results, and use the newer library for the generator | **Kept.** The peers' samples fell 15% in one pair of runs at 750 a second, in which the node's rose 6%. |
| On top of that, a 3 MB table of the generator's multiples. It also serves for multiples of the peer's own points | **Kept.** The lab went from 13.5 to 12.2 cores, in runs of different lengths with a node that also changed. |

Wrapping symbols is unusual, and ties the lab to one version's names. It is the only seam below LDK
that leaves the node's build alone: a patched `secp256k1-sys` would reach the product too. Only the
peers' threads take the shortcuts, because the lab times the plain library for the crypto floor.
Verification is not wrapped. A test compares all three functions with the plain ones.

## Threads

We guessed that a hot peer pinned its thread, and that more threads would let the kernel balance them.
The opposite held. With 128 threads, over 50 were runnable while 13 to 15% of the machine idled. We
think that the kernel stops looking for an idle core on a machine this full, but did not confirm it.

`capacity.toml` cut to 40 s, on a quiet machine of 32 cores, with only the first of the two kept
options. One run each:

| Threads | Started late | p50 / p99 ms |
|---|---|---|
| 32, before any change | 3.4% | 276 / 1,660 |
| 128 | 8.4% | 185 / 1,124 |
| 128, at niceness 0 | 6.0% | 154 / 951 |
| 64 | 2.6% | 114 / 558 |
| 32 | 0.4% | 99 / 490 |
| 20 | 0 | 69 / 293 |

Then cut to 28 s, with both options and a cheaper node. p99 in ms, for each run:

| Threads | Free | Each pinned to a core | `SCHED_BATCH` |
|---|---|---|---|
| 32 | 216, 177 | 585 | |
| 24 | 173 | | |
| **20** | **143, 159** | 208 | 148 |
| 16 | 166, 176 | 190 | |
| 12 | 299 | | |

So beside the hosts, the peers get five threads for eight cores, and all of up to ten. At 20 threads
the busiest had about 1.2 times the mean load, so we did not build work stealing.

A cheaper lab makes the node look dearer. Quicker answers leave fewer updates for each commitment, so
the same node went from 1.70 to 2.12 ms an attempt between the first and last rows of the first table.

## Smaller things

None of these was measured by itself.

- Every observation woke the thread that relays it. It now takes them a millisecond at a time.
- `ureq` started a thread for each call to the chain, to parse the address within a time limit.
- Every bridged packet was also shown to iptables, which the lab does not use.
- After a takeover, each step of a payment waited behind the handshakes of all peers on its thread.
  Handshakes now have a lane of their own, with an equal share of the time. A peer's lane depends only
  on its connection, so a sampled channel resumes no sooner than another.

## Result

`capacity.toml`, unchanged, on a quiet machine of 32 cores, three runs of each in turn. The node
changed too: it now signs 5.1 times an attempt instead of 7.7, which spares the peers as well. So the
gain is not the lab's alone.

| | `f26fb79` | `c0a48cb` |
|---|---|---|
| Verdict | invalid, all three | passed, all three |
| Started late | 2.4, 1.8, 2.3% | none |
| Completed a second | 4,849, 4,851, 4,824 | 5,000, 5,002, 5,000 |
| p99 ms | 1,045, 770, 858 | 165, 168, 171 |
| The lab's cores | 15.5, 15.9, 15.4 | 11.6, 11.7, 11.7 |

## Memory

In those runs the lab grew by 4.3 KB an attempt, down from 5.8, so ten million need about 43 GB.
Page faults put about three quarters of that on the peers' threads.
LDK's monitors keep every HTLC of every revoked commitment,
which is how a peer punishes the node, so they stay. The table of payments is sharded and the record
is allocated at the start, so that neither stalls the load when it grows.

## Set-up

Of 4.6 s for 4,000 channels on ten cores, 0.8 s starts the hosts, 1.6 s opens the channels and the
rest mostly waits for three blocks. Mining those early would save about a second a run. We did not,
because the format fixes the chain's pace. The audit takes under 0.1 s.

## Few peers with many channels

With `crash.toml`'s hub traffic on three peers of 300 channels each, two runs beside compilers were invalid: 6 and 7%
of payments started late. The peers' profile looked flat, and we concluded that the lab had nothing of its own to
remove. Timing each step of a thread showed otherwise.

| Found | Done |
|---|---|
| Peers were dealt to threads by number, so a hub shared its thread with a tenth of all the others | The busiest go first, each to the least loaded thread |
| After a takeover one read held hundreds of messages, and its thread started no payment for up to 140 ms of CPU time | Reads are handled 4 KiB at a time, with a look for payments after 5 ms |
| LDK walks all of a peer's channels whenever its output is collected, and so did the lab, twice | Payments in a row share one walk. The lab's own two are gone |
| Each funding was shown to LDK by itself, and each call may sign announcements for all channels | One call for a block's fundings |
| A peer opened one channel at a time, at two round trips each | One at a time for every 16 that it has, up to 32 |

`crash.toml` cut to 24 s and two kills, on ten cores of a busy machine. One run each, so only the large differences
mean anything. The earlier runs also had `perf` and the timing on. We did not measure the changes apart.

| Hubs | Before: late, 99% of channels, set-up | After |
|---|---|---|
| 3 × 300 channels, with 45% of the traffic | 0.3%, 1.7 s, 10 s | 0, 0.8 s, 9 s |
| 2 × 1,000, with 45% | **1.7%**, 2.3 s, 40 s | 0.03%, 0.9 s, 18 s |
| 4 × 1,000, and no other peer | | 0.6%, 1.8 s, 18 s |
| 2 × 1, and no other peer | | 0, 0.3 s, 2 s |
| 3 × 300 at 100 ms, and no other peer | 0.07%, 1.0 s, **69 s**, with all changes but the last | 0, 0.9 s, 9 s |

A peer is still one LDK node on one thread, and LDK lists all its channels for every payment. So the third row is
near the limit at 400 a second. Going further means several LDK nodes behind one key and one connection; that was
not built. Nor did we count a payment as started when it is queued for its payer. That would have ended the
invalid runs, by charging the lab's delay to the node. The node admits 128 unconfirmed channels a peer, which
bounds the set-up at about 60 channels a second for each.

## Two cores

`every_field.toml` passed about one run in three on two cores. `perf` on those cores, in a run that just passed:

| Who | Share of the two cores |
|---|---|
| The three etcd members | 33%, and 25% while no payment moves |
| The instances and supervisors | 23% |
| The peers | 12% |
| The lab's disks, store reader, chain and audit | 16% |
| Idle | 14%, nearly none of it while a backlog drains |

The driver was never late. A peer's step of 4 ms of CPU time took 50 to 90 ms, so its thread had under a tenth of a
core. Linux divides the cores among sessions first, and each of the hosts' six services has one. The whole lab had a
seventh share, and within that the peers ran at niceness 5 behind the disks' threads. The store uses what it is given:
with more time it commits smaller batches. So the backlog of the partition at 32 s waited for the peers.

| Option | Started late | 99% of channels after the partition |
|---|---|---|
| As it was, two runs | 0.8%, 0.04% | 9.7 s, 7.7 s |
| etcd with `GOMAXPROCS=1` | 0.4% | 8.9 s |
| Peers at niceness 0 | 0.6% | 7.7 s |
| The lab's session at three times the weight | 0 | 8.4 s |
| Both of those | 0 | 5.2 s |
| **Peers at niceness 0, and the hosts at 5**, three runs | 0 | 6.2 s, 5.0 s, 5.4 s |

The takeover itself comes 4.2 to 4.8 s after that fault, because the active must first find that it is cut off.
Our guess had been the peers' niceness alone, and that was not enough. Raising the lab's weight needs root and
would raise its user's shell too, so the hosts are lowered, each process and each session. This holds below seven
cores only. Larger machines are scheduled as before. We did not try a kernel that ignores sessions, as in most containers.

Six more runs in a row then passed, beside compilers on the other cores. None started a payment late, and the slowest
resume of each took 5.7 to 6.8 s. Those ran 0.2.0's node. Three runs with a later one passed too, at 4.9, 7.6 and 6.2 s,
and so did the 16 full-size tests, scaled. No run of that file has failed since the change.

Left as they are:

- The audit's 100 linearizable reads a second are part of etcd's idle cost. Fewer would catch less.
- An instance makes [handshake keys](node-cost.md#handshake-keys) when it starts. A former active does that while
  its successor recovers.

## A second look

At 2,000 a second the lab took twice the active's CPU. We profiled `busy.toml`'s peers at 500 a second for 20 s, with no faults, on a machine whose load was about 90.

| Of the lab's CPU time | Share |
|---|---|
| The peers | About half. Half of that is curve work, and a tenth is the kernel |
| Unnamed threads, above all those that hold packets back. Four fifths of it is the kernel, which delivers each packet in the thread that writes it | A quarter |
| The audit of the store; the capture | 0.07 cores; 0.01 in 0.8.0's lab, and 0.03 with [whole packets and ACKs](lab-streams.md) in a less optimised build |

So even peers that cost nothing would only halve it. That is why a run can now be [split into parts](lab-parts.md).

CPU time could not rank changes there: the same build took 1.5 and 2.9 ms an attempt in two runs. So we counted the peers' instructions with callgrind, over 116 attempts on eight
channels, set-up included. One run had all three changes and one had none, and each row is the cost of its own function.

| Change | Millions before | After | Of the whole |
|---|---|---|---|
| ECDH goes the way of any other multiple: in variable time, and remembered, since a payer derives its onion's secrets more than once | 283 | 144 | 5.8% |
| Sums of two points are remembered, and made with the newer library | 162 | 110 | 2.2% |
| Multiples of the node's points are made with the newer library | 366 | 359 | 0.3% |
| All of a peer | 2,382 | 2,190 | **8.1%** |

We did not see that gain in CPU time, where it is within the noise. What is left is flat: multiples of points 16%, of the generator 15%, verifying 14% and ECDH 7%. LDK also spends 2% on
printing transactions for a log that drops them, and has no switch for that.

We had guessed that verifying was the largest part, and thought of doing it with the node's own secrets as hints. At 14% that is not worth the peers' independence. Verifying is still not wrapped.

## How the cores are shared

- The peers' threads run at niceness 5, because real peers would not take the hosts' cores. Below seven cores
  the hosts run at niceness 5 instead, or they would starve the peers.
- Beside the hosts on a large machine, the peers have five threads for every eight cores. A busy peer gets a
  thread to itself, and never more: traffic that one core cannot sign for makes a run invalid.
- Peers that share a thread serve connected channels ahead of handshakes, as real peers do not wait for each
  other.
