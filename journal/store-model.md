# Trying to break the store's rules

The rules of [store-recovery](store-recovery.md) had passed the random simulation, but 8 of their 21 sabotage
switches passed 8,000 seeds too. So that said little about pacts. The rules were then read afresh, and
model-checked. The claim: with at most one disk forgetting at a time, no committed write is lost, and the store resumes.

## What was wrong

The random simulation had found none of these.

| Flaw | Found by | Fix |
|---|---|---|
| **A write could be lost** through a witness that had crashed as leader | The model; then reproduced on the production members | Each process of a witness takes the promise afresh |
| **A read of the latest state could be stale** | Reading; then reproduced on the production members | No read's tag is used twice |
| A term could have two leaders, by a vote on a restored disk | Reading; then shown in the model | A start spends the vote, whatever the disk says |
| A term could have two leaders, by a member that was whole too soon | Reading; then shown in the model | It is whole only once the floor's term is synced |

**The lost write.** A pact rested on "all that the member helps to commit is on its witness's disk". That is false when the witness
leads, since a leader commits on the other two disks without its own. U says goodbye to the leader V. A write commits on U and H. V's process
crashes before its sync, and is whole at once on its parent's word, rightly: it had acknowledged nothing. U repeats its promise, with the standing of
before the write, and V takes it. U comes back with an old disk, V vouches, and the two are a quorum without the write. It takes
one crash with a sound disk, and one disk that forgets. Reading had missed it: the parent's word and the pact are each sound alone.

A promise now carries its maker's present standing, only a whole member makes one, and a witness's process keeps the first that it gets.
Having the leader's parent remember unsynced entries would also close this run, but a crashed leader would then wait for entries that may be nowhere.

**The stale read.** A follower asked again for a read under the same tag. raft-rs keys its pending reads by tag, and an answered heartbeat
releases every read queued before that tag's. So with a retry queued behind a newer read, an answer to the *first* heartbeat released both,
although a new leader had committed meanwhile. Held-up links are enough, with no restart.

**The two leaders** each need three or more restarts within one term, and we doubt that either would ever have happened. The fixes cost a line each.

**One rule was not needed:** that a witness be whole. With the present standing in the promise, a witness that has reached it has all that its
maker helped to commit, whatever its own disk forgot. The rule is gone, and every figure below is without it.

## The model

`lab/quorum/tests/members/model` searches breadth first with stateright. `Recovery`, `Pacts`, `Memory` and `spent_vote` are the production
code. Raft, the sessions and the few lines of `Member` that call those rules are written again, small. Each run starts with a leader and three whole members.

- A restart has a living parent (a *crash*) or a new one (a *power loss*). Its disk is sound, or, if no other is still forgetful, has any
  shorter log with any lower term, down to nothing. A *backup* can also come back after the disk has gone another way.
- A pact may be made with either member and released at any moment, which covers the timed pact and the goodbye.
- A leader's entries, a candidate's vote and an adopted term are unsynced until a step of their own. A dead process's messages can arrive until the next session.

In every state: no two commits conflict, and no leader lacks one or could be elected without one; no term has two leaders or could get a second; and with
no more faults, three members become whole and commit. Looking one election ahead saves an election in the bounds. Each election also makes an entry.

| Pacts | Writes | Elections | Crashes | Power losses | Also | States | Runs in |
|---|---|---|---|---|---|---|---|
| 1, at any moment | 1 | | 1 | 1 | | 614,429 | CI |
| Between the followers | 1 | | | 2 | | 49,530 | CI |
| With the leader | | 1 | 1 | 1 | | 518,652 | CI |
| With the leader | 1 | | | 1 | A late message, a replaced session | 135,024 | CI |
| With the leader | 1 | | 1 | 1 | A true `confirm` | 110,378 | CI |
| 2, with each other | 1 | | 1 | 1 | | 430,417 | CI |
| | | 1 | 1 | 1 | | 213,007 | CI |
| | 1 | | 1 | 1 | An unsynced follower | 70,046 | CI |
| Three openings that each aim at one rule | | | | | | 112,464 | CI |
| 2, at any moment | 1 | | 1 | 1 | | 10,940,752 | `make simulate` |
| 1, at any moment | 1 | | 1 | 2 | | 4,905,597 | `make simulate` |
| 1, at any moment | 1 | | 1 | 2 | A true `confirm` | 6,192,671 | `make simulate` |
| 1, at any moment | | 1 | 1 | 1 | | 7,038,545 | `make simulate` |
| 1, at any moment | 1 | | 1 | 1 | A late message | 7,613,825 | `make simulate` |
| 2, with each other | 1 | | 1 | 2 | | 3,442,619 | `make simulate` |
| 2, with each other | | 1 | 1 | 1 | | 2,590,530 | `make simulate` |
| 2, both with the leader | 1 | | 1 | 2 | | 5,082,728 | `make simulate` |
| | 1 | 1 | 1 | 1 | | 3,024,049 | `make simulate` |
| | | 1 | 1 | 1 | A backup | 2,266,645 | `make simulate` |
| | 1 | | 2 | 2 | An unsynced follower | 1,891,304 | `make simulate` |

