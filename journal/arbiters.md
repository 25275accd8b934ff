# Arbiters

## The problem

[The protocol for five](five-members.md) was checked, but every program assumed that a member is a host: one type of file, one kind of certificate, three of everything.
An arbiter may stand where the seed must not go, and far away.

## Its file

| Option | Verdict |
|---|---|
| One `Config`, with `host = 4` | Every use of `host`, the chain and the seed would need a check that it is not on an arbiter |
| `Config` contains the member's settings | Code that copies a `Config` with another `host` would keep the old member |
| **`MemberConfig`, which is a part of a host's file or the whole of an arbiter's** | Chosen. The store's process takes only that, and it has no method that reads the seed |

## Its certificate

A host's certificate opens the other instances' port, which serves history, and the store's client port. So an arbiter's has a mark, and only the two ports between members admit it.
The mark also keeps a retired arbiter from passing for a host that is later given its address. This guards secrets, not the store: Raft takes any member's word.

Instances call only the hosts' members. Any three of five include a host, so one of those is in every quorum.

## What a write costs

A commit needs three disks. With far arbiters those are all three hosts', so there one slow host slows writes, where three alone would pass it by.

The active's host draws the lead, but did so only while syncs took 30 ms or less, since a move stops writes for two syncs. So beside hosts with slower disks, an arbiter that had won an election kept the
lead, and each write went there and back. An arbiter now gives it up at 250 ms or less. `an_arbiter_gives_the_lead_even_to_hosts_with_slow_disks` failed first.

`two-at-once.toml` for 25 s with no power loss: hosts 2 ms apart, syncs of 3 ms, 400 payments a second. Three runs of each, side by side on an idle machine of 32 cores.

| Through the node, less waits for revocations, ms | p50 | p99 |
|---|---|---|
| Three hosts alone | 13.9, 13.8, 13.6 | 26.1, 25.7, 25.8 |
| With arbiters like the hosts | 14.2, 14.2, 14.0 | 27.4, 26.7, 26.7 |
| With arbiters 80 ms away, whose syncs take 400 ms | 14.7, 14.6, 14.1 | 28.5, 26.2, 27.3 |

So no write waits for them. The 0.5 to 0.8 ms that they do add was not traced. Far arbiters also cost failover time, since `store.failover_ms` must cover three round trips to them.

## Runs

| Run | Result |
|---|---|
| `two-at-once.toml`, three times, on that machine | All pass. First forward 1.75, 1.71 and 1.72 s, of which the address takes 1; p99 2.66, 2.48 and 2.33 s |
| The tester's script for [edge 3](bugs/edge-3.md) on five: both standbys lose power, or the active and one | No doubt, and the HTLC is collected |
| Random rollbacks on five, 100 seeds: two machines are away while the rest revoke states, and two or all three of those are put back | No revoked broadcast. The node came back by itself in all 50 with two put back. With three, it came back in doubt 44 times, and refused the store 6 times. A false `vouch` does make the script fail |
| The independent check with `--arbiters --floating`, half size, seed 70501, 300 s, 37 faults | No breach, but no fault took the quorum away. So faults of a majority are now never made double |
| The same, seed 70502, 600 s, 75 faults | **One miss:** 99% of channels took 18.9 s, in a backlog of 4,700 after four machines had been down. The build was barely optimised and the load average 167. No other breach |

Each run of `two-at-once.toml` counts 10 to 22 missed seconds, by which its drain is also longer. We take those for payments to wallets that were reset and call back within a minute, and did not trace them.

## What remains

- Real power loss on separate machines. The check's `schedule` and `strike` know only three.
- An arbiter serves no metrics. The hosts report on it, and nobody does while all three are down.
- An arbiter that is short of disk space is counted in the active's alert, but not named.
- `picket local` runs three.
