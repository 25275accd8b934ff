# A tool stays required

**Problem.** The node went on without an interceptor or an acceptor 3 s after its stream had ended, whoever had ended it.
So a [planned restart](bugs/witness-4.md), a [hung tool](bugs/clerk-1.md), and a [stalled store or lost standby](bugs/clerk-2.md)
each let forwards and channels pass unasked. [Edge 22](bugs/edge-22.md) had mended only takeovers.

**Decision.** A tool that has connected is required until `picket release`. A forward that it was asked about never goes on
without a ruling, even after a release. Both timers are gone. The flags in the log are those that level 4 already had.

| Rejected | Why |
|---|---|
| Close the API later in a shutdown, and no more | That is one trigger of four |
| Wait 90 s, and not 3 s | It still fails open, only later |
| Refuse a release while the seat is held | A hung tool, or one behind a frozen standby, holds it for minutes ([stack 1](bugs/stack-1.md)) |
| Let the active judge what a hang-up is | A standby that gives up on a call cancels it just as a tool does, and tonic shows a cancellation as a clean end |

`tools.release_on_hang_up` gives LND's behaviour. The host that took the call then adds a trailer to the tool's stream if the tool
ended it, cancelled it or closed its connection before the answer had ended. Only that trailer releases. A standby of 0.9.0 sends none, which is safe.

**Cost.** A tool that ends for good stops forwards or openings until an operator acts, and `PicketNeedsOperator` fires after a minute.
That includes one that was only tried once. Below level 4 a successor does not know of a tool until it calls again.

**Tests.** `nothing_passes_without_the_word_of_a_required_tool_whatever_becomes_of_it` cuts tools off at random, for any time and across takeovers.
`crates/api/tests/api/releasing.rs` has what counts as a hang-up.
