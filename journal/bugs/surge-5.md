# surge-5: at 4,800 payments a second, a routed cluster collapses with no fault

Rank 2. Open, with no test.

**Showed** on 0.9.0, with 24,000 channels. A cluster without streams did not collapse.

**Cause.** Untraced. It was first listed as surge-1, which is [another bug](surge-1.md) here.
