# A store member that forgot

## The problem

Raft's safety rests on disks remembering. `crates/store/tests/cluster/lost_write.rs` shows what
happens otherwise, on etcd 3.4.23: commit "new" on two members while the third is down, restore one
of the two from a backup, and start it with the third. They elect a leader and answer "old", with no
error. Under the supervisors, the same disks wait for the host that remembers, and all three then
answer "new".

## What we built, and where it left the first design

The first design had four rules: found only by an explicit init; replace any unvouched disk while the
others have a quorum; with no quorum hold back the least log; otherwise wait. Working each through
against overlapping faults changed three of them.

**Reading the log without etcd.** A restarted etcd answers no client until it has been part of a
quorum, and starting it is the very thing to be decided. `etcdctl snapshot status` gives the applied
revision, which lags the log. So the supervisor reads the write-ahead log itself, checksums
included: without them a torn last entry still parses, and overstates the log.

**Holding back is "the running pair includes the most advanced log".** Read literally, "hold back the
least" means stopping a healthy survivor when it happens to be one entry behind. It need not stop: the
most advanced member may always start, and the second may start if the least stays stopped. The unit
test walks every order of three logs, every loss of one disk, every set of surviving supervisors, every
missing host and every order of acting. No quorum lacks a committed entry, and three reachable hosts
always get one.

**Not every unvouched disk is replaced.** Once the other two have committed a write with this member
stopped, both hold every committed entry, and no election can lose one whatever the third disk says.
Replacing then buys no safety, and costs a spell with two voters after every reboot and upgrade. So a
disk keeps its seat unless something shows it to be old: it changed under its supervisor, or another
supervisor saw the member further on. Such a disk is replaced, because the leader remembers what it
acknowledged and etcd would panic.

**The holder's word is not enough by itself.** We first took it at face value. But a holder that is cut
off with member V does not know that U and H went on to a later epoch. If H then dies and U comes back
old, the holder's last head is in V's log, and it would vouch for a stale state. V cannot tell that
history from the harmless one. So an instance on U's or H's host must also have lived through it and
seen no later epoch. That is evidence and not proof, since a watch is a hint; for a disk known to be
old we ask all three instances, which is proof. The holder also knows only what was acknowledged. H may
have applied one more entry, and Raft would never repair that, so H is removed once the pair commits.

**Two voters are a case of their own.** During a replacement every commit is on both voters, so either
vouches for the other. Without this rule a power cut in that window needed an operator.

## Options turned down

| Option | Why not |
|---|---|
| A "clean shutdown" note on the disk | It is rolled back with the disk. Trust lives only in a supervisor's memory. |
| Remove a missing host at once, so that the two left vouch for each other | A partitioned host looks the same as a dead one, and would no longer make a quorum when it returned. |
| `--force-new-cluster` for the override | It drops entries past the saved commit index, which on a follower can include the last acknowledged write. The override instead lets an empty member vote once, so that the survivor commits its whole log. |
| etcd's own check for promotion | It passes at 90% of the leader's index, which on an old cluster is days behind. We wait until the learner has synced what was committed. |
| Add a replacement as a voter at once | Safe in Raft, since a new id has promised nothing, and two voters and three both need two. It would shorten the spell in which one more failure stops work. But the design says that an empty disk catches up before it votes. With today's rules the model also finds an endless wait: a newcomer that one voter does not list yet holds the other back. |
| Add the replacement before the removal | Four voters need three, and one of them is dead. etcd 3.4 has no call for a joint change. |
| `--strict-reconfig-check` | It refuses to add a member for 5 s after any other connects. Our changes follow a fresh commit. |

## What went wrong on the way

- A full store took 36 s to recover in the first test. We chose between compacting and defragmenting
  by etcd's count of bytes in use, which is not refreshed while nothing commits. Doing both, always,
  takes a few seconds.
- The holder's vouching passed its tests against a stand-in instance, and did nothing in the real node:
  the route was never served. `workloads/overlapping-disks.toml` found it, as a 15.7 s wait.
- Its next run removed a healthy leader: the absent member had returned just as the holder vouched, and
  won the election. A member that leads cannot have diverged, so it now keeps its seat.
