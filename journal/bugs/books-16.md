# books 16: a full-store outage is missing from `picket history`

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** After 15 s offline and a restart of the active, the history had one takeover of a few milliseconds.

**Cause.** Only the process that saw an outage end logged it. A full store takes no record, and goes on renewing the lease.

**Fix.** The active tells the other hosts of the outage while it lasts, each keeps it in `node/outages.json`, and a later active
logs it. The head was the suggested place, but a new field there stops older standbys.

**Test.** `two_full_disks_make_the_active_unhealthy_and_the_outage_outlives_its_epoch`, and
`an_outage_is_logged_once_and_as_long_as_any_host_saw_it`.
The script fills the store with history through the API, which now stops short of that ([disks 2](disks-2.md)). A copy that instead lowers the quota to 16 MB under a log of 15.6 MB is right: the outage is listed, at 26 s.

**Cost.** An outage across a takeover has one line for each epoch, and the first can be a second or two short.
