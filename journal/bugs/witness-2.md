# witness 2: a second takeover loses the slower tool's events

Rank 3. Fixed from level 5.

**Found** by an independent tester, a model.

**Showed.** With two takeovers 6 s apart, the tool that called again after 10 s missed 120 of 360 settlements.

**Cause.** The log dropped an event once any reader had it.

**Fix.** From level 5 the log names up to 16 readers, and what each alone has been handed. Keeping everything for a minute would need no new record, but would repeat that minute to the quick tool.

**Test.** `each_reader_gets_each_event_once_whoever_leaves_and_however_many_takeovers_come`.

**Cost.** One new note. While a reader is away or behind, 9 bytes of log for each event and each other reader.
