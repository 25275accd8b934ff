# resume 3: a takeover at the end of a close with LDK turns it into a forced one

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** LDK had the last word, broadcast, and forgot the channel. Its answer to the successor looked like a loss of
data, and our commitment replaced the agreed close, for 3,058 sat.

**Cause.** A forced close never looked for an agreed one. And LDK had the last word only because its lowest offer was 1
sat under our least.

**Fix.** On a channel that both sides have shut down, with no HTLC left, our commitment waits for a look at the
mempools, and then for as long as one holds a cooperative spend. That one is sent on and raised instead. The node also
takes any fee of 1 sat/vB.

**Test.** `a_forced_close_leaves_the_agreed_one_whose_last_signature_was_lost`, in `crates/chain`. It failed without the
fix.

**Cost.** A forced close of such a channel goes out one poll later. The log still says that it is force-closed.
