# edge 27: a takeover can leave a spare invoice

Not a fault: nothing is lost, and no answer is wrong.

**Found** by a model that read the code and the journal.

**Showed.** Once in 7,880 calls through a standby, across a crash.

**Evidence.** The first copy of the call committed, and its answer was lost. Nobody has that invoice's text, so it expires unpaid, and the caller's invoice is a good one. If the standby did not
ask again the caller would, with the same result, as with LND after any lost answer. A caller that gives its own `r_preimage` gets no second invoice.

**Not taken.** A preimage that the standby chooses for both copies. Each such call would then search the history, and fail while a part of that is missing.
