# Thresholds and rules too fine for the manual

The manual says what the node does. These are the exact rules behind some of its sentences, as they stood in 0.5.0.
The code is the authority, and each area's own entry says how its numbers were found.

## How the floating address moves

1. The active logs the addresses, ports and sequence numbers of each connection. The peer's handshake
   cannot complete before that has committed.
2. The address sits on a device, `picket0`. The instance drops it whenever it parks, its parent does so
   when it starts to die, and the kernel removes the device when it has ended.
3. A successor restores the connections that it can, adds the address, and announces it by ARP. It
   answers ARP requests itself, so `arp_ignore` may have any value.
4. It sends a bare TCP ACK on every other logged connection, with sequence numbers that a stateful
   firewall accepts. The peer answers, the successor's kernel knows no such connection, and resets it.
5. Announcements and ACKs are repeated six times over 80 s, in case one is lost.

## A host that is cut off

Each instance tests its *reach*. Twice a second it begins a TCP handshake with a chain source and with one of
16 peers, and tries all 16 if that one does not answer. It resets the handshake unfinished, so their programs
see and log nothing. `picket status` shows the result as `reach`.

| Situation | What happens |
|---|---|
| The active reaches no peer, or no chain source, for 3 s, and a standby does | It hands over to that standby |
| The active keeps losing them, and a standby does not | It hands over within about 4 s |
| No host does better | Leadership stays put |
| Peers answer again after 2 s or more | The active resets and redials the connections that are deep in TCP's backoff, pings the others, and drops those that do not answer in 2 s |
| The active reaches none, and no other instance answers it | It releases the lease, since it may be the one cut off. If it is the last instance, it takes over again |
| A standby does not | It lets the other standby go first in a takeover |

A chain source must also answer, and be up to date. A standby asks it in each round. The active goes
by its own polling, and allows a source that accepts connections 10 s more.

## When an unhealthy active hands over

Health is judged by progress: an instance is unhealthy when some part of it gets no work done. `picket status`,
the page and these endpoints give the reason once it has lasted 2 s.

