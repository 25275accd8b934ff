# Doubt as one state

**Problem.** A model's review of 0.8.0 found a channel's doubt in two flags, `in_doubt` and `is_as_imported`, which five places changed. The field `in_doubt` and the method `is_in_doubt()`
meant different things. Three conditions, each written out, said whether our commitment may go out: for an open channel, for one that was forced, and for one that had agreed to close.

**Choice.** `crates/router/src/doubt.rs` has the state, `Certainty`, its one table of transitions, and `Link::clearance`, which every such decision reads. Only three of the flags' four pairs
could occur, so the enum has three values. It is stored as the old flag and the old field, and the golden bytes are unchanged.

| Left outside | Why |
|---|---|
| A peer's claim that we are behind | It is the channel's own event, and can hold beside any of the three states. `clearance` reads both, and the channel keeps its own refusal as a second guard |
| Probation | It outlasts the doubt, and only says which of a peer's faults close a channel |
| The chain service's `is_withheld` | It is told the verdict, and adds only whether the commitment is public already |
| The directory's tables, and own attempts in doubt | They say what a lost state may have paid, and allow no broadcast. They are still spread over several fields |

**Checked** by the router's tests of doubt, old stores and moves, the golden bytes, and the fixtures of every release. None of them was changed for it.
