# Other tests that had been loosened

Bugs of the tests. The [stale `channel_reestablish`](loose-reestablish-check.md) has links to those of the check.

**Found** by a model that read the history of the tests.

| Commit | It let pass | Now |
|---|---|---|
| `ae5ec94e`, `11ea7a4d`, `c6f22883` | A move of only eight large channels, with no ldk-node | 36 channels, with LND, Core Lightning and ldk-node. One such run passed every step |
| `548e6eb1` | No fault struck migrated data | The schedules' live migration no longer exists. `migrated_data_outlasts_crashes_a_wiped_disk_and_an_old_one` strikes a migrated fixture, with no load |
| `2490f24f` | A satoshi for each channel | After takeovers, the forwards must add up to the millisatoshi, and both ends of each channel must have moved by what it carried. Only a fraction may round |
| `2490f24f` | Any rise in the count of HTLCs | Exactly one more, unless the payer has several channels. Both ends must then show the same |
| `2b1bbd6d` | An untested rule for what counts as an instance | `each_instance_is_a_birth_and_no_program_that_it_runs_is` |
| `58d01cb8` | A broadcast that outlives its host | `that_coin_also_stays_if_the_broadcast_outlives_the_crash` |
| `4e641f90` | No running host deleted archived runs | One host of `old_forwards_leave_once_all_three_hosts_have_archived_them` gets a full disk, must delete them, and takes over |
| `da55ed7a` | A test of paying raised a limit | It runs on the default |
| `c45ee76f` | The simulation clears halts before a planned stop | Kept. A halted cluster has no active to stop, and any halt but the storm's own fails the run |
| `0ec0307b` | A wait for connections to rest | Kept, beside the form with no wait. That a takeover resets busy connections is [core 15](core-15.md), which has its own failing test |

**Left.** Two failures of the move's set-up had led to its shrinking: an ldk-node found no route through LND, and the load drained small channels. Neither was mended. Two runs passed. In a third, a payment over one named channel was refused after the move, and the later steps did not run.
The likely cause is a drained channel: LND had logged 7,102 sat of room on one, which is less than Picket's buffer for fees.

In c92b08de the tests of `resuming` lost their peers' pings, which is looser. They have them again, and still demand that every session is resumed. A ping that falls due in the 3 s before a takeover waits until just after it, when every peer sends one.
Another likely cause of their flakes is gone too: [the node's own gossip](listed-5.md), 5 s after the takeover before.
Since [ci 30](ci-30.md), those tests, two of `field_reports` and one of `graph` also stop the blocks and wait for silence. That is looser: a session may take 3.5 s after its last message to rest, where `field_reports` allowed 1 s.
