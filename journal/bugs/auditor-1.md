# auditor-1: input that a predecessor swallowed looked like a narrow path

Rank 3. Fixed. 0.7.0 has it too.

**Found** by an independent tester, a model.

**Showed.** Peers that cannot be dialled paid as the active was cut off, and again a second later. The sound successor handed over at once, or a sound entry was given up.

**Cause.** The old host's kernel had acknowledged input that the log never got. The peer's next message then left a gap in the successor's socket, and a lasting gap is the sign of a path that loses large packets.

**Fix.** A gap at the byte where a session was resumed does not count against the path until its trial has found the session whole. The trial ends any other within 6 s.

**Test.** `the_gap_that_such_input_leaves_is_not_blamed_on_the_path`, seen to fail, and `a_gap_at_the_same_place_is_once_the_session_has_been_found_whole`.

**Cost.** A message that a narrow path has kept from two hosts in a row no longer counts against the second. Such a connection is still told to use small packets, so the log may warn of lost ones where none was.
