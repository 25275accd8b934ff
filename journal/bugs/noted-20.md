# noted 20: mainnet took plain HTTP to remote bitcoinds

Rank 1. Fixed for hosts. [A tower](tower-takes-plain-rpc.md) still takes it.

**Found** by a model that read the manual of 0.9.0, where it was a warning in bold.

**Cause.** Nothing refused it. One attacker on the path reads the password, and can answer as every source, which defeats their agreement.

**Fix.** It is the risk `plain-rpc`, which mainnet refuses as it does [the others](mainnet-on-one-source.md). Only a loopback address or `localhost` counts as this machine. A private address does not: a cloud's network is shared.

**Test.** `mainnet_needs_arbiters_and_takes_plain_http_only_within_a_machine`.

**Cost.** An upgrade step. 0.9.0 takes no new channel while `waivers` has a name that it does not know.
