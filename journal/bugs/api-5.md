# api 5: a dead standby keeps the acceptor's seat

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** After a standby lost power, no other tool could connect and new channels were refused.

**Cause.** The server pinged only after 600 s.

**Fix.** The kernel probes API connections, and drops one that has not answered for 15 s. A frozen process's kernel still answers,
so a tool that has left a question unanswered for its 15 s also gives way to the next that calls. Letting any newcomer take the
seat was rejected: two tools would then bypass each other.

That alone left the seat with a frozen standby until one channel had been refused. So a newcomer now has the holder's connection
[pinged](edge-24.md), and takes the seat if its process does not answer in 2 s.

**Test.** The script is right. `a_tool_that_leaves_a_question_unanswered_gives_way_to_another` and
`a_frozen_process_gives_way_before_any_channel_is_offered` cover the frozen process.

**Cost.** A caller that is cut off for 15 s loses its connection. A second tool waits 2.5 s for its refusal. The ping led to [dials 1](dials-1.md) and [purse 1](purse-1.md).
