# witness 1: a handover or a restart replays no HTLC events

Rank 2. Fixed for a reader that calls again within a minute.

**Found** by an independent tester, a model.

**Showed.** A reader that called again after 5 s missed about 98 of 280 settlements.

**Cause.** The API closes before the lease is given up. The active then saw no reader, and told the log to keep nothing.

**Fix.** Each reader is owed its events until a minute after it has left, whatever ended its stream. Time offline does not count. The log keeps an event until all have been handed it.

**Test.** `each_reader_gets_each_event_once_whoever_leaves_and_however_many_takeovers_come`, and `at_level_4_too_a_successor_has_what_came_after_a_reader_was_cut_off`.

**Cost.** Events are logged for a minute after the last reader. A new call with the credential of a reader that has just left gets what that missed.

**Left.** A reader that stays away for longer gets no sign of the gap, for which LND's call has no place.
