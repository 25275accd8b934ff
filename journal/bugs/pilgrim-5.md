# pilgrim-5: recovery prints the wallet's range only at its end

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** With one peer away, `recover close-all` never printed the `range` that the runbook's next step needs.

**Cause.** That, and what was given up, were among its last words.

**Fix.** The range is printed at the start, and what is given up with the progress.

**Test.** None of its own: the tester's script was rerun.

**Cost.** None.
