# core 5: a takeover in overload takes 18 to 20 s

Rank 3. Open.

**Found** by the project's own [measurements](../backlog-order.md#a-takeover-in-overload-unsolved-at-high-rates), which say what bounds it.

**No fix has been tried.** One run was to give a baseline: `capacity.toml` at 4,500 a second, each host kept to four cores, the active's host lost at 20 s.
The machine's load average was over 200 on 32 cores, and the lab started 96% of its payments late, so the run says nothing. Sparing the payments of quiet
channels is still untried, and no test shows this bug.
