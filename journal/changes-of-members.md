# Changes of members

## The problem

Replacing a host at a new address took the node offline and needed edits on every machine, and three members could not become five. Raft's own answer is not enough here:
any member may start from an old disk, and so with an old list of whom to ask for its [floor](store-recovery.md).

## Seats and generations

The first design gave each new machine a new member, and made every change by joint consensus. An abstract model of it, with one log and no election, held in 7.8 million states.
It would have needed a sixth member, and hosts that are not numbered 1 to 3.

But the store already withstands a wiped disk. So a replacement keeps its *seat*, and is only the next *generation* in it. What is new is that the old machine may still run.

| Change | Steps, each one entry that must commit before the next |
|---|---|
| Replace | The seat is vacant: a quorum is as large as before, and must do without it. Then it is the new machine's |
| Add arbiters | They may connect, and catch up without a vote. Joint, once all five hold that. Five, once all three hosts hold the joint one |
| Remove arbiters | Joint. Three |

The *roster* has the machines, the voters and the goal. An operator's request only sets the goal, with the first step, and any leader takes the next. So there is nothing to resume, and undoing is another goal.

**Options that were dropped,** all by reasoning:

| Option | Why not |
|---|---|
| Replace in one step | If it never commits and one of three restarts, neither the old machine nor the new can give it a floor |
| "All three hosts" as the quorum between three and five | It meets both, and needs no joint. But one failure in that moment stops the store |
| Arbiters that vote at once, as two wiped members | Any failure while they catch up is a third |
| raft-rs's changes, which take effect when applied | A floor is about the end of a log. So the voters in force are the last in the log, and we set raft-rs's configuration ourselves |
| The voters in the image alone | A member votes before it has read its image. Each entry names them instead, in 8 bytes, from the first change on |

**Built and then cut:** a third step, in which the seat was the new machine's and still vacant. Its switch failed no test once the new machine was led only after its step had committed.

## Rules

Each has a switch, and `sabotage.rs` requires that a search of the model fails without it.

| Switch | What goes wrong | Found by |
|---|---|---|
| `roster_of_own_disk` | A host from before the arbiters takes two answers for a quorum | The abstract model |
| `no_joint_roster`, `step_before_commit` | Two quorums do not meet | Known |
| `step_before_own_commit` | One log ends in "five", the next leader undoes to three, and the first is then elected by the arbiters | Reasoning |
| `five_before_hosts_know` | Two hosts are put back, and the third never heard of the arbiters. The three go on alone | Reasoning |
| `vacant_seat_counts` | The old machine has the longest log and may not stand | Reasoning |
| `retired_machine_counts`, `retired_machine_answers` | It helps a quorum or a floor, and knows nothing of what its seat has done since | Reasoning |
| `led_before_commit` | A write rests on the new machine while a quorum's logs still name the old one | **The model.** With three steps it showed as a stall, in 16 moves |
| `unfit_pact` | A promise to one witness is still held among five, where the next process need not hear of it | Reasoning |
| `old_machine_lets_go` | The old machine ends a pact that the new one still witnesses | **The simulation.** The first design had this flaw |
| `promise_passes_to_new_machine` | The old machine's promise gives the new one a floor | Reasoning, from the last |
| `outdated_logs_give_floor`, `outdated_log_leads`, `outdated_log_is_followed` | [A former set of members runs again](bugs/former-members-run-again.md) | **The simulation** |

A wrong guess: that a change must wait for pacts to end. A pact's safety does not rest on the count, and the two hosts that replace a dead third keep theirs.
Another: a floor first covered every answer, also a joining arbiter's. One seed then waited for an entry that only that arbiter had.

Three founders send 0.6.0's frames until they hear of a roster, which needs level 2. From then on they use crash vectors, as five do.

## Checks

The model has the production `Recovery`, `Pacts`, `Doubts`, `CrashVector` and `change::next`. A seat's two machines take turns, each with its memory.
CI's 16 searches have 111,743 states in all, the largest 36,496. The eight of `make simulate` have 1,973,599, of which 1,652,564 put two hosts back at any moments as the arbiters are added.
All hold. Left out: an election together with a restart, late messages, and two changes in a row but for an undo. The simulation has those.

`store-changing` asks for random changes throughout the usual storm, strikes just after each, and brings retired machines back. It refuses no connection, so the members' rules stand alone.
Of its first 10,000 seeds 6 failed. Two were read through, and gave the two flaws above. Of the next 30,000, one failed: a new machine was put back and heard only two retired ones, of which one had been wiped.
That is two forgetful disks of three, which the storm had counted as one. It now leaves retired disks alone, and 15,000 seeds pass, with 103,295 changes and 81,318 returns of a retired machine.

## Finding each other

| Option | Verdict |
|---|---|
| Read the roster from the log | A member that needs it cannot reach the log |
| Restart each service on a new file | A takeover for each change |
| The roster in the members' greeting | Instances and parents need it too, also when their own member is down |
| **Each process keeps a connection to each member, on which both say the latest that they know** | Chosen. It polls nothing, and any certificate of the cluster's gets that far |

A roster is believed if its teller is in it and it could follow the one known, so a retired machine cannot talk its way back. TLS sessions are no longer resumed, since a resumed one shows no certificate.
The same connection finds a machine with a DNS name: the address counts once the handshake there has succeeded.

In `operator::members`, on a loaded machine and with one payment at a time, none failed. In three runs the slowest took 66 to 283 ms through adding and removing arbiters, and 134 to 337 ms through two replacements and four handovers.

One run of the independent check with `--changes` (seed 7, 240 s, a tenth of its channels) broke no promise. It had a removal, an addition and five replacements, only one of them among the faults.

## What remains

- With no quorum nothing can be changed, so the lost machines must first be rebuilt at their old addresses or names.
- With three hosts, replacing one that is well counts as a failure until the new one is whole. Catching up first would need a sixth session.
- A name server that sends two members to a retired machine is refused by its certificate, which only the same-address test shows.
- The lab has two spare addresses, and its router and proxy know only the first hosts. So no test has packets enter at a new host, runs instances by name, or replaces an arbiter at a new address on real processes.
- No test has a replacement refused because another host still copies the history.
- `MemberId::ALL`, `others` and `third` mean the hosts, and should be renamed.
