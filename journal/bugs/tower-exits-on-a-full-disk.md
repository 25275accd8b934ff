# A tower would not start on a full disk, and `tower add` cut a working one off

Fixed before any release. **Found** by a tester, which was a model, with Core Lightning as the cheat.

| What happened | Now |
|---|---|
| A tower that restarted on a full disk loaded its channels, failed to write, and exited. With the hosts off it punished nothing, although it had the secrets | It runs, and reports the fault |
| `picket tower add` with an enrolled tower's address and a new folder replaced that tower's key with no word, so the hosts stopped feeding it | Refused |
| It took the cluster's floating address for a tower's | Refused |

**Test.** `crates/chain/tests/chain/towers.rs` and `crates/config/src/tower.rs`.
