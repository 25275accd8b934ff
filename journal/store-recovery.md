# A store member that withholds its own vote

This replaces the etcd supervisor of [forgetful-disks](forgetful-disks.md) and
[store-elections](store-elections.md). That supervisor's last commit is `8553eed`.

## The problem

etcd cannot run without voting, so the supervisor steered it from outside: it parsed etcd's log, forged
Raft messages, and removed and re-added members. Three rounds of repairs each found new ways to lose a
write, and the worst resumption in the three independent checks was 10.9, 23 and 14.5 s. With one host gone, a
clean reboot of a second needed an operator.

## The library

| | raft-rs 0.7.0 | openraft 0.10.2 |
|---|---|---|
| Upkeep | Released in March 2023, and few commits since | Active; the API may still change |
| Advisories | protobuf 2.28 can crash on nested input; fxhash is unmaintained | None |
| Runs inside a synchronous, seeded simulation | Yes | No: its engine is private, and its API is async tasks |
| An earlier acknowledgement can be voided | Yes, by replacing a `Progress` | No |

The figures are the prototype's. The third row decided it, since the production member has to be what is simulated.
The protobuf advisory concerns parsing, and we never parse it: messages and entries are copied into types of our own,
and no entry is ever a change of membership. The version is pinned, because the rules write public fields that are no contract.

We never call the library's `tick`. Its one timeout cannot serve both a dead leader and a slow election, and it
draws from the thread's random generator. `election.rs` is 70 lines in its place.

## Where the design changed on the way

**The parent's word is a floor, not a verdict on the disk.** The first design had the parent check that the disk was unchanged
(sizes, times, inodes), and hand back the phase. That check is a guess about a file system, and the log library may drop a
damaged last record without anything changing on the disk. Instead the member writes its term and last synced entry to its parent's memory
before each acknowledgement, and the next process takes that as its floor. There is then nothing to check, and a disk that
was wiped or rolled back under a living parent is covered too.

**A goodbye is a pact.** It was first a mechanism of its own, with a rule that the member must have stopped voting. But a
member that ignores everyone but its witness may go on voting, and sometimes has to: if it alone has the dead leader's last entry, it must
be elected to give the witness that entry. So a goodbye is a pact made without waiting, and there is one mechanism to check.

**One witness at a time.** A goodbye to both others looked more available. On paper it loses a write: the member comes back on
the word of one, commits with it, restarts from an old disk, and the other, which has been away, still vouches.

**Pacts are state, not messages.** Promise, dissolve and let-go messages failed on paper when a repeated let-go met a later promise. Each
report now carries what the sender promises at present, and a count of releases that the witness echoes within the session.

**A pact counts only once the witness's log has reached it.** The floor is then simply the witness's own log, and can never
name an entry that only the missing host has.

**Two known losses wait.** A disk that is empty, or behind its parent's word, says so in its answers. Two such answers give no floor.

**After an accepted loss, a returning host can hold a fork.** Raft acknowledges anything below its commit index without
looking. The member looks, and sets its disk aside if the leader's log contradicts what it has committed.

## The pact's delay

`lab/quorum/examples/pact_delay.rs` runs the production members through the same random faults for each delay. A fault strikes a random host,
and its length is log-uniform from 1 s. No operator acts. Cells are seconds an hour with two hosts up and no commit.

| Faults | Mean gap; longest | Hours | 2 s | 10 s | 20 s | 30 s | 50 s | Never |
|---|---|---|---|---|---|---|---|---|
| Power loss, reboot, crash, partition, freeze | 30 s; 120 s | 30 | 388 | 364 | 340 | 339 | **321** | 300 |
| The same | 120 s; 1,000 s | 60 | 484 | 482 | 476 | 472 | **468** | 441 |
| Power loss and reboot only | 30 s; 120 s | 30 | **412** | 442 | 458 | 479 | 484 | 490 |
| The same | 120 s; 1,000 s | 60 | **541** | 555 | 574 | 588 | 596 | 747 |

An earlier build, in which a goodbye's pact lasted until the third host returned, gave 246, 212, 191 and 188 for 2, 10, 20 and 60 s
with all five faults 10 s apart and at most 20 s long.

We had guessed 2 s, and that was wrong for the random campaign's mix. A pact pays only if the next fault is a power loss and that host
returns first. It costs whenever the missing host kept its memory and returns first, which is three kinds of fault in five. So the delay
is 50 s, the longest that has the pact in force well within a minute. No pact at all is better still in that mix, but its faults
all end: with a host gone for days, each power loss would need an operator. For the same reason a goodbye's pact now ends as soon as its
member is whole again, unless the 50 s have passed.

**Measured again** with today's members, for 6 hours of faults 30 s apart and at most 120 s long:

| Faults | 2 s | 10 s | 20 s | 30 s | 50 s | Never |
|---|---|---|---|---|---|---|
| All five | 396 | 365 | 373 | 345 | 358 | 318 |
| Power loss and reboot only | 416 | 475 | 489 | 501 | 519 | 508 |

A pact can safely come at any time: the model has no clock, and the simulation waits under 600 ms. But 2 s costs 11% more time offline in the first mix, and saves 20% in the second.
No delay helps two hosts that lose power together. It stays at 50 s, and [arbiters](arbiters.md) end both waits.

## Slow disks

**The leader applies what two other disks have.** raft-rs hands over a committed entry only once the member's own disk has it, so
one slow leader slowed every commit, and the plan was to move the lead off a slow disk. But a committed entry is on two disks, whichever they are. The member applies
from the commit index itself. With 90 ms syncs on any one member, a commit through that member takes under 10 ms in the simulation, and
the lead can stay with the active instance.

**A candidate asks for votes while it syncs its own**, and counts none before that sync has ended. On two 400 ms disks, a dead leader to
the next commit takes three syncs instead of four. Before that change the test also showed a second election: the voter had taken the dead leader's last report for
a quick disk, and given the candidate too little time. Only members heard within the failover time now count.

## The simulation

`lab/quorum` runs the production members over simulated links and disks. Its first version passed its first 30,000 seeds, which
said little: with the pact's rules taken out one by one, it still passed 3,000 seeds for five of the seven. A flaw there needs two more faults before a write is
really lost. So it now also checks, after every step, that no two members' floors lack a commit or a leader's term, and has a fault that brings a
host back just as the witness goes. That fault at first crowded out the others, so that two rules were no longer caught; it now comes only in a third of the seeds.

None of that found the flaws that [the model check](store-model.md) then did. The worst came from two choices above that were each sound: a promise's standing was fixed when it was made,
and a leader commits without its own disk. We had argued on paper that a witness that is whole again holds every commit made since the promise, which is true only of those that it synced.
