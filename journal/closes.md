# Telling closes apart, and raising them by hand

**Problem.** A tester, which was a model, closed 8 of 15 channels in minutes. All looked alike in `picket channels --pending`, the page stayed green after a cheat, and the log gave a
reason only under the 32-byte channel id, which no command takes. A close at 1 sat/vB could not be hurried.

## Where the reason is kept

| Option | Outcome |
|---|---|
| Only in the log of the host that was active | As it was. After a takeover nobody knows which host that is |
| A field of the channel | Commits with the close itself, but goes when the channel is forgotten, so `--closed` would lack it |
| A field of the chain's `Close` | That record is stored by position, and levels 1 to 3 cannot take more |
| **A note in the chain's state, filed behind the `Close`** | Chosen. It takes level 4, and nothing that defends funds reads it |

The note is a record after the one that closes the channel. A takeover between the two leaves the reason empty, and only the old active's log has it. A reason is cut to 200 characters.
What the chain shows needs no note: a cheat, the peer's commitment, a funding that never came.

The id is the short id, or the channel point until there is one. The commands read LND's calls, with fields of Picket's own, so they still work against an older active.

## Raising

A raise builds the transaction that the node would build for that claim, at the operator's rate, and logs it as any other attempt. So nothing new is stored, a successor goes on from it, and a claim with a
deadline keeps climbing from there.

| Option | Outcome |
|---|---|
| A stored floor for each channel's rates | A new record, and every later claim of the channel would pay it |
| A pass with a false market, as for a withdrawal | That pass may take a coin from another claim, and settles for a lower rate without a word |
| **One build, with all other attempts protected** | Chosen. It pays the rate or is refused |

**The bound.** A sweep's own limit is half its value, which is no guard against a mistyped rate. So a raise may cost what the node pays for a close that is merely slow: 50,000 sat or a hundredth of the value, and never over half.
A claim with a deadline also keeps half of its limit. A claim at its limit ranks as hopeless and loses its place in line for coins, and a raise must not bring that on.

A raise that needs the wallet's coins leaves the reserve, and takes no new coin while another claim waits for one. What it adds counts under the spending policy.

**Left.** A commitment of the peer's that is only in a mempool cannot be raised, since the channel is open until a block has it. Nor can a sweep of a channel that the store lacks.
