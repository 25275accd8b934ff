# A handover outruns the move of the address, and ends connections

Open. Forwarding resumes in time, and no payment fails.

**Showed** in the runs for [a one-way cut](one-way-cut-keeps-the-address.md), with that file's first fault left out. The active's host had the routed address, and could not send to peers.
Another host asked for the address, and 0.8 s later the active handed over, before the move of 1 s was done. Of 325 connections 204 ended, and 247 before that fix. The added wait was 64 s at p99.

**Likely cause,** not traced. Bytes that no peer has received are only in the old active's kernel and tunnel. The successor finds those streams broken, and resets them.

**Not tried.** Put off the handover for a few seconds while the address moves, so that those bytes get out first. The active may have lost its chain source too, so the wait needs a bound.

**Test.** None.
