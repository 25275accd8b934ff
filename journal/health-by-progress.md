# A path that passes handshakes and no HTLC

## The problem

Hosts tested their reach with TCP handshakes. A path that drops packets of over 1,400 bytes passes those, and pings, and no HTLC.
With two LND peers, 0.6.0 forwarded nothing for 60 s, kept the lease and answered 200 at `/health/ready`. After `picket handover` a payment passed in 0.5 s.

It was built twice. [The second version](#the-second-version) is the one in use.

## What shows it

Only the last option of each table was built. The verdicts on the others are reasoning.

| Sign | Verdict |
|---|---|
| HTLCs that do not settle, or late pongs | A slow peer and a busy worker look the same |
| Unacknowledged bytes, as [first planned](zones.md) | A slow reader leaves those too. And in the reported case the lost packet is the payer's, so we have none |
| Large pings all the time | Each takes a session out of rest, and enough of them for a quick verdict would be rude |
| **Timeouts in a row, or a gap in the input. Large pings only once some connection shows either** | The kernels alone produce these signs |

A gap is memory charged to the socket (`SO_MEMINFO`) while nothing can be read (`FIONREAD`): the small end of an HTLC has come, and its start has not.
The pings matter because one stalled payer beside an idle payee is just what one peer's broken path looks like. Peers weigh by capacity, as for reach, so small channels buy no vote.

## Whose fault it is

| Option | Verdict |
|---|---|
| Hand over, and leave the rest to the back-off | A fault at the site's uplink would send the lease round for as long as it lasted |
| Padded greetings between the hosts | That is another path than the one to the peers |
| A SYN with data | It tests one direction, and firewalls may drop it |
| **Each host calls the peers under a throwaway key, and exchanges a large ping** | Both directions, with ordinary messages. Peers see it, so it runs only while most are stalled |

The standbys go first and the active last. When a shared fault ends, the old connections stay in TCP's backoff, and a standby's fresh call would beat them.
The active's own fresh call, made later, then passes too. That order costs up to 2 s.

## Results of the first version

With two LND peers, on 32 cores at a load average of about 40 to 180.

| Large packets are dropped | 0.6.0 | Now |
|---|---|---|
| At the active's host | No payment in 60 s, and healthy | One handover, and a payment after 7.5 and 7.7 s in two runs |
| At all hosts, for 35 s | Not run | No handover. The active is unhealthy, and says why |

Nothing was run at full size. There some connection may always be stalled, so the 16 largest peers may get a large ping every 10 s for good.

## What it did not end

We had hoped that one rule would also end three older bugs. It ends none.

- [fence 3](bugs/fence-3.md). With no peer to dial there is no trial, and a cut at the active looks just like a cut at the site. A cut from under half of the peers
  still looks like a few peers that shut out whichever host is active.
- [votes 1](bugs/votes-1.md). A trial of the path says nothing about whether a stuck thread would follow the lease.
- [votes 4](bugs/votes-4.md). A thin link still makes progress, so it need not stall most connections for 2.4 s. This was not run.

Also left: a standby with such a path looks well until it takes over, and after a shared fault each connection waits out its own backoff.

## Why it was taken out

The work is commits `0991a2c` and `fa4bd36`, and "now" above means those. A tester found two faults.

- [A standby's trial sends peers data](bugs/path-trial-without-epoch.md) through a gate that is always open. Promise 2 allows an instance without an epoch only
  bare connections, and the lab's capture could not tell such a trial from a superseded instance's output. Weakening either was not worth a quicker handover.
- [Two small peers can raise the alarm](bugs/small-peers-raise-stall-alarm.md), because the largest peer's weight is capped.

The signs of a stall held up, and can be used again. What is needed is a way to compare paths that sends peers nothing from a standby, such as one
handover on trial, or a probe that the active sends through another host's [tunnel](zones.md).

## The second version

**A stall has two kinds.** The first version took timeouts alone for a sign, so a peer that had left looked like a narrow path. Now a connection is *narrow* only
with proof that something small got through: a gap in our input, or timeouts while the peer has acknowledged later bytes (`tcpi_sacked`). Otherwise it is *dark*.
The hosts can be compared on dark peers by the bare connections that they make anyway. Only narrow ones need something new. The verdicts on what was not built are reasoning.

| How to find a better path | Verdict |
|---|---|
| A standby sends peers large ICMP echoes | More than a bare connection, and many peers drop them |
| The active probes through another host's relay | There are no relays on one segment, and answers to a routed address come to one host only |
| **Hand over on trial,** or behind relays avoid that entry for a time | It needs no new packet. A fault that all hosts share costs handovers: in virtual time two at once, and then in minutes 1, 3 and 7 |

That cost made us reject it at first. But most channels pass no HTLC then anyway.

**Small peers.** A set of stalled peers counts for the lesser of its capped weight and its true capacity, and one peer counts for nothing. So a sound peer with most of the capacity does
hide a fault on all the others. We chose that, since the alarm now causes a handover and not just a test.

**Fewer pings.** Only a narrow connection, or a dark one of a large peer, sets them off. One peer with a narrow path can still keep them going.

| Fault | Before | Until a payment settles, one run each at a load average of about 140 |
|---|---|---|
| Large packets are lost at the active, two LND peers | None in 60 s | 5.8 s |
| The same with the lab's peers | None in 60 s | 5.2 s |
| At the host of a routed address that takes 1 s to move | None in 60 s | 8.6 s, and no handover |
| At one of three hosts' own addresses | Not run | 5.0 s, and no handover |
| The active loses two of six peers | None in 60 s | 6.1 s |
| It loses two of three, and none can be dialled | None in 60 s | 4.6 s |

After a move the peers are prompted to send again, and our own kernel is not. Its backoff is the likely reason for the 8.6 s, and a slower move can miss the 10 s by it.

One rule did not end the three older bugs this time either. Stalls end most of [fence 3](bugs/fence-3.md). [Votes 1](bugs/votes-1.md) needed dated proof of finished work, and
[votes 4](bugs/votes-4.md) a timed transfer between the hosts. Each file says what is left.

Nothing was run at full size. A peer that does not use selective acknowledgements shows our lost packets as dark. A peer whose entry is avoided loses its
connection, unless the address is routed. `picket entry move` refuses an avoided host until its time is up.
