# Mainnet ran on one chain source, and with no generation id

Rank 1. Partly fixed: one bitcoind under several names passes for several.

**Found** by a model that read the manual, where each was a caveat.

**Cause.** Nothing refused either. A lone source can hide a cheat, and [a reverted machine](restored-machine-keeps-its-memory.md) can lose a write. The second got a line in the log.

**Fix.** `picket init`, `picket upgrade check` and new channels are refused, unless the risk is waived by name. Every host asks the others and the arbiters each second, since any host can be the next
active, and any member can lose a write. Two URLs with one address and port count as one source.

| Rejected | Why |
|---|---|
| Refusing to start | A node that is off cannot defend the channels that it has |
| A key in `picket.toml` | 0.8.0 refuses unknown keys, so the host could not go back |
| A shared setting | The check runs while 0.8.0 is still active, and that cannot set it |

**Second fix.** A model that read 0.9.0 found that the guard passed any machine that is not x86, and a pod that cannot read the kernel's log. Neither would notice a revert.
Now only an x86 machine with no hypervisor's flag counts as bare. Any other needs the device, and its services must be able to open the log.

**Left.** One bitcoind at two addresses passes for two, since its RPC has nothing that names an instance. `picket init` can judge only its own machine, an arbiter's `upgrade check` does not know the network, and
neither command has the services' privilege to read the log: the running node catches all three. No test has a machine that really lacks a generation id; that is judged on a made-up `/sys`.

**Tests.** `what_may_be_a_virtual_machine_needs_the_driver_its_device_and_the_kernels_log`, `mainnet_needs_three_different_chain_sources_or_a_waiver_that_stays_out_of_the_settings` and `a_standby_with_one_source_and_no_waiver_stops_only_new_channels`.
