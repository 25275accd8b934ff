# noted-30: `make check-all` fails

Rank 3. Open, with no test.

**Found** by a model, in the documents of 0.9.0.

**Showed.** On 0.9.0 the form `proxy` had a takeover with no fault in the 10 s before it. The active had lost power 24 s earlier, and the store had been frozen for 23 of those.

**Cause.** Probably the verdict's. Why no takeover came in the 0.6 s before the store froze is untraced.
