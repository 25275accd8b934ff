# A former set of members can run again on old state

Rank 1. Open.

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

**Not fixed.** A retired machine could destroy its key, but one that was dead is never told. Hosts could halt on hearing of a roster that their log lacks,
which would shorten the second case, and needs the model first.

**The storm** spares retired disks, which keeps it inside that limit.

**Tests,** expected to fail: `two_replaced_machines_give_no_floor_although_one_was_wiped`, `three_hosts_from_before_the_arbiters_wait_for_them`.
