# One judge of a splice

## Problem

0.9.0 checked a splice where its request came. The peer chooses its amount, key and coins later, and can wait while the policy changes. Testers took money in three ways
([1](bugs/rogue-1.md), [2](bugs/graft-2.md), [3](bugs/herald-1.md)), and [burned it](bugs/rogue-2.md) in a fourth.

## Decision

`splicing/judging.rs` sees the amounts and keys once both sides have named them, and then the finished transaction, before we sign a commitment on it. It asks the shard for what only the node knows, through
`Env::consent`. The chain service then looks at the peer's coins.
The payees are checked once more at our signature, since nothing else that could cost money changes while the channel is frozen.

| Question | Not chosen | Chosen |
|---|---|---|
| Where the peer's coins are checked | A new logged step, which needs a format level. Or an index of all fundings in the router, which could not tell what is confirmed | The step that waits for the wallet's signatures. It now comes for the peer's coins too, so it works at level 4 and through takeovers |
| When all else is checked | At our signature alone: LDK closes a channel over an abort once it has our commitment. On the finished transaction, which we built first: Core Lightning 26.12.1 then failed a channel over a splice that the ceiling refused, as it takes no abort after both `tx_complete` | As soon as each thing is fixed |
| Sources that do not answer | Refuse after 4 s, which would cost such a peer's channel | Wait, within the limits of a pause |
| Aborted transactions | Remember each for good. That is new state which a peer can grow, and Core Lightning builds the same transaction again after a cut | Take it that the peer holds every revoked commitment on any splice. Those are punished, and it must leave what they could burn |
| A coin of our wallet as the peer's | Let it pass, since we never sign for it. A refusal tells the peer whose coin it is | Refuse. The splice could never confirm, and a routing node's coins show in its fundings anyway |
