# A review of the tests that changed after `80953c0`

A model that wrote none of the changes read each one to an existing test, judge or checker rule, and asked whether the
replacement is as strict. No workload file and no limit of the lab's judge changed.

## Weaker, and restored

| Change | What was lost | Now |
|---|---|---|
| The LDK hub moved to `experiments/` | The 15 tests of the simulated peers went with it, and nothing ran them. Only they showed that a peer catches a bad commitment or HTLC signature, and keeps to its delays and habits | Ten run against the node, in `lab/runner/tests/peers.rs`. The sabotage and takeover tests cover three more. Two stay unrun: a payer that gives up, and peers that share an address |
| A batch may take 48 ms, and not only 3/4 of the resend time | The bound was raised [on purpose](overload.md#larger-batches). But the test had a resend time of its own, so it missed that the 200 ms lease cut the bound to 32 ms, and held a store 30 ms away to small batches again | The node keeps 48 ms. The test uses each lease's real timings, and checks that growth makes no renewal late and no store slow |
| The lab lifts the exposure limits | No test on a running cluster had them, so none covered the way from the wallet to the shards | `on_chain/exposure.rs` has the defaults, across a takeover. **Workloads still lift them**, so no figure of the lab includes their waits |
| The failures flow of `make interop` | It gained three kinds and two payers, but no payer had to read a payee's failure that we wrap | LND and Core Lightning do again |

## As strict

| Change | Why |
|---|---|
| The scheduler's tests | Those of stages and of revocations that wait in line went with the mechanism. A revocation must now be logged as it is read, which is stricter. Congestion, a hot channel and silent peers still have tests, and the bound for silent peers is exact |
| `may_have_offers`, in a test of takeovers | The function is gone. The test still shows that an offer waits behind the first signature, and `order.rs` tests the priority |
| Two waits for peers' announcements | Each waits for its test's premise, under the same deadline. No assertion changed |
| The store's torture test | The same 12 rounds and the same check, with 15 kinds of fault for 4, of which up to 11 overlap. A round may now leave one host alone, or no disk forgetful |
| The log's fixture stops the member's parent too | Otherwise the parent would end the freeze after 3 s. Two new tests cover a member that hangs alone, and a host that pauses |
| The API's policy test | A field that is refused now leaves the fee change in force, on purpose. The test checks both the report and the fee. `SendCoins` exists, so `SendMany` stands for unknown calls |
| The checker's note of a false takeover | It counts due time, not wall time, so it notes fewer. The rule that decides the verdict is the same |
| The checker's own tests | The sample record is new. The unclaimed HTLC is now made by removing a real claim, and the breach must name it. Schedules need 60 s more, for one more fixed case |
| The checker accepts two refusals of `pay` | It now has two callers pay each invoice, and checks each such refusal against the wire |
| The peers sign with known nonces | Their signatures are verified, where they were compared. Nothing that they check passes through that code |
| The simulation's leases and faults | A quarter of the seeds moved from 500 to 300 ms. The two pinned seeds keep their lease |
| The transport tests' bridge has its own hardware address | Set-up only |
| The chain's tests, `config.rs`, the disk's and the floating address's | Only new fields, new defaults, shared set-up and further assertions |

`make bench` no longer runs `overload`, `neighbours` or `paths`, and searches for the highest rate only on 4 and 8 cores.
`picket-lab bench` still has each.

## New tests

None is a stub or has a hard-coded result. Three could pass without their subject:

- `picket disconnect` of a channel's peer passed if it did nothing. The peer must now see the hang-up.
- The store's simulation did not have to reach a start from the end of a log. It must now.
- The full-size pass over every channel's fees has no limit on its time, and still has none. It took 1.1 s for 200 channels on two cores.
  An API test does fail if each call reads all the channels.

The router's check of the books after each turn ends once a test trims the log or removes a channel.
Tests that run only on request are now [listed](../docs/internals/lab.md#tests-that-run-on-request). All passed
on two cores at `8e271d4`, but for the two of `charge-lnd`, which were not run.

## On two cores

Every test stage of `make test` ran on idle 2-core virtual machines, six side by side with a share each, from programs built
elsewhere. The stages add up to 66 minutes. Building on two cores was not tried. No promise was broken, but three tests raced:

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `freeze::amid_sending`, with and without the timer | 1 of 18 | It needs 800 updates in flight at this size, and the node had drained all but 663 | A scaled run offers up to 700 payments more. 24 runs had 1,584 or more. The full size is unchanged |
| `an_active_that_is_starved_of_cpu_hands_over` | 5 of 93 | Its hogs held up the store too, and the lease ended before the health check acted | Everything but the workers keeps off the hogs' core: 1 of 60 failed. With a lease of 3 s as well: 67 of 67 passed |
| `a_peer_that_has_backed_off_is_hurried` | 1 of 2 | Its bridge borrowed the hardware address of the host that it unplugs | The bridge has its own |

The first run was of `8e271d4`, and a second of `cc24ae9`. The second found only that one of the restored tests of the peers
depended on the number of threads, which is fixed.

The reviewer wrote the first two fixes, and nobody else has checked them. The starved test no longer shows that the usual lease outlasts starved
workers, because it does not always. In the one failure, the active's lease thread stopped and the active was replaced in 0.55 s.
A starved worker probably held the lock of the log's queue; that was not proved.
