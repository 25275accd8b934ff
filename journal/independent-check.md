# Checking the promises from outside

## The problem

The lab's judge shares code and assumptions with the node: it decodes the node's log with the node's
own types. A mistake in both would pass. The check had to reach its verdicts another way.

## Options

| Option | For | Against |
|---|---|---|
| Judge the lab's payment events again | Little code, a small record | The lab has already decided what a message meant |
| Follow BOLT 2 from the messages themselves (chosen) | Needs only the BOLTs; numbers, balances and the ledger are derived afresh | 70 MB of record a minute |
| Write peers of its own | Shares nothing | Stock LDK is a better witness than a new implementation |

Only the second was built. It is in Python, so it cannot borrow a type from the node by accident. It
reads the wire while the lab writes it: the verdict on 620 s came 13 s after the run's end.

## What went wrong

- **A false alarm.** The first run reported a superseded host that spoke for 6 s. The peer was a slow
  reader, the times came on its exact 50 ms beat, and the lab's packet capture had seen nothing. So
  these were times of reading, not of arrival. The likely cause is that the kernel drops its stamps
  when it compacts a full receive buffer; that was not confirmed. The check now leaves slow readers
  out, and a run fails on the capture's count too.
- **A run that proved nothing about time.** Seed 8101 first took 13.6 s and 11.4 s for 99% of
  payments, at a load average near 100. Both delays began before their faults, and the lab itself
  started 9.7% of payments late. The same seed, with the lab on time, took at worst 6.4 s.
- **The lab's verdict is no use in these runs.** Its ledger assumes one fee for all channels and no
  operator's closes, so the clients' work shows as mismatches, closes and failures. Only its two
  audits are kept.
- **Planned times are not the faults' times.** On separate machines the strikes ran up to 3 s late, and
  each host kept its own schedule. A list with one handover 80 ms late blamed the node for two API errors.
  So before the first run of seed 9402 it was settled that the list gives the recorded times. By the planned times that run has the
  same breaches and three more: work with no quorum, where a strike came 1.6 s late, and two takeovers
  without a cause.
- **Nor are the hosts' clocks the lab's.** Each clock step left a host a little off, until it was over 0.1 s. So two
  handovers were listed 20 ms after their takeovers, which then had no cause. Since that run, each host's offset is
  measured at the start and taken off.
- **A close of no channel.** A partition cut an opening as the peer signed, so the node never funded it. LDK gave up
  2,016 blocks later and broadcast its commitment anyway. The rule was changed after that verdict, to count an opening
  from the first broadcast of its funding, and both records of `99638bd` were judged again by it.
- **The node's wallet was empty** until seed 9301, so it could not have claimed an HTLC of its own
  commitment. Nothing showed that, because payments on closed channels were not judged.
- **One HTLC output, several payments.** An unspent output shows only its amount, and the first rule for
  closed channels gave it to every payment of that amount. A rehearsal showed it.

## A cheat that no node could punish

The first rule counted a commitment as revoked once the peer had sent the secret. Seed 9402 broke it with a
secret that arrived as the quorum went, which promise 7 excludes and no design can meet. The rule was wrong.

| Option | Against |
|---|---|
| Ask the store whether the revocation committed | Needs the node's own types, and excuses a node that never stores secrets |
| Excuse any cheat near a listed fault | Rests on the list's times, and excuses older states and secrets that were stored |
| Excuse it if the node never acted on the secret | An idle channel shows nothing, so this also excuses a node that drops secrets |
| That, and only if its host signed nothing from 1 s later on any connection that it then had (chosen) | Still blames the node if the secret was lost on one link alone, which errs on the strict side |

An excused cheat is then held to more than before: its payments used to be written off as forfeit, and the
node's own output on a peer's commitment was not checked at all.

## A schedule that was lost

Up to `99638bd`, the scripts that drew and struck the faults on separate machines were not in the repository, and
they are gone. They did not draw as `plan.py` does: it gives seeds 9402 and 9503 156 and 171 faults where they gave 169
and 157, and none at the times of the breaches. **So later runs of those seeds have the same load and other faults.**
`schedule.py` and `strike.py` now do the job, and the two sequences that broke promise 5 were rebuilt from their
descriptions below, as fixed cases in every long schedule. On `ec892b4`, alone in 170 s of load:

| Case | 99% took, in the lost runs | Rebuilt |
|---|---|---|
| Two voters | 12.7 and 12.8 s | 10.9 and 11.7 s. Before the wiped host was given a slow disk, it got its vote in time: 3.3 s |
| A cold quorum | 14.4 and 15.6 s | 5.4, 5.5 and 6.4 s |

**The second case did not fail as it had,** so passing it proves less. Its members committed 3.2 s after their start, where the lost runs
took 6.5 s. The lead-up may differ, and so may the processors.

Roles could have been resolved as each fault struck, as the lab does. But three hosts that decide alone can disagree, and wipe
two disks, and power has to be cut from outside. So the schedule names hosts, and adds handovers to make its guesses true.

## The runs

