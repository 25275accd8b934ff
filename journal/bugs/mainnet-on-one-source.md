# Mainnet ran on one chain source, and with no generation id

Rank 1. Fixed.

**Found** by a model that read the manual, where each was a caveat.

**Cause.** Nothing refused either. A lone source can hide a cheat, and [a reverted machine](restored-machine-keeps-its-memory.md) can lose a write. The second got a line in the log.

**Fix.** `picket init`, `picket upgrade check` and new channels are refused, unless the risk is waived by name. Every host asks the others and the arbiters each second, since any host can be the next
active, and any member can lose a write. Two URLs with one address and port count as one source.

| Rejected | Why |
|---|---|
| Refusing to start | A node that is off cannot defend the channels that it has |
| A key in `picket.toml` | 0.8.0 refuses unknown keys, so the host could not go back |
| A shared setting | The check runs while 0.8.0 is still active, and that cannot set it |

**Left.** One bitcoind under two names passes for two. Only x86 shows that it is a virtual machine. `picket init` can judge only its own machine, and an arbiter's `upgrade check` does not know the network:
both are then caught by the running node. No test has a machine that really lacks a generation id; that is judged on a made-up `/sys`.

**Tests.** `mainnet_needs_two_different_chain_sources_or_a_waiver_that_stays_out_of_the_settings` and `a_standby_with_one_source_and_no_waiver_stops_only_new_channels`.
