# Resuming peers' sessions

**Every time here comes from a machine of 32 cores with a load average of 60 to 260**, where the lab
often calls its own runs invalid for starting payments late. Counts of connections can be trusted. Times
compare designs roughly, and are not results.

## The problem

With the peers of `internet.toml`, 0.3.0 added 1.4 s to the median channel and 58.6 s at p99. A fifth of
those peers cannot be dialled and redial once a minute, so any takeover that drops them has that tail,
however fast it is. A peer 450 ms away needs about 2 s to reconnect, which alone misses a target of 2 s.

A C prototype with no cipher and no channels had shown that `TCP_REPAIR` keeps over 99% of connections.
The risk was what it left out: a slip that `channel_reestablish` would heal becomes a force close, and a
send that the log does not know reuses a nonce.

## Each change by itself

`internet.toml` at 12% (390 peers, 36 channels sampled), with a freeze added and its faults 10 s apart.
All builds ran side by side, once each, at a load of 60. Cells are the added wait in seconds, median / worst,
and then the connections that ended. A second set at a load of 140 was slower, and showed the same gaps in the
counts and in the tails.

| Build | Host loss | Crash | Handover | Freeze |
|---|---|---|---|---|
| Resets with random numbers, as in 0.3.0 | 1.29 / 57; all | 0.77 / 30; all | 0.60 / 43; all | 1.03 / 28; all |
| Resets with real numbers | 1.09 / 57; all | 0.73 / 53; all | 0.56 / 34; all | 1.05 / 49; all |
| **Resumed** | 0.75 / 1.9; 3 | 0.40 / 2.0; 1 | 0.14 / 0.5; 0 | 1.84 / 42; 58 |
| The same, but the parent does not drop the address | 0.77 / 1.9; 3 | **0.69 / 11; 5** | 0.12 / 0.7; 0 | 1.26 / 26; 57 |
| The same, with no ICMP to undo the peers' backoff | **0.93** / 2.0; 2 | 0.34 / 0.6; 2 | 0.08 / 0.6; 0 | 1.26 / 49; 57 |
| The same, with no wind-down before a handover | 0.72 / 2.0; 3 | 0.28 / 1.9; 2 | 0.06 / 0.5; **24** | 1.29 / 49; 59 |

Real numbers matter only when a host goes silent, and cannot shorten an undialable peer's wait to redial.
After a host loss the median is bounded by the lease, and then by the peer's own retransmission timer.

Two runs of the whole file, with 3,250 peers and a lease of 500 ms, were invalid at loads of 100 and 177.
They kept all but 11 and 24 connections at the host loss, 80 and 14 at the crash, and 2 and 0 at the handover.
The median was 0.6 to 4.7 s and p99 2.6 to 9.0 s, so they do not show the target met. The address was
claimed 90 to 190 ms after the epoch, when the slowest worker had restored its sockets. How much of that
is the load is not known.

## The log: a rest, and the end of one

| Option | Verdict |
|---|---|
| Exact counts in each turn's own record | The record is appended before the turn signs, so sizes must be predicted. Not built |
| Counts in a second record, which output waits for | A second commit on every forward. Not built |
| **Output waits only for "no longer at rest"; counts follow when it has left** | Built. The first record rides in the turn's own commit, and nothing waits for the second |
| Logging ciphertext, to send it again | The prototype put it at double the log. Not built |

The chosen way gives up connections that were sent something within about two commits. They are 0.3 to
2% of 3,250 at 400 payments a second, and mostly busy, near and dialable. It also makes "committed and
never sent" known from the log, with no round trip to find it out.

It costs about 230 bytes an attempt (2,921 against 3,133 to 3,160, so 8%). CPU an attempt did not move
(5.71 ms against 5.62 to 5.68, at a tenth of full size). Letting busy near peers skip their rests would
halve the bytes, and was not tried.

## Waiting for the peer's answer

Nonces are safe without it if the log is the latest. Sending at once would save one round trip, about
0.13 s for the median channel. We wait, because the answer is the only check left when a store is old and
nobody knows: `an_old_log_that_is_wrongly_trusted_sends_nothing`. The router signs and commits meanwhile.

The probe is an empty segment 4 KiB behind our stream. The prototype's had one byte, which escapes
Linux's limit of two answers a second, but puts a second content at a place in the stream. Its D-SACK
proved unnecessary: acknowledgements only grow, so any segment that acknowledges exactly our end will do.

TCP timestamps use no host's clock. Each rest logs the upper 16 bits, and each successor adds 17 minutes.

## What the kernel acknowledges and nobody logs

This is the one loss that cannot be seen at once, and it decided each kind of takeover.

- **A handover** stops reading, lets output leave, drops the address, and logs what the kernel holds.
- **A crash.** We expected the address on the highest descriptor to be enough, since no reset then leaves.
  But the kernel frees the memory first, and goes on acknowledging meanwhile. Payments offered at the
  kill fell into that window: 34 of 810 sessions, 9 of them undialable, and p99 was 58.9 s. `waitpid` and
  pidfds report too late. The parent now waits on a priority-inheriting futex that names the instance as
  its owner, which the kernel releases before it frees anything, and then removes the address.
