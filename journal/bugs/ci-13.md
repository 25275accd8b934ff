# ci 13: the fuzzer's seed does not repeat a run

In the tests. Fixed. It never failed CI.

**Found** by comparing the corpora of 21 runs of `make fuzz SEED=1 RUNS=500000`'s command. No two were the same, so each run of CI tried other inputs, and could fail on a change that had nothing to do with them.

**Cause.** libFuzzer reads its corpus again every second, and it builds inputs from compared values, among which are pointers. With only the first turned off, 16 runs still gave three corpora.

**Fix.** `-reload=0`, and `setarch -R` where the machine allows it.

**Test.** None in CI. Twelve runs on one machine then gave one corpus. Another machine or environment can give another.

**Cost.** None.
