# A closed sibling holds forwards after a doubt

Rank 2. Fixed before any release had it, but for what stays.

**Found** by a model, in a record of blackouts under load. Sixteen forwards between healthy peers waited until their expiry, and with blocks coming three a second, peers closed 7 of 230 channels.

**Cause.** A forward from before a doubt waits for every channel with its next peer. The doubt also fell on channels that had long been closed, and nothing lifted it until they were swept.
We had seen that, and wrongly thought that it would only delay a few failures.

**Fix.** Any close that had committed before the last batch stands, as a force close already did. No lost state can have offered on such a channel.

**What stays.** A sibling that closes while it is in doubt, or that its peer never reestablishes, still holds such forwards until three blocks before they expire. A later doubt then holds its own too.

**Test.** `a_sibling_that_closed_before_the_last_batch_holds_no_forward`. Neither the model nor the simulation has this case.
