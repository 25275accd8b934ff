# A former set of members can run again on old state

Rank 1. Fixed wherever any machine in reach knows of the change. The rest is a limit, proved below.

**Found** by seed 12288 of `store-changing`, and then shown on the real programs.

**Showed,** in two ways:

| The change | Then | Result |
|---|---|---|
| Hosts 3 and 2 of three were replaced | Both old machines start, host 2 with its data erased and its certificate kept. Host 1 is put back to before the changes, and the new two are out of reach | The old host 2 became active, and lacked two of three invoices. Once the new two were in reach, the old two stopped, and host 1's mark halted the true cluster |
| Arbiters were added | All three hosts are put back to before that | In one run of two, the hosts had their floors before an arbiter redialled. They went on without a confirmed invoice, and showed `differs from arbiter-4`. Five founders took the arbiters' log |

With the old host 2's disk left as it was, the three waited, as they should.

**Cause.** A member learns of a change only from a disk that has it. If every member of an earlier roster answers and none has it, they look exactly like
a cluster that never changed and has lost at most one disk, which must resume. So the limit on forgetful disks holds for every roster that the cluster has had,
for as long as all of its machines can still connect. The manual said "never".

**Fix.** The committed roster already travelled beside Raft, and only chose who may connect. Now the member is given its version. A log that lacks that version is *outdated*.

| Rule | Switch | Without it, in the model |
|---|---|---|
| Outdated logs give no floor, even all of them | `outdated_logs_give_floor` | Three hosts elect the arbiter that lacks the last write |
| An outdated log does not stand, and stops leading | `outdated_log_leads` | A leader that hears late goes on |
| It gets no vote, and its entries are not taken | `outdated_log_is_followed` | The one host that has not heard is elected by two that have |

None can stall a sound store, since Raft never elects a log that lacks a commit. An `override` is refused, since the loss is then certain.

The roster is also kept in `learned/` beside `picket.toml`. So a host whose data is put back still knows it, and a retired machine that was told stays retired when its data is erased.
A process that knows of a change redials every 50 ms, where it waited 500.

| Option that was dropped | Why |
|---|---|
| A retired machine destroys its key | It helps only those that were told, as the second file does. And a new key that is installed under an old process would be destroyed |
| A newcomer's own `generation` counts as word of a roster | It adds nothing. Of two machines with a session, the older knows a roster that names the younger |
| Every cold start waits a second for callers | It costs every cluster, and a link can be down for longer |

**The limit, and why no rule ends it.** Let S be all the machines of an earlier roster. Suppose that no file or memory of any of them is from after the change, that at most a minority of them is empty,
and that no machine which knows of the change can reach them. Call that run X. In run Y the cluster never changed: all of S lost power at the moments to which X's disks belong, the same ones were erased, and no other machine exists.
Every input of every process in S is the same in both runs, the clock too. Y is within the promise, so S must resume in Y after a finite time. So it resumes in X.
It resumes in doubt, and stops once a later member reaches it.

That takes a restore of `/etc/picket` with the data on each machine that stayed, and that no replaced machine was told or had its settings erased.

**Seed 7009714** reached that limit. Hosts 2 and 3 were each put back just before they were replaced, and both returned while host 1 was put back. So all three disks of one roster had forgotten at once, and all three had
lost their settings' roster. Host 1 took its floor from the two logs, with doubt. The storm had counted forgetful disks only for the present roster. It now spares one file: the roster of the last machine that knows of a change,
among those of a former roster of which a quorum has forgotten and no quorum is empty. A test caps how often it does.

The seed then failed again, within the limit. The old host 3 knew of the change, but answered host 1 before its word had come over the roster's own connection. Members now say the roster in the greeting of each
session, before any answer. A member of 0.7.0 does not, and ignores it. `the_seeds_that_once_failed_pass` fails without that.

**Tests:** three searches in `model/rosters.rs`; `three_hosts_from_before_the_arbiters_wait_for_them`, `with_their_settings_put_back_too_they_stop_once_an_arbiter_is_heard`,
`two_replaced_machines_give_no_floor_although_one_was_wiped`, `a_removed_arbiter_is_told_so_and_cannot_talk_its_way_back_in`.
`they_also_wait_until_then` and `nor_do_they_if_the_host_that_stayed_has_lost_its_settings_too` show the limit, and are expected to fail.
