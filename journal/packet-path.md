# The packet path

**The problem.** Tunnel and relay each took about 0.8 ms for an attempt at 400 a second, on one thread, and sealed and sent once for each packet.
They were full at about 97,000 packets a second. An attempt has 27 packets at 400 a second, 18 at 1,500 and 12 at 2,000, so 12,000 a second needs 144,000 or somewhat more.

## What changed

| Letter | Change |
|---|---|
| `b` | The packets of a turn share datagrams. Each keeps its message and its permit, so fencing is as it was. An end asks for this in its greeting or answer, and 0.8.0 does not |
| `t` | Above 10,000 packets a second into the tunnel, each direction has a thread, which rests 0.5 ms between turns. No lock is shared while a packet is read, sealed or sent |
| `w` | A bare ACK waits up to 1 ms for a datagram that goes anyway |
| `a` | A held ACK waits up to 20 ms for the answer in its own record |

## Measurements

A quiet virtual machine of 32 AMD EPYC cores ran `f2255dba` and the same without these changes, in turn, three times.
`experiments/packets/switches.patch` leaves out single changes. The machine's host disturbed the last four runs of the third round, which are left out: they had up to 85 ms through the node.

**When full,** by the transport's ignored test `time_the_packets_of_480_busy_connections`. Times are µs of CPU for a packet, into and out of the tunnel. Both kernels' TCP input is in them.

| | Thousands of packets a second | Tunnel | Relay |
|---|---|---|---|
| Before | 98, 92, 97 | 8.4 to 9.3 | 9.8 to 10.4 |
| Neither `b` nor `t` | 97, 95, 97 | 8.7 to 8.9 | 9.8 to 10.1 |
| Only `b` | 112, 120, 121 | 6.0 to 6.6 | 8.0 to 8.6 |
| Only `t` | 157, 159, 146 | 4.4 + 4.3 | 4.6 + 6.1 |
| **Both** | **160, 166, 171** | **2.3 + 4.4** | **3.6 + 5.7** |

**In `zones.toml` without faults,** by `experiments/packets/run.py`, on 16 cores beside another run. Figures are for an attempt, and times in ms.

| A second | | Datagrams | Tunnel | Relay | The whole active | Through the node, p50 |
|---|---|---|---|---|---|---|
| 400 | Before | 29.0 | 0.79, 0.80, 0.80 | 0.85, 0.85, 0.86 | 4.77, 4.93, 4.93 | 12.8, 12.9, 13.1 |
| | **Now** | **17.4** | **0.72, 0.73, 0.71** | **0.73, 0.74, 0.73** | **4.85, 5.06, 4.84** | **13.1, 13.6, 13.0** |
| | Without `a` | 17.6 | 0.72, 0.73 | 0.77, 0.76 | 4.86, 5.00 | 13.0, 13.7 |
| | Without `w`† | 19.6 | 0.76, 0.72 | 0.76, 0.73 | 4.86, 4.82 | 12.8, 12.7 |
| | Without `b`† | 26.9 | 0.76, 0.74 | 0.79, 0.77 | 4.76, 4.76 | 12.8, 12.7 |
| 1,500 | Before | 18.0 | 0.39, 0.39, 0.39 | 0.39, 0.39, 0.40 | 3.23, 3.26, 3.28 | 43, 49, 47 |
| | **Now** | **10.2** | **0.30, 0.30, 0.30** | **0.30, 0.30, 0.30** | **3.22, 3.26, 3.25** | **48, 51, 46** |
| | Without `t` | 10.9 | 0.35, 0.34 | 0.35, 0.34 | 3.25, 3.22 | 44, 56 |

† Beside a run at 400. The others at 400 were beside one at 1,500.

So the ceiling rose by 70%, and **the path did not become cheap at 400 a second:** it gained a tenth, which does not show in the active's total. The median through the node
may have risen by 0.2 ms, which three runs cannot tell from noise. If it has, `w` is the suspect, and gains little. `a` saves about 1% of the packets and no CPU that could be measured: we had guessed a fifth.

## What stands in the way

**At 400 a second it is the wake-ups.** Each end still wakes eight times for an attempt, and a packet costs 26 µs where it costs 7 in a batch. A profile on a loaded machine had no large part:
waking another core and being switched in took a quarter of the relay's time, the HMAC 6%, and the rest was spread over the kernel's stack, probably on cold caches. The floor, by the batch's price, is 0.18 ms for the tunnel and 0.25 for the relay.
Only waiting would come near it. One turn a millisecond would be 2.5 wake-ups for an attempt, and about 2 ms more for each round trip with a peer.

**When full it is the relay's raw send,** at 5.7 µs, which here includes the peer's kernel. The tunnel's busier thread would fill at about 230,000 packets a second. At 12 packets an attempt that is 14,000 and 19,000 payments a second, by arithmetic only.

## Not built

| Option | Why not |
|---|---|
| No relay on the active's own host | The raw send would move into the active, in place of a datagram's. The relay must still see each input and each ACK, for a successor's copies, and there would be a second way out to fence. By the profile it would save the host about a quarter of the path at 400 a second, and the active nothing |
| `sendmmsg` and `recvmmsg` | They save the entry into the kernel, and not the way through its stack, which is the cost |
| Segmentation offload for the datagrams | It needs datagrams of one size, and the packing threads are not the busier ones |
| More threads for a direction, by flow | The next step if the relay's send is the limit on real hosts |