- We took a head to be in a log if any entry held its bytes. Reading how etcd's leader logs a proposal
  showed the hole. A leader that is paused or cut off logs what it is sent until it notices, and the
  holder sends its next write to every member, with the last head in the comparison. That log then
  vouched for a head whose writes it lacked, and the one disk that had them was removed. We reproduced
  it in `a_holder_does_not_vouch_for_a_log_that_only_names_its_head`. Looking only at puts would not do
  either, since such a leader can log a swap without the one before it. Requiring the entry to be
  committed would fail the usual case, because a follower learns of the last commit late. So
  `heads.rs` follows the swaps on from the committed entries, as etcd would apply them, and the head
  must be in the log that will win the election. It also follows the alarms of a full store,
  which refuses a swap that would otherwise hold.
- The rule for two voters took the partner's list of members from its peer port. An etcd that starts goes
  through its log's membership changes again, founding included, and shows each list on the way. On an
  overloaded machine, `three_hosts_that_restart_together_keep_the_write` met a list of two: the member that
  was held back started, and **the write was lost**. That test had passed in every earlier run.
  `a_list_of_two_members_from_the_past_admits_nobody` holds such a list still. The partner's log must now also
  show no vote given since its last committed removal. A promotion cannot commit without that log.

## A second reading, and faults at random

Two lost writes had been found by luck, so we read the rules again on the assumption of a third. The
walk through every order of three logs treats all three members as voters that stay up. Most of what
follows is where that is untrue. Each fix has a test, and each cluster test was seen to fail without
its fix, except where noted.

| What was wrong | Fix |
|---|---|
| **A write could be lost.** One of two voters came back with a disk from before the removal, and was started. To that disk, the removed member is a voter, and it may still run on a frozen host. The test shows the start, not the loss, which needs the other voter to die in the next second. | The disk must know of the removal or be as advanced as its partner, or the third host must show that the removed member is gone or stopped. |
| **A write could be lost.** A disk swapped under its running member stayed vouched for, if the copy was newer than the last sighting but one. A member that serves no clients yet is never sighted. | The folders' inodes are compared at exit. A copy written over the files in place is still judged by sightings alone. |
| **An endless wait**, new with the fix above this section. A voter's host died, and the other voter logged a promotion that could not commit. The first came back with the least log, and was held back for a learner. | A member that is of no use to the most advanced one gives way to the one that is held back. |
| **An endless wait.** The second log belonged to a member that could not open its database. | The same. |
| **An endless wait.** A learner had the most advanced log, so the two voters were never both started. Shown by a unit test only. | A voter starts if its partner's log is no shorter, or the learner's also shows two voters. |
| A list of two voters from the past passed if a later removal had left two others. Not reproduced. | A list that names a member which the log removes is from the past. |
| The member that a holder's word did without kept its seat by winning *any* later election, so it could have diverged first. | Only the first election counts. |
| That member was removed even when it had returned and was half of the quorum. | The removal waits until the other two vote and run. |
| A swap that a full store had refused counted as reaching its head. Shown by a unit test only. | `heads.rs` follows the alarms in the last two segments. |
| An election called for a starting member's vote lost its first request in 13 of 15 runs, probably in the connection to the dead process. That cost etcd's own timeout, and made a test fail under load. | The candidate stands again after 500 ms. |

Giving way makes the choice between two members depend on what a third says, and two supervisors can
hear different things. So a supervisor that counts on another member staying stopped first reports
itself as running, and then decides again. We turned down a rule that reasons from each log's commit
index about a pending promotion: it cured one wait of the three, and etcd does not always write that
index at once.

Two smaller changes have no test that always fails without them. A write now separates a removal from the next
addition, which timed out in 2 of 319 replacements (and in none of 121 since); the leader drops a change until it has
applied the one before. And an override of an empty disk now waits for another member's list to hold
still for 500 ms. The operator's test hung twice. We first blamed a list that came too late, and added
retries. With those made tight it hung in 2 of 12 runs: the list was taken as that member started, the
join failed, and the override was used up.