- **A freeze** has that window for the whole lease. Every peer that speaks in it is lost, and finding
  that out takes longer than a reset would. So the lab's sample, half of which speaks at the fault, is no
  better than without resuming, and its median is 0.2 to 0.8 s worse. Over all peers it is far better:
  about 60 connections of 390 ended, with 10 undialable ones, against all. It stays on, also because a successor
  cannot tell a freeze from a host loss. A parent that drops the address when a heartbeat stops would
  shorten the window, but at the 40 ms needed it would fire on any busy host. Not tried.

The prototype watched for data beyond the gap, and wrongly reset 2 to 6 peers a takeover. A wrong reset
costs an undialable peer 30 s, so we use only time: four round trips and 0.3 s if the peer can be dialled,
and 6 s if not.

### Telling a freeze from a host loss

A successor can tell after all. It probes through every store member while the lease runs out, and if all three answer, the old host is up.
Its kernel then acknowledged whatever peers sent, so a dialable peer with a gap is reset at its first answer, not after four round trips and 0.3 s. A wrong
guess costs one reconnection, and a reset risks no nonce. `internet.toml` with three freezes, one run each at a load of 22 to 39, and a lease of 200 ms:

| | First forward | Added wait, p50 | Connections ended |
|---|---|---|---|
| Waiting for a retransmission | 0.57, 0.67, 0.79 | 0.89, 0.93, 1.34 | 392, 309, 318 |
| Resetting at once | 0.56, 0.57, 0.57 | 0.52, 0.55, 0.58 | 465, 334, 351 |

An undialable peer that spoke during the freeze still waits for its own redial, so p99 is as bad as before.

### Undialable peers after a freeze

We had left them the whole 6 s to retransmit, thinking that a reset could only cost them more. The first series of 20 freezes with a floating address
showed the price: a peer whose input the frozen host had acknowledged never retransmits, and starts its wait to redial only once it is reset. After a stall,
such a session now ends after 300 ms and four round trips.

| 20 freezes, near peers; median / worst | 99% of channels | Added wait, p99 |
|---|---|---|
| Waiting 6 s (`b601c41`, idle machine) | 4.32 / 10.76 | 7.8 / 14.2 |
| Resetting (`7e67b45`, another machine, with other work) | 0.54 / 0.94 | 3.6 / 3.9 |
| 0.3.0, which resumes nothing | 1.09 / 1.18 | 3.7 / 3.8 |

That is one series each, not in turn. About 280 of 3,260 connections end at each freeze. It was not measured at real round trips.

### The slowest channel after a crash

It waited 49 to 59 s in three runs of three. We looked for input that the dying kernel had acknowledged, and found little: in a traced crash on a loaded machine, 28 of the 30
connections that ended were not at rest in the log. That is the design's price, and a peer among them that cannot be dialled returns when it likes.
Only logging ciphertext would keep them, and we did not build it. Eight later crashes had slowest channels of 1.3 to 4.8 s, with 6 to 30 connections ended.
Nothing was done to earn that: it depends on whether the sample meets such a peer.

## Faults found on the way

- A listener could not bind while another worker's restored socket was leaving repair mode, which clears
  `SO_REUSEADDR`. The successor exited. All listeners now open first.
- With takeovers 3 s apart, a session with a gap was passed on before its 6 s ran out, and stayed dead
  until the peer's own timeout. It now stops resting once it is overdue.
- A halt drops its turn's messages, which could have been logged as sent. Found by reading.
- The lab took a later connection between the same ports for an old instance's, once in 1,050 takeovers,
  and reported 51 superseded messages. Each socket now has a serial number.

## Takeovers in a row

`takeovers_in_a_row_under_load_close_no_channel`, six clusters side by side: 60 channels, 40 payments a
second, and a host loss, crash, handover or freeze every 3 s.

| | Takeovers | Connections at rest | Closed channels | Hang-ups for a broken rule | Other safety checks |
|---|---|---|---|---|---|
| First round | 1,050 | 42,503 of 45,232 | 0 | 0 | The lab's false report above |
| After those fixes | 1,048 | 39,120 of 45,022 | 0 | 0 | All 0 |

No payment was failed by the node. The slowest channel of each cluster waited 17 to 50 s in the second
round. We did not trace those waits: the machine was overloaded, and each spanned several takeovers.

`resumed_boundaries` stops 40 payments, one at each message boundary, across a takeover. Exactly the four
peers with an unsigned update are reset. With `always_at_rest` they are resumed, and a channel closes.

## Real software

LND 0.21.2, Core Lightning 26.06.6 and ldk-node 0.7.1, two of each, went through 100 random takeovers and
6,024 payments with no close, no lost payment and no hang-up (`make interop`). Outside freezes they kept
117, 131 and 139 of 146 connections. With that and the takeovers above, resuming is on by default.

## ARP

The address is on a device of its own, so a host with `arp_ignore = 1` never answered ARP for it. The
node then worked until the gateway's entry from the announcement aged out, and was deaf for 10 to 28 s at
a time while it showed healthy. Refusing to start would have left the operator to change a setting that
other software on the host may need. The active now answers from the socket that it announces on.
