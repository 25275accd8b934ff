# stack 1: a frozen standby keeps the acceptor's seat for a tool that has ended

Rank 3. Closed by [a change of the rule](../required-tools.md): offers are now meant to be refused while a tool is missing,
and `picket release acceptor` empties the seat whoever holds it.

**Found** by an independent tester, a model.

**Showed** in 3 of 3 runs. The tool called through a standby, which was then frozen, and the tool was killed. Each offered channel was refused after 15 s, still 54 s later. The next tool that calls gets the seat.

**Cause.** The holder is pinged only when a rival comes. Otherwise the listener's keep-alive ends the call, by reading after 10 minutes.

**Fix.** One was built and taken out again. It pinged the holder whenever a question was open, and emptied the seat after 2 s of silence. A test of that then passed, but its tool still runs:
the active cannot tell a tool that has ended from one that is paused, or runs behind that standby. So after any such pause the settings would accept channels that the tool would refuse.
A refused offer can be repeated, and an accepted one cannot be taken back.

**Test.** `the_operator_releases_even_a_tool_that_is_frozen_in_its_seat`. It replaces one that asked that the settings decide again.
