# dials 1: an offer that went to a dead acceptor is never put to its successor

Rank 2. Fixed. No release showed it in this form.

**Found** by a rerun of the script of [api 5](api-5.md), which a model wrote.

**Showed.** A standby that carried the acceptor lost power. The tool called the active, and a peer offered a channel 1.5 s later. The tool got the seat,
was never asked, and the offer was refused after 15 s.

**Cause.** The open questions belonged to the holder's task, which goes on taking offers during the 2 s in which it is pinged. They ended with it.
The first guess, that the new tool had been refused late, was wrong.

**Fix.** The seat keeps the open questions, and whoever takes it is asked them. A holder gives way only between two rounds of offers, so none is lost on
the way.

**Test.** `the_next_tool_is_asked_what_a_frozen_one_left_open`, which failed first. The script is right.

**Cost.** None. An offer still has 15 s in all.
