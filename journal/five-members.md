# Five members

## The problem

Three members cannot go on without two, and cannot tell two power losses from two disks that were put back ([edge 3](bugs/edge-3.md)). So two standbys that lose power
for 2 s put every channel in doubt. Two more members end both limits, but [every rule of recovery](store-recovery.md) said "both others" or "the third".

The aim: any two of five may be lost, cut off, restarted, wiped or put back together, with no write lost, no doubt and no operator. Three failures stop the store safely.
This entry is the protocol and its checks. [Arbiters](arbiters.md) has the programs, and the runs on them.

## One protocol

With `2f + 1` members, a starting member takes its floor from any of these. `Settings::members` is the only input.

| Floor | Three | Five | Sure |
|---|---|---|---|
| `f + 1` others that are sure and at their own floors | Both | Three of four | Yes |
| All others in any phase, unless `f + 1` disks are known to have lost data | Both | All four | No |
| The `f` witnesses of a pact | One | Two | If they are |
| The parent | | | If it was |
| An operator | | | No |

Doubt and its notice are as they were. Two things differ by count, both because one of five may never hear of a restart: how an earlier process is fenced, and whether a
pact is inherited. Five members use new last variants of the frame's types, so three still send 0.6.0's bytes.

## Fencing an earlier process

Leader A has B's acknowledgement of a write. B is wiped, and takes its floor from C, D and E, which lack it. C then acknowledges it, and A commits on A, B and C.
Now B, D and E are a quorum without the write. Votes have the same flaw. It takes one restart.

| Option | Verdict |
|---|---|
| Wait for all four to greet, as three do | No member could restart while one is away |
| Have the answerers raise their term | An election at each restart, and it does not cover a vote in a term that none of the three has seen |
| Crash vectors of counters, which recovery merges | A counter needs a place that does not go back, and each start would have to learn its own first |
| A round that the leader begins at each new session of any two members | Needs no numbers. But one link that flaps faster than a round trip would stop all commits |
| **Crash vectors of the random incarnations, compared for equality** | Chosen |

Only the last was built. Each frame names the process of every member that its sender last met, in up to 55 bytes. Two supporters count together only if each names the
other's process. One of the three that gave B its floor is in any quorum with the old B, and names the new. If that one has restarted too, it names nobody, which also
disagrees. So nothing has to be remembered or ordered.

The cost: two followers whose link has been down since one of them restarted do not count together. That matters only once two more members have failed.

## Pacts

We had meant to give five no pacts. But with the members in three zones, a lost zone often takes two. Any reboot of the rest would then need an operator and raise doubt, for as
long as the zone is gone, where three hosts alone need neither. So a pact has `f` witnesses, all of which must answer, and any one of which can let go.

A process that hears three of four cannot tell which pact binds it: C may hold a promise to C and E, and D one to D and E, while E is silent. So a pact with two witnesses is not
inherited, and a witness honours it only for the next process that it meets. The cost is a wait if that process loses power again before it is whole.

## Counterexamples

Each rule has a switch, and `sabotage.rs` requires that its test fails without it.

| Switch | What goes wrong | Found by |
|---|---|---|
| `vote_outlives_session` | C votes for B, is put back, and reconnects to B. B now has C's new vector, which agrees with the next voter's, and counts the old vote. The term can have two leaders. With three, one vote had always ended the election | **The model**, in 6 steps. The first design had this flaw |
| `old_ack_counts`, `old_vote_counts` | The case above | Reasoning; shown in the model and on the production members |
| `unmet_process_counts` | The same, after the member that answered has crashed | Reasoning; shown in the model, as are the next eight |
| `greeting_is_meeting` | A dead process's late greeting makes C name it again | |
| `minority_answers` | Two answers miss a quorum | |
| `any_quorum_answers` | B and C are put back, and B counts C among its three | |
| `answers_of_any_age` | B asks C while both have forgotten. C recovers, A is put back, and B asks A. All four have answered and none had the write, though never more than two disks had forgotten | |
| `one_witness_of_two` | The other witness led, and alone has the write | |
| `witnesses_of_two_pacts` | Halves of two pacts pass for one | |
| `promise_serves_twice` | The process in between was not bound, and helped a commit | |
| `successor_repeats_promise` | Its new promise keeps the old one's standing | |
| `unsure_vote_forgotten` | A loading candidate counts an unsure vote, becomes sure, and is elected with no notice | Reasoning. Only a test of the rule itself shows it, as the model has no loading. We have no run in which it hides a loss |

**One rule was not needed:** taking the three shortest logs of four sure answers. Removed, it failed nothing, since the next leader's first entry passes any floor. It is gone.

**One bug was not about five:** [an image that stopped the store for 20 s](bugs/image-during-install.md).

## States explored

The model is [that of three](store-model.md), with the production `Recovery`, `Pacts`, `Doubts` and `CrashVector`. For three members, each of CI's 16 searches finds
exactly as many states as before the change. With five, every state must also raise no doubt if no more than two were ever down, and must resume if the most advanced members then go for good.

A restart brings four sessions and four answers in any order. So a script names the faults and their order, and the search puts each at every moment, often after an opening.

| Search | States | Runs in |
|---|---|---|
| Any member loses power, on any disk, around a write | 122,349 | CI |
| A follower is put back, with a late message | 78,660 | CI |
| Two followers; a follower and a leader that has not synced | 328,019; 153,093 | CI |
| A voter is put back | 41,745 | CI |
| Three lose power and two are put back; all three are, and no loss may be hidden | 9,680; 452,258 | CI |
| An operator confirms a disk | 96,713 | CI |
| Six searches of pacts | 131,990 | CI |
| Three openings that each aim at one rule | 45,230 | CI |
| Two are put back during a write: one twice; follower, leader; leader, follower; two followers | 11,591; 2,125,351; 1,208,662; 4,663,759 | `make simulate` |
| All three copies of a write are put back, two at a time | 2,573,081 | `make simulate` |
| A witness crashes during a pact | 233,937 | `make simulate` |
| Two are put back during an election | 170,352 | `make simulate` |

All hold. CI's share takes about a minute of one core. **Two wider searches did not finish**, and had found nothing: two followers put back before any has the write (stopped at 15 GB),
and the election with the first voter still asking (out of memory at 20 GB). **Left out,** beyond what the model of three leaves out: two elections, a pact with an
election, and a pact while three disks forget. The simulation has the first two.

## The simulation

`store-of-five` runs the usual storm in even seeds. In odd ones it strikes two members at a time, three times over. Nobody may become unsure, and the other three must commit within 2 s while the faults last.
`together-of-five` runs the log on five, and ends with two machines lost, which may cost neither 3 s nor doubt, or with three members, which must raise it.
40,000 and 3,000 seeds pass. In the scripted runs, each pair's loss costs under 400 ms of simulated time.

The first version of the odd seeds began the next storm once all members reported health, which a member that was cut off 80 ms ago still does. Seed 283 so had three failures. It now waits for the faults to end.

## What three failures cost

| Case | The store |
|---|---|
| Two are away, and a third's process crashes, or it reboots cleanly, or it loses power after 50 s | Resumes when the third is back, with no doubt |
| Three lose power, and all return | Resumes in doubt |
| Three lose power, and one stays away | Waits for it, or for `confirm disk-not-restored`. The write may be on those three alone |
| Three disks are known to have lost data | Waits for an `override` |

A member that is still loading or catching up counts as failed. So does one that is rebooting when two return from a power loss: they may then hear all four before it is sure, and raise doubt.

## Changes of members

They have [their own entry](changes-of-members.md).