| The active | New forwards | It hands over |
|---|---|---|
| has no chain source that answers and is up to date | wait after 10 s | [if a standby has one](../docs/operating/floating-address.md#a-host-that-is-cut-off) |
| has a source, and cannot get or use its blocks | wait 10 s after it is 3 blocks behind | 5 s later |
| stays 3 blocks short of a height that a standby's source had | wait after 10 s | 5 s later |
| has a chain thread that finishes nothing | wait after 10 s | 20 s later |
| has a store that is [nearly full](../docs/operating/runbooks.md#a-full-store) | fail | no |
| has a worker that finishes nothing | go on, on other workers | after 10 s |
| fails 4 of 10 tests of its reach, not all in a row | go on | at once, to a standby that failed none meanwhile |
| is starved of CPU: half of its workers are 150 ms late for 4 s, with under a quarter of a core each | go on | at once, to a standby whose threads get five times as much in a trial |

It hands over only to a standby that has passed every
[test of its reach](../docs/operating/floating-address.md#a-host-that-is-cut-off) for 5 s, and `picket history` gives the cause
as `unreachable`. A fault that only an active meets can follow the lease to each host. After two such
handovers in a row, the next active keeps the lease for a minute, and each after it for twice as long, up to
16 minutes.

A successor that reaches no chain source forwards for what was left of its predecessor's 10 s.

## Counting the balance

For that count, each worker waits until the
others have ended their turn, for 100 ms at most. The node makes five counts a second at most.

## Backlogs and overload

A commitment costs much the same for one update as for ten. So a loaded node signs less often, and each
signature covers more. That adds up to 100 ms to a forward on a very busy channel, and up to 150 ms on a busy
worker. [The journal](overload.md#the-constants) has the thresholds.

**Backlogs.** With over about 6,000 pending HTLCs, channels queue to verify and to sign. Handshakes, preimages and
revocations do not queue. A worker is *behind* once its queue is 250 ms long. It then does first what moves the most
payments on for its cost, and removes ended HTLCs last, so a failure can take seconds longer to reach its payer. While
it is behind or busy, the standbys verify the peers' signatures that wait, and it verifies any that they have not
answered for. For 10 s after a worker was behind, a slow commit or a takeover, a forward waits for room if its
channel has no slot, or is at its limit on dust or on the amount in flight. It waits for `node.reconnect_wait_s` at most, expiry permitting. At other
times it fails at once.

**Overload.** While it is behind, the node takes in up to 40,000 payments, an allowance that grows back by 500 a
second and that a takeover does not renew. So it refuses neither a backlog of that size nor a load below that rate. Past the allowance it logs a
warning, no forward waits for room, and a share of new payments gets `temporary_channel_failure`. That share
grows from none, with the queue 250 ms long, to nine in ten at 1 s.

## The store's keys and the head's fields

| Key | Value |
|---|---|
| `picket/head` | The head |
| `picket/log/<sequence>` | One batch of records, encrypted and chained to the batch before |
| `picket/epoch/<epoch>` | The last 256 takeovers, as JSON: host, cause, time and outage |
| `picket/halt/<holder>` | A halt, and whether an operator has cleared it |
| `picket/cluster` | The cluster's id and a fingerprint of its key. An instance with another cluster's store or a wrong seed says which, and exits |
| `picket/probe` | Nothing. Probes write it |

The head is one line:

```text
v1 epoch=3 holder=host-1/5be1f0c29a7d4e68 seq=9041 from=8200 lease=200 at=61250 hash=cBVMpgmTnsBNJv32rGTMZw
```

| Field | Meaning |
|---|---|
| `epoch` | The fencing token. Each takeover adds one |
| `holder` | The active's host, and an id that is new each time a process starts |
| `seq`, `hash` | The last batch, and the last link of the chain |
| `from` | The batch at which a cold start begins |
| `lease` | How many milliseconds the active may act after it first sent this head |
| `at` | When it first sent this head, in milliseconds since its takeover |
| `released`, `to` | Present once the lease is given up: why, and which host has the first turn |

## Appending to the log

- **Every write is fenced.** It is one compare-and-swap transaction that commits only if the head is, byte for
  byte, the one that its writer knows. A superseded instance cannot commit, whatever its clock says. Nor does
  it commit if the store holds a batch or an epoch after that head, so an old head overwrites nothing.
- **One write is in flight**, and records gather behind it. A batch holds 256 KiB to 1 MiB, by how quickly the
  store commits, or 1.44 MiB on a slow store. A record may span batches. If a takeover tears it, it is dropped
  whole. With 2 MiB waiting, the node stops reading from peers.
- **A write is never given up.** After 16 ms with no answer, every member gets an identical copy,
  and again every 16 ms. At most one copy commits, and the others report that it has. For a write
  over 8 KB a probe goes first, and a copy follows only if the write is missing.
- **Reads and watches are hints.** They are checked against the hash chain, and a gap is filled from
  any member. Only a write proves that a state is the latest.
- **Checkpoints are ordinary records.** Once one is committed, `from` moves to its beginning and
  each later write deletes some older batches.
- **Raft leadership follows the active**, which saves a round trip on each write.

## The lease and a takeover

Every write renews the lease, and an idle active writes every 30 ms, from a thread of real-time priority. Its
deadline is the time at which it first sent its last committed write, plus the length in that head. The length is
`lease.length_ms`, 200 by default. It grows to three commit times plus 60 ms, up to 5 s, so that a slow store still makes progress, and
[shrinks again](lease.md#one-measure-from-the-first-slow-commit) within seconds of a stall. After a
renewal that comes with under 90 ms left, it is at least 300 ms for an hour, and so it is always without that priority.
A successor begins with its predecessor's length.

The times on this page are for the default lease. Up to 500 ms, the renewals, resends, parking, margin
and probes are in proportion to it (`timings.rs`).

An active that is within 60 ms of its deadline *parks*: it shuts the gate and keeps its state. If a
later write commits in time, it goes on under the same epoch. After `lease.offline_after_ms` parked,
it reports why it is offline and drops its connections. It keeps them four times as long if another host
answers and none knows of a later epoch.

A standby takes over by swapping the head that it has applied for the next epoch's, when:

1. **The lease is over.** Its length, 1% for drift and 20 ms have passed since the head was sent.
   The standby bounds that moment by when it saw the head, and by the `at` of heads that it saw in
   the 1.5 s before.
2. **The store works and the active still does not renew.** The standby's own probes have committed
   one after another for 80 ms, with no gap counted for more than 32 ms. So a stall of any length
   parks the active and causes no takeover. One probe is enough if the active has also not answered on its
   own port for the lease's length.
3. **No host knows better.** The store contains this host's mark and those of all hosts that
   answer, and there is no halt.

A released lease skips the first two conditions. The parent releases the lease of a child that it has reaped,
and a handover parks and then releases. A host that was named, or one that reaches peers and chain where this
one does not, gets 1 s to go first. An active that is
[cut off](../docs/operating/floating-address.md#a-host-that-is-cut-off) hands over.

## The gate

Output is a `Held` value that names a position of the log. Only the gate gives it back, once that
position is committed, and each send needs a pass that checks the deadline. A freeze can still fall
between that check and the send, so while the gate is open a kernel timer is armed to kill the
process at its deadline. Sockets have `SO_LINGER` 0, so that death discards what was not yet sent.

Parking shuts the gate, waits for the senders that hold a pass, resets each socket that is
connecting or has unacknowledged bytes, and gives up the floating address. Only then does it move
the timer, which stays armed as a 3 s watchdog.

## Marks

Each host remembers the highest point of the log that it has seen, its high-water *mark*, in memory and four
times a second in `<data_dir>/node/mark`, or as seldom as every 5 s on a slow disk. If a committed probe shows
that the store lacks some host's mark, the store is behind or forked, and the standby stays offline and says
so. An active that learns of such a mark later, from a host that was out of reach, halts.

The mark file has a checksum. A damaged one is named in the log, kept as `mark.damaged` and rebuilt. A file
from before 0.4.0 has none. If the store lacks such a mark, it never stops a running active, and is dropped
once one is seen to write. With no active:

| The other hosts | Result |
|---|---|
| Both have marks that the store contains | The mark is dropped |
| One has a mark that the store also lacks | The store is refused |
| Otherwise | The node stays offline until one of those holds, or until `picket clear-halt` |

A [halt](../docs/operating/runbooks.md#a-halt) stops every host until `picket clear-halt`. It is recorded in the
store and in the mark file, and a host whose halt never reached the store puts it there when it can.

## A restarted member's phases

An old disk looks like any other, so every start is treated as one:

| Phase | What the member does |
|---|---|
| Asking | Answers other members' questions, and takes no part in Raft. It needs a *floor*: a term and a log position that cover all that it ever voted for or helped to commit. |
| Behind | Adopts that term, counts its vote in it as cast, and follows the leader. It does not campaign, and votes for no log below the floor. |
| Whole | Its disk has reached the floor. It is an ordinary voter, and another disk may now fail. |

With the other two up, a member has its floor after two round trips, with or without a leader.

| Source | Covers | How it works |
|---|---|---|
| Both other members | Any restart with all hosts up, also of all three at once | Each first drops its old connection with the member, and the acknowledgements that came on it. Every commit that the member helped with is on one of their disks. |
| The parent | A crash of the member's process, whatever happened to the disk | The member keeps its floor in its parent's memory, and updates it before each acknowledgement. |
| A pact | A power loss, when the third host has been missing for 50 s | Each of the two that are left promises the other, its *witness*, to ignore the third. All that it commits is then in the witness's log too, so once the witness has caught up, its answer is enough. The pact ends as soon as the third host is heard from. |
| A goodbye | A clean shutdown, such as a reboot or an upgrade, however recently the third host went | The same promise, made on `SIGTERM`. The member waits up to 5 s until its witness holds its log, and transfers leadership. |

None of this rests on a clock, and none of it is kept on a disk, which could bring an old copy back.

## A member's start on a slow disk

A member that cannot read its disk in 0.2 s opens only the last few megabytes of its log. With those it answers, votes and
helps to commit. It reads the rest in the background, for a fifth of the time, or at full speed if no other member has a usable state. Until then it
takes no client's write and is not whole. Only if no member has the state in memory does the node wait for a disk to be read.

## The store's leader and snapshots

- A follower starts an election after `store.failover_ms` of silence, or at once if the leader's
  connection closes. A pre-vote keeps a member that was cut off from deposing a working leader.
- An election may take four sync times longer than that, so it also ends on slow disks.
- A commit needs any two disks, and the leader's need not be one. So one slow disk slows no write.
  A leader whose sync has not ended after 2 s transfers leadership.
- Leadership follows the active instance, which saves a round trip on each write.

None of this bears on safety.

The node trims its own log, so the state stays small. A member saves a snapshot after each 64 MB of
writes, or the state's size if that is more, without holding up a commit. It keeps 32 MB of Raft log in
memory, and sends a snapshot to a member that lags by more.

The last eighth of `store.quota_mb` is a reserve for leases, takeovers and on-chain work. A write that does
not make the state larger always has room.

## Resuming a session

The peer gets no `channel_reestablish`, which would repair any mismatch,
so a session is resumed only if the log shows it quiescent, or *at rest*:

- all that was read has been handled and logged, and no frame is half read;
- all output has been written to the socket;
- nothing about the peer is only in memory: no unsigned update, no signature waiting in line, no
  revocation kept back, no opening, closing, reestablishing or gossip query.

Signed HTLCs in any stage, and a wait for the peer's revocation, are logged and do not prevent a rest.

| Record | When | Holds |
|---|---|---|
| `Saved` | At the first rest, and when a key changes | Keys, TCP's options, the peer's features and gossip filter |
| `Rested` | After a turn that leaves the session at rest. Nothing waits for it | Both sequence numbers and both nonces |
| `Stirred` | Before the first input, output or change to a channel after a rest | – |

`Stirred` goes ahead of the turn's own record, in the same commit. So whichever record is the last to
commit, a session at rest agrees with the channels. Without a floating address none of this is logged.

**No nonce is used twice.** A successor sends with the nonce after the last `Rested`. Logging that record
locks the session's encryptor, and only the gate gives it back, once `Stirred` has committed
(`sender.rs`). Pings and pongs wait for that too. Nothing is resumed after all three instances were down
together, or if the predecessor logged no sessions.

**The successor checks with the peer.** It restores each socket with `TCP_REPAIR`, claims the address,
and sends an ACK that the peer's kernel must answer.

| The answer | What follows |
|---|---|
| Acknowledges exactly the logged end of our stream | Output may leave. It was signed and committed meanwhile |
| Acknowledges more or less | A reset, with nothing sent |
| Shows that the peer sent during the outage | An ICMP message undoes the peer's backoff (RFC 6069), and it retransmits |
| None, or no retransmission: the old host's kernel acknowledged bytes that nobody logged | A reset after four round trips and 0.3 s, or at once if the old host was up all along. After 6 s if the peer cannot be dialled |

If a peer breaks a channel's rules on a resumed connection, the node hangs up. It closes the channel
only if that happens again after `channel_reestablish`.

**A handover** stops reading, lets the last output leave, drops the address, and logs the input that the
kernel still holds. **A crash** sends no resets, because the address goes before the sockets close.

## The node's own gossip

- A peer whose announcement is missing or two weeks old is asked for new gossip when it connects, and
  told to stop once the announcement has come. LDK announces itself only when asked, which can take it
  an hour, and goes on relaying gossip until it reconnects.
- A channel's peer is sent our `channel_update` directly. Any peer can ask for all the announced
  channels with `gossip_timestamp_filter`, `query_channel_range` or `query_short_channel_ids`.
- Answers go out in slices of 32 channels between payments, so the whole list takes seconds to
  minutes. After a takeover the list fills again at 256 channels a second for each worker.
- An update is logged before it is sent, so its timestamp only rises, whatever the hosts' clocks do.
  It is renewed weekly.
- A channel is announced as disabled while it is closing or stopped, or its peer is absent. Absence
  counts only from 20 minutes after the channel's last update, and a takeover disables nothing.
- Peers' `node_announcement`s are not relayed.

## Batching and watching claims

A commitment's stake is every HTLC that waits for it, on either side's commitment, less the cost of
claiming it. An HTLC that is worth less than its fee waits for lower fees. Outputs share a transaction only if they are within a factor of 2
in value, so small ones cannot hold down a large one's fee rate, and timeouts go four to a transaction at most.

Our commitment is bumped through its anchor, and both are sent as a package. If that is refused, the
child is sent alone, which Bitcoin Core 28 admits even when the peer has filled the commitment's limit
of descendants. Unused anchors, of 330 sat, are not swept.

Each source's mempool is asked at every poll who spends the outputs that we are claiming:

| It shows | The node |
|---|---|
| Another commitment of the channel, even a revoked one | Bumps that one instead. It does the same with one that a reorganisation took out of the chain |
| The peer's claim of an HTLC | Takes the preimage from it, and claims the rest of that batch without it |
| That a transaction of ours has gone | Sends it again. One with a deadline is signed afresh, because bitcoind announces the same bytes only once |

When coins or block space are short, claims that can pay the estimate go first, by deadline and then by the
rate that they can afford. An HTLC's claim may take the coin of the last in that order.

## Coins for claims

`picket wallet` shows the sum as `reserve_sat`. Opening a channel or withdrawing never takes the wallet below
it. When the wallet holds less, `picket status` and `picket_wallet_shortfall_sat` say how much is missing and
the node raises an alert. Below about half of it, [forwards are limited](../docs/internals/channels.md#htlcs-that-could-not-be-claimed).
There is also an alert for a claim that it cannot pay for, or that is past its deadline.

Each claim locks one or more confirmed coins (UTXOs) until it confirms. When fees are low the node keeps about
one coin for every 8 channels, up to 64, by a payment to itself. When more claims wait, change is split up to
100 ways until there is a coin for each, up to 2,048. Coins under 25,000 sat do not count. A bid that the
wallet cannot afford is lowered to what it can. A claim that finds no coin frees one, by bumping a less urgent
claim or an unconfirmed funding or withdrawal for its change. Penalties and sweeps need none.

## Syncing the graph

**Sync.** From 5 s after a takeover, the active syncs from three peers with a public channel, the largest first. Each
lists its channels, hourly for a graph of today's size, and is asked for those that are missing or outdated, 500 at a
time. New gossip then comes by `gossip_timestamp_filter`. A peer is replaced if it does not answer within 8 s, knows
under half of our graph, sends over 100 bad signatures, or keeps announcing channels that the chain refutes. Others' gossip about the network is dropped unverified.

LDK answers no query, and sends its graph only if a connection's first filter asks for it. If an LDK peer has much that
we lack and that filter is spent, the node reconnects to it once, provided that it can be dialled and has no HTLC.

## The lab's draws of a payment's ends

An end is drawn again if it has the other end's peer, if its peer is away by churn or has cheated,
or if the lab's ledger shows too little balance. After 20 such draws of one end the payment is
*skipped*. The ledger sets aside reserves, anchors, twice the commitment's fee, and payments under
way; a settlement becomes spendable half a second after its payer hears of it. The state of the
node never causes a redraw.

## What the lab's two audits count

**`uncommitted_messages`.** The lab rebuilds the node's channels at each such B. Every signature, revocation,
forward and settlement that arrived before T must follow from that state. A message that is never committed is
always caught; one that leaves early is caught if a read falls between it and its commit. A committed record
that repeats, skips or takes back a commitment also counts, because its writer did not know an earlier update.
So does an epoch's first batch that was written twice, as a late write would leave it; the lab looks every
second and at the audit. A successor that lacks an update and is halted by a peer before it writes is not
counted here: its pending payments count as `accepted_lost`.

It also counts a nonce that could be used twice in a resumed session: bytes captured beyond the point
from which the log at B would have a successor go on, and any place in a stream at which two instances
sent. A frame that a peer cannot decrypt counts as `invalid_signatures`.

**`superseded_messages`.** The lab captures each TCP packet that reaches the peers or the chain,
with the kernel's timestamp, and attributes it to an instance by its host and its connection's age.
A resumed connection counts from its new socket's first packet. TCP timestamps tell the sockets apart.

| Sender | What counts |
|---|---|
| An instance whose epoch is superseded | Any dial, and any segment with data that has not arrived before |
| An instance with no epoch | Data to a peer, and a broadcast to the chain |

The unit is a packet, so handshakes count. An epoch counts from when the lab first saw it, normally
a millisecond or two after its commit. Messages that left earlier and were still in a simulated
link are reported as on the wire.
