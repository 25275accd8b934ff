# The phases of an import

## The problem

[The first design](moving-in.md) put the imported channels into the router once they were proved, and had each part hold back until the move was live: no signature, no gossip, no `error`, no broadcast.
Reading the shard showed how many paths that is. Fee updates, retransmission, announcements, stalls, strays, deadlines, the operator's close and the chain's findings each send something, and the next feature would add one more.
One forgotten path signs while LND can still be started.

## What was chosen

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the channels wait | In a state of their own, which no shard owns | In the shards, behind a flag: see above |
| How they go live | The active hands over, and the takeover adopts them all in one record, before any shard runs | Giving them to running shards: a second way to fill the directory and the chain service, and a checkpoint under way could miss them. The handover also makes every peer reconnect, which Live needed anyway |
| What the trial sends | Nothing after `init`. One function drops all of a shard's messages | An agreeing `channel_reestablish`: the peer then takes the channel for usable, and offers HTLCs whose deadlines run while the move can be undone. Our numbers are proved against LND's, and a peer that disliked them would close |
| Who makes the proofs | The command, which has the seed. The active checks the fundings, the history, the hosts' keys and each receipt | The active: the file would have to reach whichever host that is, and hours of proofs would start again at a takeover |
| From where the chain is scanned | The fundings are watched first, and looked up afterwards, so no spend falls between | A tip named in the record, and a rescan from it |
| Which places are checked | Those of unannounced channels. Both ends have signed the others' | All: up to 4,000 blocks to fetch within the five minutes |
| When probation ends | The counters of paid HTLCs have both moved, so nothing is logged | A command to end it: the operator can close anyway |
| `commit --only`, for a few channels first | Not built | There is no way back after the first, and on probation a systematic fault costs only hang-ups |
| A takeover in doubt | Changes no phase | Going back to Proved: the model needs no such rule, since LND's database decides |
| A store that is lost during the trial | An empty one with the same seed can undo, since permits follow from the seed | `picket recover`, which closes every channel |
| Who draws the challenge | The command | The active, which would forget it at a takeover. No step is unsafe with an old receipt, as the model's commands may hold one for any time |

Staged channels stay out of `channels.json`. That list never drops an open channel, so after an undo `picket recover` would close LND's.

## The model

`lab/sim/tests/moving_model.rs` has two operators whose commands die at any step, an LND that updates whenever no fence stops it, two attempts, and a backup of the store that can be put back again and again.
It has 321,166 states, and takes two seconds. Each of eleven rules breaks a property when left out. Two came from its counterexamples:

- **An undo must be allowed under a final mark of another state.** The first version refused every undo once the mark was final. A store that was put back to the trial of an earlier attempt could then neither commit nor undo.
- **A mark is complete only if the digest behind the fences is its own.** The exporter's `finish` does not read the channels again, so that it cannot fail. With a store put back to Trial, a mark whose channels had changed could become final under the old digest,
  and Picket would have gone live on an old state. The model showed the path to such a mark, and comparing it with the exporter showed the harm.

The model has one database. An old copy of it is beyond it, and is left to the token, the trial and doubt.

## Time

`experiments/import-size.patch` moves 4,000 copies of one channel, with 100 revoked states each, into three hosts on one machine. They had 16 cores, a shared disk, and the simulated chain.
A stand-in gave out the export at once, so these are Picket's share alone, with no peer to reconnect. Run it with `cargo test --release -p picket-lab --test moving size:: -- --nocapture`.

| Step | Three runs, s |
|---|---|
| `prove`, with all 400,000 revoked states | 10.3, 10.2, 12.3 |
| `try` | 0.12, 0.11, 0.10 |
| `undo` | 0.06, 0.07, 0.08 |
| `commit`, until a successor is live | 0.47, 0.36, 0.36 |

## Wrong guesses, and other finds

- A payment counted as paid only if one of its attempts had the preimage. An imported one has no attempts, so its invoice would have been paid again. The status now decides.
- The books assumed that a cooperative close pays the wallet. With a promised script they would have been over by that balance. It is now a withdrawal.
- The history's indices of payments must have no gaps, or a write-off takes them for lost. LND's have gaps, so they are numbered afresh.
- Two imported nodes each wait for the other to name the channel. The check for stalls ends that after 40 s.

## What is left

- The most that a peer's revoked commitments gave to miners is not exported, so the limit on burning starts from the commitment at the import.
- LND's record of onions does not come along, so one from before the move can be replayed once.
- A funding must be six blocks deep. A deeper reorganisation closes the channel, as for any other, and its opening line is not reversed.