All had 4,000 channels and at least 400 payments a second. [The manual](../docs/internals/check.md#results) has the last.

| Commit | Where | Seed | Time | Faults | Result |
|---|---|---|---|---|---|
| `d476d2a` | One overloaded machine | 8101 | 240 s | 15 | Two misses of 10 s, with the lab itself 9.7% late |
| `8a3de5b` | One busy machine | 8101 | 240 s | 15 | No breach |
| `8a3de5b` | One busy machine | 8103 | 660 s | 53 | No settlement for 21.5 s |
| `8a3de5b` | Separate machines | 7101 | 620 s | 50 | No breach |
| `f22332b` | One busy machine | 8103, its start | 420 s | 37 | No breach |
| `c969043`, then `f22332b` from 643 s | Separate machines | 7202 | 1,800 s | 145 | 99% of new payments twice took almost 11 s |
| 0.1.0, then `9e16c78` from 50 s | Separate machines | 9301 | 1,182 s | 111 | Stopped unjudged, because the build had changed. Its wire and calls showed only those two API errors; payments and the chain could not be judged. |
| 0.1.0, then `e55c82a` from 50 s | Separate machines | 9402 | 1,950 s | 175 | Three stalls, one slow recovery, one cheat unpunished |
| 0.2.0, then `487e96c` from 50 s | Separate machines | 9402, from its 586th second | 1,330 s | 128 | 99% of new payments once took 10.4 s |
| 0.2.0, then `487e96c` from 50 s | Separate machines | 9503, likewise | 1,330 s | 115 | 99% of new payments took 12.0 s and 13.9 s |
| 0.2.0, then `c9a515f` from 55 s | Separate machines | 9402 | 1,950 s | 175 | No breach; the worst wait was 8.4 s |
| 0.2.0, then `c9a515f` from 55 s | Separate machines | 9503 | 1,950 s | 163 | No settlement for 12.2 s; 99% took 12.8, 10.08 and 14.4 s; two false alarms |
| 0.2.0, then `99638bd` from 55 s | Separate machines | 9402 | 1,950 s | 175 | One false alarm; the worst wait was 9.6 s |
| 0.2.0, then `99638bd` from 55 s | Separate machines | 9503 | 1,950 s | 163 | 99% took 12.7 and 15.6 s, and the first new payment once 12.4 s |
| 0.2.0, then `f8f82f1` from 50 s | Separate machines | 9402, with other faults | 1,950 s | 163 | The first new payment once took 10.1 s, and 99% 13.9 s |
| 0.2.0, then `f8f82f1` from 50 s | Separate machines | 9503, likewise | 1,950 s | 180 | The first new payment took 10.8 and 13.7 s, and 99% 12.0 and 14.5 s |
| 0.2.0, then `248405b` | Separate machines | 9503, its start | 600 s | 61 | 99% of new payments once took 12.1 s |
| 0.3.0, then an early build of the embedded store | Separate machines | 10401 | 545 s | 59 | No breach of safety. Its times are void: the node could dial nobody |
| 0.3.0, then `76bcb8b` | Separate machines | 10411 | 705 s | 75 | No breach; 99% of channels took at worst 8.2 s |
| 0.3.0, then `76bcb8b` | Separate machines | 10412 | 705 s | 78 | 99% of channels once took 11.6 s |
| `76bcb8b` | One machine, floating address | 10413 | Stopped | | Deaf for 10 to 28 s at a time |
| `fd9053f` | The same, with a compiler running at its end | 10413 | 240 s | 24 | No breach of safety; 11.1 s during the compiling |
| 0.3.0, then `fd9053f` | Separate machines | 10500 | 2,445 s | The migration | No breach. With the 300 ms lease, the active never parked |
| 0.3.0, then `3307838` | Separate machines | 10501 | 1,245 s | 179 | 99% of channels took up to 21.7 s, and 43.7 s on slow disks |
| 0.3.0, then `3307838` | Separate machines | 10502 | 1,245 s | 157 | 14.0 and 34.3 s |
| 0.3.0, then `3307838` | Separate machines | 10503 | 1,245 s | 161 | 17.2 and 44.4 s |
| 0.3.0 | Separate machines | 10501 | 1,245 s | 144 | Never served after 355 s |
| `3307838` | One machine, floating address | 10504 | 600 s | 65 | 19.3 s |
| `16bf98d`, from 0.3.0, 0.4.0 and itself | Separate machines | 10590 to 10592, fixed cases only | 3 × 385 s | 71 | 7.9 s after a 55 s outage; 11.8 to 15.6 s on slow disks. One forward failed for exposure |
| `4e53efd`, likewise | Separate machines | 10594 to 10596 | 3 × 375 s | 133 | 9.0 s. One API error 20 ms before its fault's listed time |
| A build of that hour | One machine, floating address | 10593 | 300 s | 29 | 8.9 s |
| 0.3.0, then `b601c41` | Separate machines | 10601 | 1,255 s | 148 | 10.7 s, and 12.9 s on slow disks |
| 0.4.0, then `b601c41` | Separate machines | 10602 | 1,255 s | 160 | 7.9 and 11.9 s. One invoice paid twice |
| `b601c41` | Separate machines | 10603 | 1,255 s | 145 | 19.1 and 16.5 s. One invoice paid twice |
| `b601c41` | One machine, floating address | 10604 | 600 s | 54 | Clean: 8.5 s |
| `f83dc70`, which is `cc24ae9` with `experiments/slow-disk-drain.patch`, from the same three | Separate machines | 10611 to 10613 | 3 × 610 s | 205 | 6.3, 9.4 and 18.0 s; 11.3, 13.7 and 13.4 s on slow disks |
| `f83dc70` | One machine, floating address | 10614 | 600 s | 63 | Clean: 7.2 s |
| `4eda4af`, from the same three | Separate machines | 10621 to 10623 | 3 × 610 s | 214 | 8.0, 6.7 and 11.1 s; 13.8, 19.4 and 17.6 s on slow disks. No invoice paid twice, of 1,998 |
| `4eda4af` | One machine, floating address | 10624 | 600 s | 63 | Clean: 8.6 s |

From seed 10401 on, the runs were judged by [the contract](#one-contract), and their times do not compare with earlier ones.

## What it found

**An active that reached only its own member.** Seed 8103 cut what the active instance sent, to peers and to
the other hosts, for 21 s. Its own store member stayed connected, so it kept renewing, and nothing settled
until the cut healed. With the fix, the same fault cost 4.4 s.

**Backlogs.** Seed 7202's two misses had over 10,000 payments ahead of them. After the work on backlogs, seed
9402 passed with about 10,000 and took 11.1 s with 27,000.

**Dust can end two ways.** Seed 7202 had one `accepted_lost` that nobody could explain. Once payments were
followed onto the chain, the lab's cases outside a cheat were of two kinds: an HTLC that had not yet expired,
and one too small for an output. Promise 6 now states the second. One of those, of 131 sat, first reached its
receiver 3 s after its incoming channel had closed, so its loss may have been avoidable. Such a forward is
[now failed](forwarding.md#a-forward-whose-incoming-channel-closes-while-it-waits).

**A slow replacement** (seed 9402, 963 s). Host 1 came back on an old disk while host 2's etcd was frozen,
started on the holder's word, and removed host 2. That member woke 3 s later. Its supervisor tried to pass
on the lead and stopped it only after 5 s, and the learner had not answered 7 s after its start, when
host 3 was cut off. The check allows 5 s for a cluster to become whole, and was left so.

**A member that is left behind** (seed 9402, 1,791 s). Host 2 led etcd, and was cut off for 8 s. Host 3's etcd
was killed meanwhile, and restarted. After the cut healed, host 2's streams came back, but each linearizable read of it
timed out, and it applied none of the compactions that the others applied every 3 s. Its instance took over
through the other members, so nothing looked wrong until host 3 was cut off, 21 s after the healing. etcd logged only
warnings, and none says why. A supervisor could notice that its member's applied index stands still while the
others' move; whether a restart or a new leader would then cure it is untried.

**A revocation that never committed** (seed 9402, 1,008 s). The peer revoked a commitment as the quorum went,
stayed away, and broadcast it. The node had sent nothing that followed from the secret. No node can punish with a
secret that it had no time to store, but the check cannot see commits, so it counts a breach, as the lab does.

**A fee change that came back** (0.2.0, seed 3 at a fiftieth of the size, in two of four runs). A standby's
outgoing packets were cut for 9 s while it passed a fee change to the active. The call succeeded after the
healing. Two later changes were confirmed and read back, and 5 s after its success the first was in force again.
The timing fits a first copy that waited in an abandoned connection for TCP's next retransmission.
With the [fix](api.md), six runs that each had a change caught in the cut showed none. Their timings missed 10 s
and prove nothing: the load average was over 200, and the lab started half of its payments late.

**Slow returns of a quorum** (`487e96c`). The stalls were gone, but three recoveries were slow, each after a
time without a quorum:

| Seed, time | 99% took | Until the store worked | Then |
|---|---|---|---|
| 9402, 1,092 s | 10.4 s | 4.3 s: a member started 2.7 s late, while its host's instance was frozen | 7,700 payments were waiting |
| 9503, 916 s | 13.9 s | 5.5 s: a member took 5.2 s to answer while the third was down | 15,600 were waiting |
| 9503, 156 s | 12.0 s | It already did, after the same 5 s | The only quorum had a disk of 60 operations a second; 19,000 were waiting |

`c9a515f` passed the first and the last of these. The second took 14.4 s (seed 9503, 1,447 s): the member took 6.5 s,
and its partner knew it as leader for the last 3 s of those while nothing committed. Why is not known. With 16,000
waiting, the new active then ended under 50 payments a second for its first 4 s. `99638bd` repeated it, with the
same 6.5 s, so seed 9503's faults reproduce it: two hosts lose power for 12 and 20 s, and the first is wiped as the
second returns.

**Two voters** (`c9a515f`, seed 9503). At 169 s a voter lost power for 5 s, half a second after a wiped member had
joined as a learner. At 712 s a voter went down 4 s after a frozen learner woke, before its promotion. The
faults alone say that two members ran, so the check counts both, and was left so. `99638bd` repeated the first. Its
longest gap passed only because a few payments settled in the half second before the power loss.

**Two voters, again** (`f8f82f1`, both seeds, 171 s). The fixed case leaves the node 5 s once the voter is back. Seconds from then:

| Seed | Its member starts | The store commits | New epoch | First new payment | 99% | Waiting at the epoch |
|---|---|---|---|---|---|---|
| 9402 | 0.6 | 1.5 | 1.9 | 5.1 | 8.9 | 22,700 |
| 9503 | 0.5 | 2.8 | 3.4 | 5.8 | 7.0 | 5,000 |

So the case misses even with a small backlog. In seed 9503 the surviving voter was told to stand just as the
returning one's streams came up, and nothing committed for 1.75 s more. That fits a lost first election and etcd's own
timeout, but its log at that level does not show it. By promise 5's limit on two voters, the clock would start
when the voter returns, and both would pass. The check does not grant that, and was left so.

**A quorum of two slow disks** (`f8f82f1`, seed 9503, 1,203 s). Host 2 had no power, and the other two disks were capped at 22
operations a second for 14.5 s. The active parked for 4.4 s, and so dropped its peers, and then three times more for
about a second. 2,600 older payments settled in that time, but no new one until the caps ended. The clock is that of
a preparing handover to the host that already held the epoch: it was parked, and so did not look active. Without it, the
clock would have started 2.6 s earlier.

**A quarantine** (`f8f82f1`, seed 9402, 1,203 s). Host 1 lost power while host 2's member was frozen, and started on
the holder's word. Host 2's member woke 0.6 s later, and was removed 3 s after that. Its etcd then panicked with "failed to find local ID in cluster
members", and it was replaced. No promise was broken.

**Rules added before the runs of `f8f82f1`:** that 99% of channels resume, that only irrevocable updates are passed on,
and that a handover explains no takeover more than 1 s later. No rule was changed after them.

**A handover cut the API calls that the old active was serving** (seed 9301). It now
[finishes them first](api.md#calls-during-a-handover).

## One contract

Up to 0.3.0 the check excused more than the brief does. It reported 0.85 s for a run in which a reboot with one
host gone left the node offline for 100 s.

| It used to | Now |
|---|---|
| Stop its clock whenever a restarted disk was one of two members | It follows the vouching rules of the promises, and gives the excused time as `unvouched` |
| Drop a wait when the next fault began | A wait is all the due time from its fault to its end, whatever strikes meanwhile |
| Count a channel as resumed at `channel_reestablish` | A payment over it must settle |
| Time only peers that can be dialled and that accept a second connection | It times all steady peers, less their allowance |
| Succeed with a promise untested | It fails |

Ordinary traffic leaves most channels idle, so it cannot show that 99% forward. Counting only the channels that had a payment
would favour the busy ones. The check uses the 300 payments that the lab makes at each fault, and finds them on the wire by their amount.
On separate machines the lab is given the schedule's times, plus 0.2 s so that none can pass before its fault. That 0.2 s counts against the node.

Faults of the active instance alone now find it as they strike: they stop no member, so hosts that disagree can do no harm. The others
still name hosts, so the schedule can prove that no disk forgets while another is in doubt. The schedules are kept as files, because
a seed repeats them only until the drawing changes.

## What it found in 0.4.0

**A floating address that did not answer ARP.** The first run with one settled nothing for 10 to 28 s at a time, while health and logs showed
no trouble. Each stall began about 8 s after a takeover. An overloaded lab was the first guess, but the wire showed the node silent, and the
gateway's entry for the address was incomplete. The machine had `arp_ignore = 1`, which the manual forbade in one line. The active now answers ARP itself.

**A member that reads for 15 s before it answers.** After a power cut on a disk of 22 operations a second, recovering the Raft log took 15.4 s,
against 0.2 s on a fast disk. Small reads were the guess, and `f95ce4f` made them 8 MB. **That did not help:** `3307838` took 13.4 and 14.9 s, and it was taken back. Presumably the kernel
splits the reads again, so that only a shorter log or a later read would help. Neither was tried. The lab's own `slow_disk` delays only syncs, and cannot show this.

It caused the longest gaps, 22 to 24 s in all three runs. Hosts 2 and 1 lost power a second apart, host 2 needed host 1's answer, and host 1 was reading. Those
disks should have been fast again by then: the step that lifted their caps at 620 s was lost, and they were lifted by hand at 700 s. A slow disk
excuses nothing, so the runs count, with the true times in their lists of faults. To repeat them, give that fault 100 s.

**Backlogs.** Every miss on ordinary disks followed a long time without service. The main ones:

| Seed, time | Waiting | 99% of channels took | Before it |
|---|---|---|---|
| 10412, 409 s (`76bcb8b`) | About 9,000 | 11.6 s | 19 s without a quorum. 1.2 s was the store's delay before restarting a member, now 0.2 s |
| 10501, 155 s | 10,800 | 10.8 s | 21 s with almost no settlement |
| All three, 463 s | 23,700 to 38,100 | 12.8 to 17.2 s | 20 to 46 s without a quorum, a few seconds of service, and then the uplink's 30 s |
| All three, 842 s | 20,500 | 13.3 to 14.5 s | The fixed case of two voters, with its slow disk |
| 10501, 986 s | 33,500 | 21.7 s | 75 s, in which payers gave up. Two more takeovers fell in the wait |
| 10501 and 10502, 1,066 s | 19,000 | 15.7 and 10.9 s | The fixed case of a cold quorum |

In the first of these, the peers took 2 s to reconnect, few forwards left for 3 s, and the node then made about 2,500 signatures a second on 4 cores.
With the floating address it made about 2,000, on 8 cores shared with the other hosts and the peers. That run's misses had 5,000 to 12,000 waiting. Whether they
would remain on separate machines is not known: those could not carry a floating address.

**An inbound cut of the active's uplink** took 4.5 s to cause a takeover (seed 10411, 385 s).

**The lab's peers announced themselves once,** to a 0.3.0 that had not asked, so the migrated node could dial none of them, and waited 45 s
for their silence timers after each power loss. They now announce themselves on the first connection that asks.

**0.3.0 on the same schedule** was offline from the reboot with one host gone until that host's return. From 355 s, after the damaged files, its members
never had a quorum again, and one waited on an empty disk. Nobody gave the override, so HTLCs expired, 522 channels closed and 25 cheats went unpunished. It showed no stale state.

**One rule was changed after the verdicts.** Four takeovers were noted as having no fault on the holder's host. In each, the holder had been killed or had lost
power, and the quorum returned over 10 s later. The note now counts only due time, and the three records have none. It never decided a verdict.

In the later run of `7e67b45` the lab's `accepted_lost` was 4, all on closed channels: two were unresolved at the end, and two had settled at the
receiver and failed at the payer. The check found no breach among them, and one payment of 256 sat too small to claim. Nobody traced them by hand.

The lab's `accepted_lost` was 7, 10, 8 and 4. In the three runs on separate machines, every case was on a channel that had closed, and the check follows those onto the chain.

## Own payments

| Option | For | Against |
|---|---|---|
| `picket rebalance` round a peer with two channels | No change to the lab | The node is payer and payee, so one mistake can hide another. Its 80 blocks last 40 s here, and a long outage would close honest channels |
| Invoices made by the check | The same | Needs the peers' keys and LDK's secrets, in Python |
| Peers give and pay invoices when the client asks (chosen) | Stock LDK at the other end, with 1,500 blocks | A socket in the lab |

Each of four channels receives an amount and pays it back, so the lab's own ledger stays right. These payments count as no service.
Naming the channel with `--from` lists all 4,000 on each call, so the check uses peers that have only one.

Two rules were wrong in rehearsal. "Payment is in transition" is a right answer when the other caller was first. And one test needed a
pending HTLC of a kind that the new sample lacked: it now takes a real claim off the chain.

## What it found in 0.5.0

**An invoice paid twice** (seeds 10602 at 491 s and 10603 at 372 s; 2 of 3,850). A successor does not trust its tip for a moment, so a complete
payment waited, and the payer's second HTLC of the whole amount joined it as a part. Both were settled and booked. All other duplicates, over 2,000 HTLCs,
were refused. `4eda4af` refuses a part once the total is there. At that rate its 1,998 invoices would have shown about one case, so they prove little.

**Slow disks still miss.** The member now votes about 3 s after its start, but the backlog then moves at 30 to 200 payments a second, and the successor parks
three or four more times. The trial `f83dc70` kept the takeover on slow disks under 10 s in three runs of three, against one of three for `b601c41`. Its start on them took 11.3 to 13.7 s, against 11.9 to 16.5 s,
and it was left out as no clear gain. **That may have been wrong:** `4eda4af` then took 13.8 to 19.4 s on the trial's own power losses. Neither meets 10 s, and the hosts were
down for different times in each run, so the two want a comparison in turn.

**Backlogs alone no longer miss.** 25,000 payments after a 55 s outage took 7.1 to 7.9 s, where 0.4.0 took 12.8 to 17.2 s. What misses is a backlog with further faults in it:

| Seed, time | Waiting | 99% of channels took | In the wait |
|---|---|---|---|
| 10603, 499 s | 29,600 | 19.1 s | Three outages and five takeovers. 4.9 s went to noticing a cut uplink |
| 10613, 410 s (`f83dc70`) | 29,400 | 18.0 s | A 46 s outage, then 6 s at under 500 payments a second, which was not traced, and a handover |
| 10603, 878 s | | 11.4 s | A cut uplink, and then two outages |
| 10623, 547 s (`4eda4af`) | | 11.1 s | Not traced |
| 10601, 72 s | | 10.7 s | All three lost power, and four takeovers followed in 8 s |
| 10601, 1,086 s | | 10.3 s | A 25 s outage, a handover and a power loss |

The peers' machines were at most 46% busy in any second, so they were not the limit.

**A forward failed for exposure** (seed 10590, 182 s), with a wallet of over twice the reserve. It was 36,135 sat, and waited its 10 s while a backlog's holds
filled its channel's room for small HTLCs. The long runs had none between healthy peers.

**The upgrade from 0.4.0 has no way back.** The schedule hands over to the first new host and then back to an old one. The first new active logs an opening balance,
both old instances stop on it, and the second handover is refused. Payments went on, but with no standby until the next host was upgraded.

**Faults from outside came late.** Each power cut that ran late delayed all later ones, by 23 s at the end of the first 600 s of seeds 10601 to 10603. A host stays
silent until its cut, so those faults were longer, which makes backlogs larger and excuses more time. Steps a second apart do not drift. In seeds 10611 and 10613, the
program that strikes stalled on the capped disk and listed three power losses up to 30 s after they began, which showed as waits of 24 to 44 s. The table has the verdicts with
the times of the cuts. Keeping its list in memory did not cure that: seed 10621 had two more, without the trial's code, and was corrected likewise.

In each floating run of 600 s, the lab's own `outage_p99_s` had no end after one fault. In the one that was looked into, a channel that never settled had been closed by the client.

The schedules from 10611 on are the upgrade, and then the last 530 s of a drawing of 1,130 s. They have both cases with slow disks and both long outages, and no host gone for good.

## What it found in 0.7.0

**The check had never run on the shipped limits.** On one machine it used the lab's fixed terms, with the limits on exposure lifted. It also knew only one segment and an empty history.

| To cover | Options | Chosen |
|---|---|---|
| Siblings | Small channels that overflow under the load; or paying channels dry behind the lab's back | The second. The first, by arithmetic, overflows only after an outage. It gives 100 to 300 cases a run |
| Imported channels | LDK peers with a made-up LND database; or the trial of `lab/interop` | The trial, which is not independent and has little load. The first was not built |
| All forms in ten minutes | Four at once, or two | A form takes about 5 cores, and more behind a backlog. Two at a time give better times |

The first runs showed no sibling at all. The lab wrote into the transcript the channel that a forward arrived on, and not the one that was named.

Each run had 16 cores of a machine with a load of 130 to 220, and 4,000 channels. The builds were `e8498b90`, and `94ade67a` for the last two. No run broke a safety promise.

| Form | Seed | Seconds | Faults | Worst until 99% of channels forwarded, s | With no allowance |
|---|---|---|---|---|---|
| Five members, and 7 changes | 70731 | 170 | 28 | 4.4 | 10.0 |
| The same, beside another run and with no changes | 70021 | 170 | 24 | **50.4** | 60.9 |
| From 0.6.0, floating | 70732 | 170 | 19 | 1.4 | 3.6 |
| Routed, five members, aged | 70736 | 140 | 16 | **15.6** | 17.8 |
| The same, beside another run | 70022 | 170 | | **25.1** | 27.7 |
| Routed, five members | 70022 | 190 | 25 | **31.6** | 35.6 |
| Proxy | 70734 | 160 | 18 | 8.6 | 12.4 |
| From 0.6.0, floating | 70897 | 180 | | 4.1 | |
| Own addresses | 70736 | 160 | 16 | 7.5 | 12.4 |

The two runs that shared their cores were of `b1c9916f`. In 70021 the node also failed 14 payments of healthy peers, within a backlog of up to 36,000.

**Every routed run missed the 10 s,** in a backlog that further faults interrupted. In 70736 a cut uplink took 4 s to notice between two losses of the quorum. How much is the machine's is open:
after one stall of 12 s, the peers' threads ran for 17% of the time and waited for a core for 76%, and the backlog drained at 900 a second with the shipped limits and without them.
With near peers and no relays it drained at 2,100. The lab did not call those runs invalid, because it still started its payments on time.

A fourth routed run, of `ae5ec94e` with seed 70899, kept every safety promise and found [a bug](bugs/one-way-cut-keeps-the-address.md): 17.9 s.

**A handover slows the move of the address.** In the longer run of 70022 the active's host, which had the address, lost its peers, and handed over 1.7 s later. Its successor asked for the address
only 5.9 s after that, and the first new payment took 10.2 s. It was seen once, and has not been traced.

We took two alarms for the check's own mistakes:

- **Three payers were left waiting** for channels whose peers had cheated while the store had no quorum. That fits a forward that [a doubt holds](bugs/closed-sibling-holds-forwards.md), though that run did not record doubt.
  The check now polls for it, and allows the wait only if it saw one.
- **Twenty channels resumed from old numbers,** all on connections through one relay. The active had answered there at 134 s, just as that host rebooted, and TCP delivered the bytes at 142.6 s. In the two that were traced,
  the numbers were those that it also sent at 135.2 s on the next connection. The lab's peers go on reading a connection that they have replaced. We excused such messages, [which was wrong](bugs/loose-reestablish-check.md): the node itself had kept them.

With ldk-node among its peers, the move's set-up failed in two of three runs that got so far, before Picket took part: one ldk-node found no route to the other through LND. The form leaves it out.
With 24 channels, LND's own load ran the small ones down to 8,500 sat, of which 4,000 is the reserve and the rest is kept for fees. Picket then refused to pay 3,000 over each, twice. The form has eight large channels, since four leave none for the trial's total loss.

### Before the last features

Build `8dbc4b07`, seed 70897, 180 s for each form on a quiet machine. Every safety promise was kept. `members` broke the 10 s twice, on slow disks, and nothing has been done about that since.
The manual's run has another seed, which timed no slow disks in that form.

| Form | Accepted payments, none lost | Worst time until 99% of channels forwarded | With no allowance |
|---|---|---|---|
| `upgrade` | 79,906 | 6.5 s | 9.0 s |
| `members` | 81,102 | 2.8 s, and **16.1 s** while disks took 400 ms to sync | 18.7 s |
| `routed` | 78,754 | 2.5 s | 5.5 s |
| `proxy` | 79,226 | 5.9 s | 8.4 s |
| `imported` | Not counted. Its peers saw 11 of 1,153 payments fail across 12 takeovers | Not timed | |

### The released 0.7.0

These are the five forms on 0.7.0: one run each, with seed 81463 and 180 s of load, two at a time beside `imported`, and [looser checks](bugs/loose-reestablish-check.md) than today's. **No promise was broken.**
`upgrade` still counts as failed: no call fell in a time without a quorum, so that promise was untested there. In `proxy`, an HTLC too small to claim cost 467 sat on a closed channel.

| Form | Accepted payments | Worst time until 99% of channels forwarded | With no allowance |
|---|---|---|---|
| `upgrade` | 78,046 | 0.5 s | 5.1 s |
| `members` | 79,309 | 1.4 s | 4.1 s |
| `routed` | 81,072 | 7.2 s | 9.4 s |
| `proxy` | 82,188 | 6.6 s | 11.9 s |
| `imported`, with 4 channels to LND peers | 445 across 12 takeovers, and none failed | Not timed | |

**Other seeds have broken the promised 10 s.** `members` took 16.1 s while disks took 400 ms to sync. In [earlier runs on a busy machine](#what-it-found-in-070), `routed` missed it in all four, with 16 to 32 s,
and five members once took 50 s. Most were backlogs that further faults interrupted. In one, [a standby that could not send kept the address](bugs/one-way-cut-keeps-the-address.md), which has since been fixed.

## What it found in 0.8.0

Build `f942cec5` ran four forms at once on a machine of 32 cores that did nothing else, with seeds 128959, 119877 and 116158, and upgraded from `fa78207d`.
The lab started 4 to 10% of the payments late in every form, so no time is valid. The runs of 0.7.0 were two at a time, and cannot be compared.

| Form | Worst time until 99% of channels forwarded, s |
|---|---|
| `upgrade` | 9.9; **13.0**; 9.3 |
| `members` | **10.2**; **10.3**; 8.7 |
| `routed` | 5.6; 6.3; 5.9 |
| `proxy` | **15.9**; **13.0**; **18.6**, and **22.3** on slow disks |

`proxy` raised two alarms of safety: [check 1](bugs/check-1.md) in the third run, and [check 2](bugs/check-2.md) in the second.
Its third run was repeated three times side by side, with under 2% of payments late. Those kept every safety promise, and took 7.7 to **10.6 s**, and **11.5 to 12.8 s** on slow disks.
Four runs of `proxy` beside compilers took **36 to 69 s**.

`imported` ran once, with seed 90417, on a busy machine. After the move, Picket refused to pay 3,000 sat over one channel. The trial's load had probably drained it, as in 0.7.0.

## What it found in 0.9.0

The check had not run since connections began to outlive takeovers. It gained an anycast entry, random loss of packets, runs of lone faults, and two verdicts: that
no fault of one machine ends a connection, and that none holds a payment for 10 s.

It also measures starving now. The lab's own sign, payments that start late, is of the whole run and misses a host that stalls. Linux's pressure counters are of the whole machine, and stay high while
the lab has all the time that it wants. So the check reads each thread's wait for a processor, and each processor's stolen time. Hosts that crowd each other out in a backlog count too, so such a
verdict is never a pass. The threshold has not been tried on an idle machine.

The first four runs shared 32 cores with compilers, at a load of 60 to 170. The last two had four cores, beside the test suite.

| Build | Seed | Form | Channels | Starved | Payments judged | Worst wait of 99% of channels | Connections ended by lone faults | Verdict |
|---|---|---|---|---|---|---|---|---|
| `be3138d2` | 90101 | Routed, lone | 1,000 | 10 of 240 s | 25,810 | Too few to sample | 0 of 8,256 | All else kept |
| `be3138d2` | 90202 | Anycast, lone | 4,000 | 96 of 220 s | 94,597 | 1.1 s | 0 of 24,912 | A false alarm of the lab's |
| `be3138d2` | 90303 | Floating, from 0.8.0 | 4,000 | 104 of 200 s | 89,615 | **11.8 s,** starved | 0 of 2,772 | Safety kept |
| `c3ad4b95` | 90404 | Routed, from 0.8.0 | 1,600 | 7 of 220 s | 38,290 | 1.4 s | 0 of 5,520 | All kept |
| `2df84fc2` | 90505 | Anycast | 1,400 | 98 of 240 s | 37,030 | 4.2 s | 0 of 3,836 | All kept |
| `2df84fc2` | 90606 | Floating, lone, from 0.8.0 | 1,400 | 54 of 270 s | 40,286 | 0.7 s | 0 of 11,460 | All kept |

The node failed no payment of healthy peers, and no lone fault held one for over 6.6 s. The 11.8 s followed a power loss of two hosts and three other faults within 5 s, while threads waited for
80 to 90% of the time. The false alarm was 3,715 `superseded_messages`: the lab named an anycast connection by the host that it left through, and so took a later epoch's packets for the first's.

### Tries to lose money

A tester, which was a model and wrote none of the node, ran a cluster with LND 0.21.2 and Core Lightning 26.12.1. It read the manual, and parts of the code for leads.

| Against | What held | Finds |
|---|---|---|
| The spending policy | Nine racing callers through eight takeovers took at most 199,800 of 200,000 sat. The count outlived a power loss of all hosts, and a kill just after a signature. Unsigned drafts, fees of closes, bumps and splices, and towers were refused or counted. Endless handovers did not stop a penalty | [One](bugs/loop-known-by-its-mark-alone.md) |
| Splices | Cheats on the old funding, a replaced version and a new one, with HTLCs, in the splice's own block, and after one or two locked splices were reorganised away. A forced close that the splice beat, five blocks before an expiry. A preimage on an unlocked candidate. Ten racing payouts through a crash. A recovery from a list older than two splices | [An old store](bugs/store-lacks-a-splice.md), [a list](bugs/closed-list-names-an-undone-splice.md), [the peer's own](bugs/core-lightning-restarts-in-a-splice.md) |
| A tower, with all hosts off | An empty, an old and a damaged disk. A start 700 blocks late. Hosts that return with its penalty in the mempool, and a reorganisation. 900 idle and junk connections | [Three](bugs/tower-exits-on-a-full-disk.md) |

Not tried: a peer that breaks the protocol of splicing, a full mempool, and ldk-node as the cheat.

### A second reading of three changes to tests

| Change | As strict? |
|---|---|
| The raise in `rolling.rs` renews only peers with a new feature | Yes. It still names exactly who reconnects |
| Two tests of a lost host in `resuming` became one | No. The loss before connections are offered to a successor went untested, and so did level 3 behind the tunnel. Both are back |
| Half of the seeds of the simulation `zones` are anycast | Its conditions are the same, but the hosts' own addresses had half their seeds. The counts are doubled |

## The last check of 0.9.0

A model that wrote none of the node listed the promises afresh, from the brief and the rewritten manual.

| Promise | From | Judged by `lab/check` |
|---|---|---|
| Nothing leaves before a quorum has committed it | Brief, promise 1 | By what a successor knows. The lab's audit of the store does the rest, and is not independent |
| A superseded instance is silent, also after a freeze of 20 s | Brief, 2 | Yes. A freeze meets the load's updates, and not the brief's 16,000, which `full_size::freeze` has |
| No revoked state is broadcast, and no height is signed twice | Brief, 3 | Yes |
| A standby resumes only from the latest state, and with no quorum work is refused | Brief, 4 | Yes. That the node says why is not |
| Forwarding resumes within 10 s, and a stall of the store causes no takeover | Brief, 5 | Yes |
| No accepted payment is lost. Own payments and invoices happen once | Brief, 6 | Yes. The limits of 90 s and of 40,000 payments are not |
| A cheat is punished | 7 | Yes, but on no spliced channel and with no tower |
| No fault of one machine ends a connection, fails a payment or holds one for 10 s | The design's aim | Behind a floating, routed or anycast address. The manual says less: "a few connections can end in any layout" |
| One lying source of three takes no money, and is named | Changelog | New |
| A routed or anycast address leaves a host that loses packets | Changelog | New, by its effect on payments. The half second is not |
| With arbiters, any two machines may fail with no doubt | Promises | Yes |
| A change of machines fails no payment, and costs one handover | Promises | Yes. An interrupted one only by chance, and no replaced machine returns |
| A rolling upgrade from 0.8.0, and back, fails no payment | Changelog | Yes, with no fault beside it |
| Channels splice while they forward. An LND node moves in | README | By trials of `lab/interop`. The splices are new |
| The bounds on what payers feel | Promises | No. Workloads have them |
| The spending policy, towers, raised closes, interceptors, IPv6, macaroons, recovery from a total loss | Manual | No, but for one recovery in `imported` |

### Making `make check-all` valid

Five forms at once took more than 32 cores in their backlogs, and a form whose lab was late could still pass.

| Option | Verdict |
|---|---|
| Fewer channels or payments | The promises are for this size |
| One form at a time | Over 50 minutes |
| Priorities | The forms have equal claims |
| Two forms at a time on 14 cores each, and the trials on 4 | Chosen. A form uses up to 7 cores on average, and takes 100 to 120 s beside its load |

### The lying source

Both honest sources are the lab's chain itself, at two ports, since a proxy would hide which host had broadcast. The liar is a proxy in the check's client, and makes its own blocks.
A liar that no node could believe would prove nothing, so it was first set on 0.8.0, at a twentieth of the size. That release took the false height, credited the 1,000 BTC,
showed an empty wallet, gave up all ten channels and named nobody. Each of the five verdicts caught its part. The changed witnesses have no verdict of their own, and were not tried on 0.8.0.

### What else changed

- `No fault of one machine holds a payment` saw only payments that fell due from a second before the fault. One that its receiver had held for longer, and answered during the fault, went unjudged.
- The lone plans drew lost packets for as little as 0.3 s, and a short run could have none. In `grey` each lasts 12 s, so that the fault's end cannot keep the promise.
- Separate machines had no relays, so no connection there had outlived a real power loss of another host.

### Two ends of connections that the verdict cannot see

Both showed in the first run of `spliced`, and both are by design. A takeover during a splice ended Core Lightning's connections 7 times in 12, as any splice with it does, and it failed 23 of its own payments. And 22 s after
a takeover the node hung up on an idle ldk-node, to be sent its graph.

### The question for separate machines

When hosts lose their unsynced writes on a real file system, under load and with connections carried through relays at format level 4, does any successor lack what a peer was sent or told?
The lab's power loss is its own file system, and streams have met no other. Three hosts of 4 cores and a lab of 8 answer that.

### On separate machines, with relays

**This run failed, and does not answer that question cleanly.** The build was `a68adde2`, upgraded from 0.8.0 in the first minute, with seed 27110, `--entry own`, 4,000 channels and 1,170 s of load.
The machines were virtual, 2 ms apart through tunnels. Of its 120 faults, 26 were real power losses. The schedule had all seven fixed cases, with a pause of 17 s at its 590th second.

The peers' machine lost about a fifth of its time to its hypervisor, and was starved for 421 s. From 835 s, after a 44 s outage, the way to it clogged and never cleared: polls that had taken 7 ms took 100 to 500 ms or timed out,
the hosts kept losing their chain source, and they handed over again and again. [Probes of dead connections](bugs/probes-ignore-resets.md) probably fed that, since all peers shared one tunnel. We did not separate the two.

| Verdict | Result | What is known |
|---|---|---|
| No revoked broadcast, no height signed twice, no honest channel closed, balances, ledger and books | Kept | |
| No accepted payment is lost, and the node fails none of healthy peers | Kept, of 504,177 | The lab counted 1,680 that had not ended after its drain of 45 s. It names only 1,000, so the check could not account for them. Those on open channels had ended by the end of the record |
| A successor knows all | **79 breaches,** all after 840 s | Two were traced. Each was a copy that came by another relay about 1 s after the same numbers had come on a newer connection, with no takeover between |
| A superseded instance is silent | **15,016,** all after 840 s. The lab counted 79,885 packets | Queues would explain them, but nothing timed the packets as they left. The first that the lab names came at 501 s, through a relay, under 10 ms late |
| With no quorum, work is refused | **2,** after 880 s | Signatures that arrived over 2 s after the quorum was lost. Not traced |
| The lab's `uncommitted_messages` | **1,810** | The five that it names are ACKs 3 to 16 MB ahead, far more than a connection carries here. Probes of an earlier connection with the same ports would look so. That is a guess |
| A cheat is punished | **1 of 34** | The peer sent the secret 1 s before it cheated, on a connection whose answers were taking up to 11 s. The node sent nothing more there, and took it for an ordinary close. Promise 7 excludes a secret that has not committed, but the check excuses one only if its host fell silent everywhere |
| A payment on a closed channel ends rightly | **6** | All wait for that channel's HTLCs to expire |
| 99% of channels within 10 s | **54 of 117,** and 51 of those starved | 12.4 s after all three lost power, 26 s under a flapping uplink, and 35 s after a start on slow disks. In the clog, up to 107 s |
| The same, not starved | **12.1 s** | Two handovers, a reboot and a cut uplink within 5 s |

Takeovers with no cause and calls with no answer also came in the clog. No verdict was loosened, and the run was not repeated. The record was too large to keep.
A short trial beforehand showed that [the lab's capture is blind on a tunnel](bugs/capture-is-blind-on-a-tunnel.md), and this run went round that.

### Each form beforehand

These ran one at a time for 270 s, with priority on a machine with a load of 70 to 180, and all passed. The node was `1cd7d801`, but for the last.

| Form | Seed | Worst until 99% of channels forwarded, s | Longest hold by a lone fault, s |
|---|---|---|---|
| `upgrade` | 4100 | 4.6 | 3.9 |
| `members` | 4101 | 4.4 | |
| `routed` | 4102 | 5.8 | |
| `proxy`, for 240 s | 4103 | 8.2 | |
| `lone` | 4104 | 1.5 | 4.0 |
| `grey` | 4105 | 3.1 | 5.2 |
| `grey`, on `9ba8f99e` | 4205 | 2.1 | 5.0 |

`imported` and `spliced` passed too, with seed 11, in 600 and 215 s.

### `make check-all`

It ran once, on `683d27e3`, with seed 1799603922 and 270 s, and took 18 min 53 s on 32 idle cores. [The guide](../docs/internals/check.md#results) has the figures. The lab was on time in all forms, which were starved for 3 to 37 s.
Seven passed. **`proxy` failed, and so the whole did,** on one takeover of 15 in `No stall or wall clock causes a takeover`:

| Second | What happened |
|---|---|
| 212.1 | The active lost power, until 221.4 |
| 212.7 | Two members froze, before any standby had taken over |
| 235.8 | They woke |
| 236.2 | Host 3 took over, and logged an outage of 24.1 s |

The verdict wants a cause within 10 s of the wall clock, and a frozen store is none. We think that it is wrong here, and should count only the time in which service is due, as its own note on the holder's host does.
That would loosen it after its result was known, with no second reader, so it was left, and the run was not repeated. We did not trace why the takeover had not come in those 0.6 s.

In `upgrade`, one handover's command lost its host and said that it could not tell. That form drew no lone fault.
