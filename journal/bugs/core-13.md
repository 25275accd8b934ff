# core 13: a member whose disk hangs is never replaced

Fixed where two disks work. No fix is possible for the rest.

**Found** by a model that read the project's own documents.

**With the other two up,** the hung member is not needed. A leader passes the lead on ([store 6](store-6.md)), the member hoards no snapshots ([store 9](store-9.md)), and after 5 s `store status` says
`disk stalled` and fails. `a_leader_whose_disk_has_stopped_passes_the_lead_on` and the storm's hung syncs show that commits go on.

**With another host gone,** one disk can sync, and a commit needs two. A new process would have the same disk, and one that is stuck in a sync cannot be killed. So the store must stop.

**A member that keeps dying** keeps its disk on purpose. An entry that crashed all three would otherwise have all three set aside, and no copy would be in use. No such entry is known. An entry that cannot be parsed is damage and no
panic (`Member::apply`), and raft-engine's panic at a failed sync is caught (`disk/threads.rs`, [store 1](store-1.md)).