All hold. On a busy machine CI's share took under a minute of one core, and the rest 16 minutes. Each further kind of step multiplies the
states by 5 to 20, so there is no one search of everything. The production types are opaque, so states that differ only in the members' names count separately.

**Left out:** any combination that is not in the table, such as two elections; snapshots, reads, pre-votes, passing the lead, and torn writes, which only the
simulation has; a session that is open at one end only, or a question that is held up; time, and so when pacts are made and how soon the store resumes; two disks that forget
at once; a false `confirm`, and `override`.

## Each rule, removed

`lab/quorum/tests/members/sabotage.rs` runs one test with each switch, and fails if a switch in `crates/consensus` is not on its list.

| Switch | Leads to | Caught by |
|---|---|---|
| `no_asking_both`, `no_fence_first` | A lost write, in 6 and 9 steps | The model |
| `parent_trusts_disk` | A lost write, in 4 steps | The model. For a while it seemed not to: the switch also keeps the store from resuming, and the search reported only one broken promise, in a hash map's order. It now reports all |
| `terms_tell`, `reign_is_kept_whole`, `forgotten_is_kept` | A snapshot replaces a write that it lacks | The model of [histories](bugs/ops-7.md) |
| `last_reign_tells`, `no_reign_is_kept` | The same | A scripted case |
| `any_author`, `reigns_uncompared`, `signatures_unread` | Two histories of one term are mixed | A scripted run |
| `no_ignoring`, `no_letting_go`, `no_inherited_pact` | A lost write, 6, 7 and 10 steps after a pact | The model |
| `pact_before_floor`, `unripe_pact`, `parent_forgets_pact` | A lost write, in 8, 8 and 10 steps | The model |
| `no_raising_term`, `no_spending_vote`, `disk_keeps_vote`, `whole_before_term` | Two leaders in a term | The model |
| `no_asking_again` | The store never resumes | The model |
| `no_floor_for_votes`, `no_floor_for_standing`, `no_record_checksum` | A lost write or a damaged state, within 200 seeds in three tries each | The simulation, with up to 5,000 seeds |
| `no_waiting_for_sync`, `no_voiding_acks` | A quorum that lacks a commit, or a panic, within 10 seeds | The same |
| `no_ending_sessions` | A dead process is heard. The simulation panics in about one seed of 1,500 | A scripted run |
| `no_count_of_losses` | Two empty disks do not wait | A scripted run |
| `no_fork_check` | A host that returns with writes that were given up is not rebuilt | A scripted run |
| `override_ends_pact` | A lost write | A scripted run |
| `read_tag_reused` | A stale read | A scripted run |

## Two ways round the rules

Reading how `crates/store` carries out the effects showed two, which 0.4.0 shipped with.

**`override` ended a pact** without the statement that its witness is off. A witness that was only cut off then vouched for an old disk, and a
commit was lost: `override_ends_pact` replays it on the production members. The command now refuses, and names `confirm witness-is-off`.
A member that has lost its memory cannot know whether it had a pact, so every order also states that the missing host is off. No rule can replace that
statement, since a witness that is cut off cannot tell an old disk from a sound one. It is now checked as far as it can be: an order is refused while the third member hears the
missing one, or while that one's port accepts a connection, as a frozen process's does. Letting a promise expire would have rested a write on a clock.

**An image that appeared on an empty disk was taken for `init`,** and the parent's memory was cleared, so that three empty disks would not count as three losses. A backup
that was being copied in passed for that, and `confirm disk-not-restored` was no longer refused. Worse, and not seen at first: `init` under a member whose disk had been wiped
threw away its floor. Clearing only for a founding image is not enough, because a young backup's image is one, and can arrive before its log.
So nothing clears the memory now, which is what the model always assumed. A process whose disk holds only a founding image, under a parent that never had a floor, just does
not count it as a loss. It still refuses the `confirm`.