`torture.rs` kills, freezes and restarts members and hosts, and swaps one disk a round, under a client
that keeps swapping the head. It cuts no links, and its holder never changes epoch.

| Code | Rounds | Result |
|---|---|---|
| Before these fixes, with milder faults | 346 | One endless wait (below), and no lost write |
| With the wait for a missing host taken out | 12 | A lost write in 1 of 6 seeds |
| With nobody held back | 23 | A lost write in 2 of 8 seeds |
| With the holder's head unchecked | 8 | Not caught; `lost_write.rs` has the tests for it |
| With the fixes above, as they were added | 317 | **One lost write** |

That write was lost in seed 702, by a rule that the reading had passed. The holder's word started an old
disk because its *partner* had the head. The partner had yet to start. The member taken for absent was
starting in that instant, lagged too, and the two made a quorum. Announcing a start had made that easier
to meet, but a frozen member that woke would have done the same. A disk that lacks the head now needs its
partner running, and the head in the third log if that supervisor answers. A unit test holds the rule; a
seed does not replay the timing. We turned down requiring the head on the restarted disk itself: that is
safe, but an old disk beside a dead host is the case that the rule exists for.

In 136 of those rounds, on an overloaded machine, writes resumed 1.5 s after healing (3.8 s at worst).
Three members served after 2.3 s (10.7 s at worst, of which etcd's retry of its announcement is 7 s).
Random faults found none of the table's bugs, and never made a member give way: those windows are too
narrow. Reading found them.

### Quarantine

That fix left a window: the absent host is silent, its lagging member still runs, and it returns before the old
disk has caught up. We first wrote that down as a limit, believing that nothing keeps a running etcd from one of its
voters. `an_old_disk_makes_no_quorum_with_a_silent_member_that_wakes` holds the window open, and read the old value.

| Option | Verdict |
|---|---|
| Evidence that the absent member has the head, from the partner's view of Raft | Covers an honest disk that lagged, and refuses the old one that the rule exists for |
| `--peer-cert-allowed-cn`, or a revocation list | They guard only incoming connections, and the member would still dial out and vote |
| A dead proxy for the absent host | Go sends no loopback traffic to a proxy, so the store's tests could not show it |
| **Trust the partner's own certificate instead of the authority** | Chosen, and the only one built. Go accepts a leaf that is itself a root, in both directions |

etcd reads the file once, so the member restarts when it has caught up, which costs a few tenths of a second more.

## A model check

Every lost write above was found by reading or by luck, so `crates/store/src/admission/model` searches for the
rest, with stateright. It calls the production `with_quorum` and `without_quorum`, and the code that judges a list of two
voters. What a supervisor does with a verdict is written again in the model, and can drift from the product.

| In the model | Left out |
|---|---|
| Terms, votes, logs, and membership that changes when it is applied; learners; removed members that are refused | Messages in flight: an election or an append is one step. Snapshots and trimmed logs |
| Any number of restarts, which may lose a commit index. Any step may be put off and any question go unanswered, which stands for partitions and pauses | A member that dies for another reason than its removal. A leader that loses an entry which it has sent, except as a disk that forgets |
| A disk that is wiped, or goes back to any start of its log, noticed or not | A copy with entries that were later overwritten. Sightings, which only ever condemn a disk |
| Lists of members from the past; answers, announcements and starts at different moments | Time between the proof of a quorum and a change of membership. Founding and overrides |
| The holder's word, quarantine, removal and replacement | A holder that has been superseded, or whose acknowledgement is late. What a member that has diverged serves, or acknowledges, until it is removed |

Another disk may forget as soon as the first has caught up or been set aside, which is sooner than the manual promises.
The first to forget is always the second host's, since hosts differ only in who wins a tie. From every state, one
fair run with no faults must end whole or in a listed wait. Other fair runs are not tried.

### What it found

| What was wrong | Fix | Shown by |
|---|---|---|
| **A write could be lost.** A disk forgot only a vote, tied on its log, and started as the most advanced. Its term then had two leaders. | A tie goes to a member that stood for election, unless this disk has voted since. | The model and a unit test |
| **A write could be lost.** Only a start beside a safe partner was announced. A lagging member that was admitted on other grounds still looked stopped, and a forgetful one counted on that. | Every start is announced, and decided again. | The model; on real etcd, the start but not the loss |
| **A write could be lost.** The member that a holder's word did without had won terms with votes that the old disk forgot. If it returned before its removal, its log beat the new writes. | The partner is first moved on to a later term. | The model. On real etcd, the store stopped answering in 2 of 3 runs without the fix |
| **A write could be lost.** A disk had the holder's head but was behind its partner. With the absent member it gave a term a second leader, or undid a removal. | Any disk that is behind its partner starts second, in quarantine. | The model and unit tests |
| **A write could be lost.** A promotion committed without the learner, which still listed two voters. An old disk started on that list, and the two were a quorum. | A learner's list counts only if it or the disk is as advanced as the other voter. | The model and a unit test |
| **An endless wait.** A removal left a member that had diverged as one of two voters, or took away the only disk that had a write. | A removal waits until both others have what is committed. | The model |

Three fixes were wrong at first, and the model said so:

- Ordering tied logs by term held a voter back for a learner that had merely heard of a later one.
- A leap of 1,000 terms could itself be forgotten, and made again to the same term. So it goes at least to the clock's
  milliseconds. It is read back from the partner's log, so nothing rests on the message that asks for it.
- Refusing every learner's list left a voter waiting whenever the learner was ahead.

Quarantine is now the usual way to start on a holder's word, since a leader logs what it cannot commit. It costs 0.5 s,
and its restart put the removal off by 2 s. In `overlapping-disks.toml` at a tenth of its size, 99% of channels resumed
7.0 s and 7.3 s after that fault in two runs, on shared cores. We have no run from before to set beside them.

### Bounds

| Elections | Writes | Other entries | Removals | Disks that forget | Holder's words | Stale surveys | States | Run |
|---|---|---|---|---|---|---|---|---|
| 2 | 2 | 0 | 1 | 1 | 0 | no | 195,549 | `make test` |
| 2 | 1 | 0 | 1 | 2 | 0 | no | 367,088 | `make test` |
| 1 | 1 | 0 | 0 | 1 | 0 | yes | 135,737 | `make test` |
| 1 | 1 | 0 | 1 | 1 | 1 | no | 656,452 | `make test` |
| 2 | 1 | 0 | 0 | 1 | 1 | no | 780,856 | `make test` |
| 3 | 3 | 0 | 1 | 1 | 0 | no | 3,377,402 | Once |
| 2 | 2 | 0 | 2 | 2 | 0 | no | 8,805,747 | Once |
| 2 | 2 | 0 | 0 | 1 | 0 | yes | 4,396,677 | Once |
| 1 | 1 | 1 | 1 | 1 | 1 | no | 6,054,871 | Once |
| 1 | 1 | 0 | 0 | 1 | 2 | no | 1,483,124 | Once |
| 2 | 2 | 0 | 1 | 1 | 1 | no | 23,520,677 | Once, in 7 minutes |

The five in `make test` take about 34 s on two shared cores, with the runs that take a rule out. Eleven of those must lose a write,
as must two disks that forget at once, and one must wait for ever. The learner's list and the wait before a removal
show only at the larger bounds, so a larger one may well find more. Two holder's words with a removal did not finish.

## Still open

- After a holder's word has removed one member, a wiped disk among the two voters waits for an
  operator, with all three hosts up. An empty disk never starts under an old member id, and no quorum
  can give it a new one. The torture test found this, so its rounds with a holder wipe nothing.
- The note that a member must be removed is on one disk. We turned down a copy on the partner's: a stale
  copy would remove a healthy member while the first host is down.
- A learner that is ahead of both voters, and has its promotion without knowing that it committed, still holds
  a voter back until an operator overrides it. That needs a leader to lose the end of its log.
- A member that runs while it is removed can help to commit entries that follow its removal, so for an instant a write
  is on one of the two voters. The model leaves out a leader that does so, and
  `a_member_that_leads_past_its_removal_can_lose_a_write` shows the loss. No log shows whether it happened.
