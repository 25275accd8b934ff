# stack 1: a frozen standby keeps the acceptor's seat for a tool that has ended

Rank 3. Open. It is what the fixes of api 5 and [purse 1](purse-1.md) leave.

**Found** by an independent tester, a model.

**Showed** in 3 of 3 runs. The tool called through a standby, which was then frozen, and the tool was killed. Each offered channel was refused after 15 s, still 54 s later. The next tool that calls gets the seat.

**Cause.** The holder is pinged only when a rival comes. Otherwise the listener's keep-alive ends the call, by reading after 10 minutes.

**Fix.** One was built and taken out again. It pinged the holder whenever a question was open, and emptied the seat after 2 s of silence. The test below then passed, but its tool still runs:
the active cannot tell a tool that has ended from one that is paused, or runs behind that standby. So after any such pause the settings would accept channels that the tool would refuse.
A refused offer can be repeated, and an accepted one cannot be taken back.

**Test.** `the_settings_decide_again_once_nothing_answers_on_the_tools_connection`, in `crates/api`, is expected to fail.
