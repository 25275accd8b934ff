# Where the time of CI goes

`.ci/run` took 42 minutes on 32 cores, and two of four submissions were refused over one test each. The aim was 20 minutes, with nothing less
strict and no test likelier to fail by chance. **The changes below do not reach 20.**

## Before

The old script printed no times, and no log of it was left. Only the total is measured. The parts are a model's estimates from reading it.

| Stage | Minutes |
|---|---|
| Cold builds, with three old releases in turn | ~9 |
| The simulation, and about 430 tests of clusters | ~11 |
| 17 full-size tests in turn | ~18 |
| Fuzzing, upgrades, sabotage and other programs, in turn | ~4 |

## After

One run from a fresh clone on 32 cores, with tools and dependencies cached, took **27:40**, and so misses the 20 minutes.

| Stage | Took |
|---|---|
| Builds, the linters, fuzzing and the sabotaged simulation | 4:07 |
| The tests of the checker, the exporter, the node and the vectors | 1:30 |
| 2,860 other tests | 10:32 |
| 18 full-size tests | 10:34 |
| Other programs | 0:57 |

## One trial of the new stages

A fresh machine with 32 cores and no cache ran them once. Unlike what ships, it counted a test of a cluster as 2 cores, and had every full-size test in a lane.

| Stage | Took | The cores were |
|---|---|---|
| Tools, all builds, the linters, fuzzing and the sabotaged simulation | 12:20, of which the tools took about 3 | full for 5 minutes |
| The tests of the checker, the exporter, the node and the vectors | 0:37 | 10% busy |
| 2,711 other tests, which all passed | 8:07 | 10% busy for the first minute, then 55 to 100%. The hypervisor took up to 37% |
| 18 full-size tests in two lanes | 9:47, when the run was stopped 25 s into the last. The 17 others passed | 35% busy, and 83% in the worst second |
| Other programs | not timed there. On a busy machine they passed within 1:17 | |

## What each change gains

| Change | Gain | Why it is as strict |
|---|---|---|
| Full-size tests in two lanes of 16 pinned cores | The tests sum to about 20 minutes, with the new one. The stage should take 11 | 16 cores are full size. In the freezes 99% of channels resumed in 4.9 to 7.2 s, of 10 |
| Models and outages take one core, not all | They sum to 4.5 minutes, and now run beside others | They have one thread and no clock |
| One old release, not three | Two builds of the node, of about 4 minutes each | Below |
| Tools, dependencies and that release stay in `~/.cache/picket-ci` | 3 minutes of tools, and the dependencies' part of the builds. It takes 12 GB | Another checkout's first run rebuilds every crate of ours, since cargo goes by the times of files |
| The tests of upgrades join the others, and fuzzing and the sabotaged simulation join the builds | About 4 minutes, by their own times | No test on a real clock runs beside a build |

`workloads::zones` is new, and costs 140 s of a lane. It is judged on safety, failed payments, takeovers and ended connections. Without [streams](logged-streams.md) it ended 0.7 to 1.6% of those,
so the test first allowed 4%. It now keeps the file's own 2%. The wait at p99 is left to the benchmark: a few ended connections of peers that redial in a minute can decide it.

## Not taken

| Option | Would gain | Why not |
|---|---|---|
| A test of a cluster counts as 2 cores, not 4 | About 3 minutes, by the tests' own times | One clean run does not show that no test fails more often. Take it after many runs |
| Every full-size test in a lane | 45 s | One freeze in a lane started 2.3% of its payments late. Its test allows that, but `the_shipped_workload` does not. `write_pressure` was not seen to end in a lane |
| Three lanes | 3 minutes | Under 16 cores a run is scaled down |
| Other tests beside the lanes | Several minutes, since the lanes are two thirds idle | Their bursts need those cores |
| `sccache` | | Not tried. It caches no program and no build script, and leaves a server running |

What stands in the way of 20 minutes is scheduled load: 11 minutes in the lanes, and 65 minutes of tests of clusters that mostly wait, eight or so at a time.

## Old releases

A rolling upgrade starts from 0.8.0 at level 3, so only that program is built.

| Test | Now |
|---|---|
| Five rolls, and three tests of members beside an old one | Run with 0.8.0 |
| Two that had 0.5.0 write disks for today's members | Open disks that 0.5.0 wrote once, in a fixture |
| `[entry]` is refused at level 1 | Runs on the fixture of 0.6.0 |
| A live member of 0.5.0 is refused | Deleted |
| The raise replaces each connection once | Requires that only of a raise that adds a feature, and otherwise that none ends. For a raise from level 1, only the router's test is left |

## Chance

`make repeat` runs the changed tests 50 times, in four copies on four cores. Its first use found two faults.

- The test of the raise, as first moved to 0.8.0, also demanded that a kill end no connection, which the old one never did. The first payer's ended in 1 run of 10. We guessed at pings and blocks,
  and waited for rest: 24 runs passed, and then 2 of 4 failed at a load of 170, where the takeover followed a stall. That is what [ci 30](bugs/ci-30.md) leaves. The first failure had no stall, and is untraced.
  The test now kills only after a raise that adds a feature, as the old one did.
- The command itself passed a copy whose first round had failed, because nextest's stress mode exits with the status of the last round. It now reads the count of rounds that passed.

In that first round both copies of one roll had a payment failed by the node. The machine's disk was full just then, which we take for the cause. The eight later runs passed.

## A second look

The tests of the checker, the exporter and the node now run side by side. By a run of 27:01, in which they took 43, 15 and 24 s, that gains 39 s. The first is on one core, and the machine is otherwise idle.

We expected more from mining on request and from waiting for a committed position, but that run's times say otherwise:

| Where | Time | Why those gain little |
|---|---|---|
| Starting a cluster and opening its channels | 2 s or less, the time of the shortest tests | The tests on chain already mine on request |
| `while_at_rest` | 1.5 s for each call, on 4 of 32 cores | Only tests below level 4 need it |
| Nine scaled workloads | 1,094 s, on 2 cores each | Their files schedule the faults |
| Other tests of clusters | About 3,200 s, on 4 cores each | The longest wait for the node's own timers |
| Full-size tests | 637 s | Their files schedule the load |

So 20 minutes takes more tests at a time, or a second machine for the full-size tests, which would end the run at 16 to 17 minutes.

With splices, towers and the spending policy, a run took 29:18: 1:47 for tools, 4:05 for builds, 11:30 for 3,155 tests, and 10:21 for the full-size ones.

**Not done.** Tests of clusters get a block every 0.5 s unless they stop it, and `chain::Service` still runs on real time.
