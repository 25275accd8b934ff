# edge 22: a takeover bypasses the interceptor and the acceptor

Rank 1 for a tool that pays out or filters. Fixed for takeovers in 0.9.0, as below. The waits of 3 s and 90 s still failed open,
and have since given way to [required tools](../required-tools.md).

**Found** by a model that read the code and the journal. It was first left as LND's behaviour. But LND restarts when its operator says so, and a takeover comes unasked.

**Showed.** A forward that the tool had just failed went on at the successor, unless `--needs-interceptor` was set. An offered channel was accepted by the settings alone.

**Cause.** A successor did not know that there had been a tool.

**Fix.** Every question to an interceptor is logged, as was done only under that limit. A successor keeps those forwards until a tool rules again, and fails them after 90 s.
That uses a record of format level 3, so it holds from the first active of this release on.

From level 4 the shared settings also say which tools the active has. A successor then has new forwards wait 3 s, and offers 90 s. It passes the note on for as long as it waits.
It also keeps every inherited forward, since a store that was put back may lack a question.

Below level 4 nothing can note that there was no acceptor, so every successor has offers wait. A node's first active does not: at first it did, which stopped every test that starts a cluster at level 3. A refused offer can be repeated, and that level lasts only until `picket upgrade finish`.
The test is `nor_below_the_level_that_notes_an_acceptor`.

| Rejected | Why |
|---|---|
| Every successor waits 3 s | It would triple the outage of nodes that have no tool |
| New forwards wait 90 s too | A tool that only watches, and never calls again, would stop the node at each takeover. `--needs-interceptor` asks for that |
| Offers wait for ever | An acceptor that ended with its host would block every opening, with no command to undo it |

**Cost.** About 12 bytes of log for each question, and an image of the shared settings when a tool comes or has been gone for 3 s.

**Tests.** `a_forward_that_the_tool_has_just_failed_never_goes_on_at_a_successor` and the two after it; `no_channel_passes_the_acceptor_after_a_takeover`, which was expected to fail;
and on a cluster, `a_tool_that_calls_the_successor_is_asked_about_what_came_meanwhile`.

The ways in which a tool that was still connected got bypassed or locked out are [api 4](api-4.md), [api 5](api-5.md) and [parts 7](parts-7.md).
