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

## Three peers with 300 channels each

With `crash.toml`'s hub traffic on three such peers, two runs beside compilers were invalid: 6 and 7% of payments
started late, and in the first 99% of channels took 8.7 s. After the crash, the three peers' threads were the busiest
on the machine. Their profile is flat: curve work, and LDK's walks over all of a node's channels for each
payment. A peer is one LDK node on one thread, so we found nothing of the lab's own to remove.
