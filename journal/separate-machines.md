# Distance between hosts, and long runs

## The problem

Most figures come from one machine, where hosts are no distance apart and share their cores with the
peers. We wanted twenty takeovers of each kind on separate machines beside the baseline, the rate with
the peers elsewhere, and ten million attempts.

**None of those was taken on separate machines for 0.2.0, because no machines could be had.** The only
such figures are still those of `220f719` in `docs/performance.md`, which miss the targets, and their
outage has not been broken into its parts. Everything below ran on one machine.

## A stand-in for distance

Three hosts and the lab each had a network namespace, and the lab used `--attach`. The kernel had no
`netem`, so packets between hosts went through TUN devices and a relay that held each for half the
round trip. The peers' and the chain's packets took no extra time. All four shared ten cores and one
disk, beside other work. The build was `31947f0`, and the load was `peak.toml`'s: 4,000 channels and
400 payments a second. Ten cores are too few for its target, so compare the figures with each other.

### etcd's leader on or off the active's host

The supervisors move etcd's lead to the active's host. To hold it elsewhere we stopped them with
`SIGSTOP`, on both sides of the comparison, and moved it with `etcdctl`. Runs of 14 s alternated.
Milliseconds through the node, p50 / p99:

| Round trip | On | Off |
|---|---|---|
| None | 8.2 / 26, 8.9 / 33, 7.8 / 25 | 8.0 / 28, 8.0 / 28, 7.0 / 25 |
| 2 ms | 11.6 / 41, 11.9 / 36, 11.7 / 36 | 14.7 / 38, 16.3 / 44, 16.3 / 45 |
| 20 ms, one run | 45 / 126 | 89 / 699 |

With no distance, "off" was no slower, so runs on one machine cannot show what the placement buys. With
distance it saves about two round trips a forward. The lead stays with the active. We did not measure
takeovers with it held elsewhere.

### 20 ms between hosts

| Run | Through the node, p50 / p99 | Takeovers | Times parked |
|---|---|---|---|
| 40 s | 47 / **556** ms | 0 | 5 |
| 35 s, twice | 44 / 139 and 44 / 156 ms | 0 | 0 |
| 35 s, twice, with the data in memory | 42 / 123 and 42 / 126 ms | 0 | 0 |

No run had a false takeover or failed a payment. In the first, etcd's reads twice stalled, for up to
0.64 s, and the active parked for 0.1 to 0.4 s at a time. We suspected the shared disk, but the stalls
did not return on it, so the cause is unknown. The relay is another candidate.

For a host loss, the active's host dropped all its packets, had its processes killed, and came back
after 8 s. It held etcd's lead each time. Seven losses in one run, as median / worst:

| New epoch | First forward | 99% of channels | Payments failed | Other takeovers |
|---|---|---|---|---|
| 0.63 / 0.89 s | 1.18 / 1.45 s | 1.66 / 2.10 s | 0 | 0 |

The epoch comes hardly later than with no distance. The half second after it is probably the commits,
one after another, that a reestablish and a whole payment need, at 20 ms or more each.

## The baseline on separate machines

The baseline's lab can attach, but as tagged it cannot measure there. It samples no channels after a
fault that it did not cause, it leaves out payments offered during the outage (fixed in `2ca4ab4`), and
its peers hold back part of a large read (`b63c9dd`, `bcec974`). With those three put right in the lab,
and the node untouched, it measured a crash and two host losses of 80 channels in the namespaces. It
calls every takeover a host loss, and so gives a crash's peers the allowance for silence.

## A mix for ten million attempts

`capacity.toml` takes most of 32 cores, so `picket-lab bench soak` uses a cheaper mix: 95% dust, no
holds, and most payments on a few hub channels that change every 15 s. Batches then grow by themselves
when cores are short. One run of 32 s each, at 2,200 a second on ten cores:

| Hot channels; their share | Node's CPU an attempt | Lab's cores | Through the node, p50 / p99 |
|---|---|---|---|
| 200; 98% | 0.97 ms | 4.0 | 64 / 228 ms |
| 50; 90% | 0.94 ms | 3.8 | 34 / 152 ms |
| 20; 98% | 0.57 ms | 2.9 | 58 / 115 ms |

We chose 60 channels and 95% for twice that rate, which leaves each channel free slots through a crash.
A rehearsal of 396,000 attempts on 20 cores passed, and kept about 11 of them busy:

| | Early | Late |
|---|---|---|
| Completed a second | 4,158 | 4,243 |
| The node's peak memory; etcd's peak size | 152 MB; 137 MB | the same |
| Crash: first forward; 99% of channels | 0.39 s; 1.02 s | 0.34 s; 0.84 s |

Dust leaves no penalty data, and 45% of attempts fail and leave no ledger entry. The 18 bytes of history
an attempt are therefore not the figure for an unbatched forward. The active's CPU time is not
comparable with `capacity.toml`'s either.

**The lab's memory bounds a long run.** It keeps every payment, and LDK's monitors keep every revoked
commitment. It grew by about 2.2 KB an attempt in the rehearsal, so ten million need some 25 GB. At
`f26fb79`, with peers that lagged by seconds, it grew by about 7.5 KB, and by 4 KB when their monitors
dropped all updates. We left the peers stock.
