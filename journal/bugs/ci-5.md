# ci 5: one restart of two members gives notice of doubt twice, and costs a second takeover

Rank 2. Fixed. It came with the fix of [quota 2](quota-2.md), and no release had it.

**Found** by `workloads::overlapping_disks`, on a quiet machine: three takeovers, where two are allowed.

**Showed.** A wiped member and one that had lost power came back together. A standby took over in doubt, and handed over 60 ms later for a new notice.

**Cause.** The new active asked for the store's lead, and got it within a heartbeat of the first notice. The wiped member had not yet heard that this
had cleared it. So the new leader counted on a member that was not sure, and rightly gave notice again.

**Not taken.** A holder that began in doubt could pass over a notice while its lease has never lapsed. That would make the rule rest on clocks.

**Fix.** A leader passes the lead on for convenience only once its notice has cleared itself and each connected member that it covers. No rule of doubt has changed,
and a stuck disk still loses the lead at once.

**Test.** `the_lead_follows_the_writer_only_once_one_notice_has_cleared_every_member` in `lab/quorum`, which met the second notice without the fix.

**Cost.** The lead moves a heartbeat or so later after such a restart.
