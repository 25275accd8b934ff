# Health from progress

## The problem

In 0.3.0 each part reported on itself, so a part that had stopped went on looking well.

| Fault | What 0.3.0 did |
|---|---|
| The reader of standard error stalls | The chain thread blocked in a warning. The active fell 82 blocks behind, forwarded on, showed itself healthy and left two cheats unpunished |
| The log's disk is full | Every instance panicked, because the logger reports a failed write with `eprintln!` |
| A wrong bitcoind password | `status` exited 0 and `/health/ready` gave 200 |
| A takeover with every chain source down | The successor forwarded nothing, and showed green |
| An uplink that flaps, or too little CPU | The lease was kept, and payments waited 36 to 52 s |
| The site's uplink returns after 30 s | Channels stayed dead for 30 s more |

All figures below are from one shared machine at a load average of 100 to 175 on 32 cores, one run
each. They show the size of an effect and no more.

## Logging

A bounded queue and one thread that writes. `tracing-appender` has the same shape, and was not tried:
the node also needs a flush with its own short deadline from a panic hook, and a count of failed writes.
An ending process waits 250 ms at most for its last lines, since a successor may be waiting for it.

That removes one cause of a hung thread. The rest of this entry is about all the others.

## Following the chain

The chain thread leaves a pulse after each turn, with the time until which its tip may be trusted. A
thread that does no I/O reads the pulse, and tells the shards when that time has passed. Trust is
thus a lease that progress renews. The tests stop a single thread with `ptrace`.

A bitcoind that has lost the network looks well for three hours. Only the other hosts know better, so
the active compares its tip with their sources' heights. It is judged against the height of 10 s
ago, so a standby that is always a little ahead means nothing.

A long turn may be honest work, such as a mass close, which a successor would begin again. So forwards
stop after 10 s, the handover waits 30 s, and repeated handovers are spaced ever wider. That spacing
is also the answer to faults that a standby cannot see, such as sources that all give a tip and no block:
the lease then goes round once.

| Carrying the grace to a successor | Verdict |
|---|---|
| A record in the log at each good poll | Ten writes a second when idle, and a replayed record has no age |
| A wall-clock deadline in the log | Forwarding would rest on two hosts' clocks agreeing |
| Standbys ask the active what is left, once a second | Chosen. It errs short, and a standby that has just started inherits nothing |

## When to yield

The rule is the same for every complaint: a standby must have been well *throughout* the time in which
the active was not. Comparing present states would pass the lease round whenever a shared outage ends.

**Flapping.** Three failed rounds in a row never happen when the uplink is up for 0.6 s of every 2 s.
Tests now overlap, two a second, and four failures among ten count if they are not all in a row.
Yielding on the first short outage would be faster, but a takeover costs peers more than one blip does.

| `flapping-uplink.toml` | First forward | 99% of channels |
|---|---|---|
| 0.3.0, at a tenth of the size | | 27 s |
| Yield at the fourth failure, at a tenth of the size | 3.8 s | 4.8 s |
| The same, at full size | 4.7 s | 29.9 s |
| Yield only just after a peer has answered, at full size | 2.0 s | 7.4 s |

The small run hid a wrong guess, that the moment does not matter. Our explanation of the 29.9 s: the
handover fell where the uplink was down, its resets were lost, and quiet peers behind a firewall kept
their dead connections. The two full-size runs also differed in the machine's load.

**CPU.** Lateness alone would hand over in every overload, to a standby that only looks better because
it is idle. So the workers must be late *and* get little CPU time, by each thread's own clock, and the
standby must prove with as many spinning threads that it gets five times more. A first floor of 0.4 of
a core for the standby kept a starved active in place on the busy machine; it is 0.1.

## After the uplink returns

| Option | Verdict |
|---|---|
| Hand over | It works (4.5 s), but spends a takeover on what is no host's fault, and needs a standby |
| Cap the backoff with `TCP_RTO_MAX_MS` | Not tried: it needs Linux 6.15, and the peer's backoff would remain |
| Reset what is deep in backoff, ping the rest, and redial at once | Chosen |

| `uplink.toml` | First forward | 99% of channels |
|---|---|---|
| 0.3.0, at a tenth of the size | | 39 s |
| Now, at a tenth of the size | 1.4 s | 4.5 s |
| Now, at full size, on etcd | 2.9 s | 13.7 s |
| Now, at full size, on the new store | 2.4 s | 17.1 s |

The ping was meant to save the quiet connections. After 30 s it saves few: 3,147 of 3,250 ended, probably
because our own keep-alive ping had put them into backoff. The lab judged both full-size runs invalid,
because it started payments late. They miss the 5 s target by far. The likely cause, not confirmed, is
every peer reconnecting while the payments of 30 s arrive at once, on a machine with no core to spare.
