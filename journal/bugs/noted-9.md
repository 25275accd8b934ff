# noted-9: takeovers at 2,000 payments a second hold payments past 10 s

Rank 2. Open, with no test.

**Found** by a model, in the documents of 0.9.0.

**Showed.** Two runs of `busy` on a quiet machine held 138 and 189.

**Cause.** Slots are blamed, and the slowest were not traced. [noted-8](noted-8.md) has likely causes.
