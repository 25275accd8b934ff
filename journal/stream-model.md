# A model of streams

**The problem.** A successor that carries on any session, and not only one at rest, can put two contents at one place in
a stream, which reuses a nonce. It can also lose or repeat input, which closes a channel. A prototype had kept 300
connections through 112 takeovers, but had met an old store only once, and never with a second takeover behind it.

`lab/sim/tests/stream_model` checks every interleaving for one connection. It has two designs: logged output, and held
ACKs with output that must be at rest. Each starts offered, not yet offered, or at format level 3.

| Takeovers in a row | States, in 29 worlds | One core |
|---|---|---|
| 2, in `make test` | 0.6 million | 4 s |
| 4, in `make simulate` | 4.8 million | 23 s |

Worlds with an old store or a frozen predecessor have one takeover less, not counting that of the restore.

## What keeps it small

| Choice | Why nothing is lost |
|---|---|
| Whatever may leave does so at once | Not yet sent is the same as lost, and delayed the same as late |
| The network is the set of all that was ever sent | That is loss, duplication, delay and a relay's replay together |
| The peer hears our highest ACK at once | It is the worst case: the peer then repeats the least |
| Progress is a property of each state: a run with no more faults and no old packets must finish | A search for cycles would need fairness, and would find every endless loss |

It leaves out handshakes, closing, windows' sizes, clocks, and what messages mean.

## What it changed

The first design said that logged bytes may be resent at once, and that new ones wait for an ACK that echoes the
successor's timestamp and does not pass the logged end. That was too weak in five ways. Each is now a flaw that the model
must catch, among 28.

| Wrong guess | How it fails on an old store | The rule |
|---|---|---|
| What is logged may be resent | A successor logs output while it waits. The next one sends it at once | The log keeps where output ended at the first takeover that the peer has not borne out |
| A session that is offered again starts afresh | The same, with a withdrawal in between | That place stays, until there is evidence |
| An ACK short of the end will do | A hole hides the lost history's later bytes | The ACK is exactly that place |
| An exact ACK will do | The first lost byte was dropped, and the second arrived | It has no SACK block |
| Timestamps follow from the log | Two successors of one log use the same, so an answer to the first passes for an answer to the second | They have a random part |

Evidence must commit before the bytes that it frees leave. Otherwise the next successor sees an ACK beyond the logged
place, cannot tell that from an old store, and ends the connection. A session that is not offered needs no such record.

A replayed segment is never evidence. With timestamps it echoes the wrong one anyway. Without them only the relay's word
tells it apart, and the rule then rests on no other segment being under way for as long as a restore takes.

## When ACKs begin and cease to be held

| Moment | The rule | Otherwise |
|---|---|---|
| A session is offered | Hold first. Then log input up to the highest ACK that has left, with what the kernel has and nobody has read | The successor waits for bytes that never come again |
| It is withdrawn | Let go only once that has committed, and no later record offers it. While holding, go on logging positions | The same; or the peer's window stays shut |
| A rest of level 3 is inherited | Offer it as held only after reading up to where a fresh segment says that the peer has sent | A gap that was always there now counts as impossible |
| Input has no effect yet | Log it as it is | A message larger than the peer's window never ends |

## May a hot successor skip the wait?

No. It would save one round trip before the first new byte.

| Who skips | Restored disks | A standby restored with its memory |
|---|---|---|
| Any standby that followed its predecessor | **Reuses nonces:** the second successor is hot | **Reuses nonces** |
| Only if that predecessor had evidence | Safe | **Reuses nonces** |
| Nobody | Safe | Safe |

A standby that is restored with its memory is in the very state of an honest one, so no rule of its own can tell. We also
thought of asking the other hosts, as for [doubt](../docs/internals/log-and-lease.md#doubt), and did not model it: two
restored machines are a quorum, and the third may have been away for the whole lost history.

## What no rule covers

The tests assert that these break, so that the list stays true. All three hold for sessions at rest too.

- **An old store that gives no notice, if none of the lost history's output reached the peer.** Nobody is left who knows
  of those bytes, so their places are used again. Only someone who recorded the dropped packets sees both contents.
- **An active that is restored with its memory, together with the store.** There is no takeover, and so no wait.
- **A peer without timestamps,** if one of its ACKs is under way for the whole restore.

## In the simulation

`picket-sim streams` has the real log, gate, router and channels. A stand-in for the transport logs each turn's places,
output and notes in the turn's record, with whole messages for places. The peers send again whatever the log lacks, and
a place that gets two messages fails the run, as does any hang-up by the node. Some seeds have second channels, blinded
paths, partial checkpoints, lying clocks, or a level that rises under load.

In 300 seeds, successors carried on 1,338 connections: about three in four with output that the peer might lack, 102
with input that had no effect yet, and 10 with a preimage ahead. It found no fault in the router. With
`forget_revealed`, the 25th seed fails. It has no TCP, so held ACKs and evidence are left to the model and to the
transport's tests.
