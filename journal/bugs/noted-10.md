# noted-10: behind a proxy or at its own address, a host that loses packets stays an entry

Rank 2. Open, with no test.

**Found** by a model, in the documents of 0.9.0.

**Showed.** By reading. See [what the judge leaves](../one-judge.md#what-is-left).

**Cause.** Giving up such an entry was not weighed. [The trial of the address](../trial-of-the-address.md) leaves fixed entries as they were.
