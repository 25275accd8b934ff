# A pause of 1.3 s stopped forwarding for 20 s

Open, and **not reproduced.** With streams, the same file had stalls of up to 11 s, from [a flood of probes](../probing-peers.md) that is now gone.
0.8.0 also probes all peers at once, and repeats what is unanswered, so that is the likeliest cause here too. It was seen once, in `many-wallets.toml` on 0.8.0, which added 26 s at p50 and 44 s at p99.
We had none of that run's logs.

We tried 19 pauses without streams, on 32 cores that other work kept at a load of 70 to 135. Every kernel counter of the
lab's network and of each host was read once a second, in all runs but one.

| Size | Pauses | Longest with no settlement, s | Added wait, p50, s |
|---|---|---|---|
| A tenth | 12, of 0.6 to 2.4 s | 0.8 to 2.5 | 0.8 to 2.8 |
| Three tenths | 1 | 1.5 | 2.6 |
| Full, in two runs | 2 | 1.6, 1.6 | 2.1, 4.4 |
| Full, held to 8 of those cores | 4 | 0.5 to 2.4 | 7.7, 18, and twice no end |

| Guess | What the counts say |
|---|---|
| A kernel's queue or socket buffer overflows | No drop at a TUN device, a raw socket or a UDP socket around the three pauses whose counters we went through |
| A neighbour table fills | Peers are behind a router and a TUN device, so they take no entries. This is from reading |
| The woken host keeps the address, or the 20 s that a move may take run out | Packets passed again 1.0 to 1.1 s after each takeover at full size, through the woken host's relay |
| Trials wait their 20 s unheard | Only about 260 of 12,900 did. They are probably the phones that had left in silence |
| The machine is too small for the lab | The only runs with such waits were starved, and the lab called them late itself. Forwarding slowed there, and never stopped |

**A lead.** In the starved run, the path went dark and returned four times within 90 ms, just as the address moved.
Each return sends all unconfirmed packets again and starts every trial's probes afresh, which is more work for the relay
whose lateness made it dark. It ended by itself there.

**Next.** Run it on an idle machine with `PICKET_LOG=info,picket_transport=debug`, and count `a path to peers has
changed` and `giving up on a resumed session`.

## More connections ended in `zones.toml` than on 0.7.0

Not traced either. One run of each was invalid for starting 11% and 21% of its payments late. 0.8.0 ended 19 and 35
connections of 3,250, and 0.7.0, built with less optimisation, 38 and 150.

Of 0.8.0's 54, the log showed 48 as not at rest, and trials ended 6. Streams remove that larger part. The keepalives of
[ci 11](ci-11.md) cannot directly explain the 55 to 127 that were seen, since only 16 connections have them.
