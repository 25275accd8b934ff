# The lab's peers

## The problem

Our channel state machine is new and holds the money, so its judge must share none of it. The peers
also have to do what stock LDK will not: keep reading a connection that they have replaced, sit behind
a delay, and number 15,000 in one process with 20,000 open files. They must not add their own time to
the node's.

## Options

These were settled by reading LDK and by arithmetic. Only the chosen side was built.

| Question | Options | Choice |
|---|---|---|
| BOLT 8 and BOLT 1 | Picket's transport; a second one of our own; one `PeerManager` a peer; one a connection | One a connection. The first would judge the transport by itself. One a peer refuses a second connection and cannot read an old one. All output goes as custom messages, so a script can change any of it. |
| Commitment numbers, which are not on the wire | Ask LDK's signer; count on each connection from the peer's `channel_reestablish` | Count. The signer never sees a replaced connection. |
| "Two states at one height" | Rebuild both transactions; compare the signatures' bytes | Bytes. It errs towards a false alarm, and needs the node to sign deterministically. |
| Arrival times | When the thread reads; the kernel's timestamp | The kernel's. A hot peer's commitment keeps its thread busy for milliseconds, and the target is 5 ms. |
| Timers | `epoll_wait`; `ppoll` on the epoll descriptor | `ppoll`. A 2 ms round trip cannot be rounded to milliseconds. |
| Addresses | A listener a peer; an address a peer behind one wildcard listener a thread | Both. The first needs 26,000 files for `fleet.toml`, but only it works with one address. |
| Blocks | Every block to every peer; watched transactions at once, and one tip in 32 to idle peers | The second, above 256 peers. |
| Revoked states for cheats | Copy the monitor at each state; keep the commitment that the signer is shown | The commitment. A monitor grows with its history. |
| Who failed a payment | `payment_failed_permanently`; LDK's log line | The log line. The flag gives no code, and can be set for a failure that nobody could decode. The version is pinned and a test covers it. |

## What went wrong

- **The tail of a large read waited for the next read.** LDK 0.2.9's `PeerManager` handles nine
  messages in `read_event` and keeps the rest for `process_events`. We collected messages only after
  the first. It showed as a 14 s set-up in three of six runs of 60 channels (2.6 s otherwise): the
  last `channel_update` came with the answer to a ping. It also delayed busy channels, so figures
  taken before `b63c9dd`, the baseline's too, overstate p99 and resume times. Fifteen tests against the
  hub missed it, because later traffic pushed the tail through. A test now reads 1,000 messages at once.
- **Channels that never became ready.** Against the hub, four of 15 tests hung in set-up. The peers
  trusted their own funding, so the hub's `channel_update` could name a short id that they had not seen
  confirmed, and LDK dropped it. Peers now wait for a confirmation.
- **Late starts after a takeover.** A thread took commands once a round, and a round of reconnections
  lasts hundreds of milliseconds, so runs came out invalid. Commands now go ahead of each event.

## Cost

`capacity.toml` cut to 25 s, on 32 cores with a load average over 100 from other work, so that
commitments were more batched than on a quiet machine:

| | |
|---|---|
| Peers' CPU time | 216 s for 112,279 attempts and set-up: 1.9 ms an attempt |
| In libsecp256k1 | about 58% |
| Threads | 5 to 7 s each, so no hot thread |
| Set-up of 4,000 channels | 6.7 s |

No function of the lab's own is among the 25 largest. That run did not reach 5,000 a second: the lab
got 5.5 cores. At 1.9 ms the rate needs 10 cores, and more with less batching.

On a quiet machine it took 15 cores, and the run was invalid. [lab-cost](lab-cost.md) has what we did
about that.

LDK walks every payment that it remembers on each turn, and forgets one only after some timer ticks.
So a payer ticks every 32 settled payments instead of every minute, and the tick's own disconnects are
dropped.
