# noted 22: a tower's secret is not sealed, and it trusts one bitcoind

Rank 1. Fixed, but whoever controls a running tower can still steal.

**Found** by a model that read the manual and the code.

**Showed.** By reading: its disk or a backup of it can steal, and one source can blind it.

**Cause.** Neither was built.

**Fix.** `tower.key` is sealed with age on mainnet, to a key that comes as the hosts' does. The records are encrypted with a key that derives from it. An unsealed tower on mainnet runs, and reports a fault:
refusing to start would have disarmed every tower at its upgrade.

It takes several sources, with the hosts' `Quorum`, checks of blocks and trials. Unlike a host it follows those that answer, since a majority that is down would blind it. If the one that it follows gives no blocks, [it tries the others](lantern-5.md).

**Test.** `a_sealed_towers_folder_and_disk_give_nothing_away_without_its_key`, and `it_punishes_whichever_of_its_sources_is_down_or_stuck`. None has a lying source.

**Cost.** 32 bytes a record. A sealed tower cannot start while its key service is away, and 0.9.0 cannot run it.
