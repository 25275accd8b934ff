# edge 15: fee disagreements close, stall or refuse channels

Rank 3. Partly fixed. A model gathered it from the journal, and this is by reading.

| Case | |
|---|---|
| A refused update is repeated on every connection | It costs only its own channel: [peers 3](peers-3.md) |
| Our rate falls under a peer's minimum | Narrowed: [resume 5](resume-5.md) |
| Honest updates cross at the reserve | Fixed as fundee, and within a cap as funder: [resume 4](resume-4.md), [plugs 6](plugs-6.md) |
| Closing fee ranges do not overlap | Narrowed, below |
| Eclair's limit of ten times its rate, Core Lightning's refusal in a spike, LND's limit on dust and fee, a funder's peak fee | Open, and not tried again |

**Attempt at the closing fee.** As funder the node now answers a warning in a first negotiation too, as in [links 4](links-4.md): with twice its estimate, or
with the fee and anchors of its commitment if that is more. `fee_ranges_that_do_not_overlap_meet_at_what_a_forced_close_would_cost`, against LDK in
`crates/channel`, was seen to fail.

**Cost.** A peer that warns can make a close by agreement as dear for us as a forced one.

**What stays.** Meeting any higher fee would let the peer give our balance to miners. The test that says `known bug edge 15` is expected to fail.

**Core Lightning** hangs up as it warns, and each connection started again from our first range. A tester, a model, saw a close stall well under the cost of a forced one,
and a second run confirmed it. With the node at 1 sat/vB and the peer at 4.5, it wanted 406 sat against our 366, where a forced close costs 944. Nothing was agreed in 40 s and three connections.
Once our estimate was 2 sat/vB, the next connection ended the close.

**Fix for that.** The channel keeps the warning in memory, and its range on later connections goes up to the same cap. The real Core Lightning then agreed
on its own 406 sat after 3 s, and after 5 s with a takeover in between, which costs one more warning. Before, nothing was agreed in 45 s. At 30 sat/vB, over the cap, the
close still stalls. Each was run once. `a_peer_that_warns_and_hangs_up_is_offered_what_a_forced_close_would_cost` was expected to fail until then.
