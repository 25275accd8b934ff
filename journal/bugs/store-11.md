# store 11: the guard against two full disks lifts when one of those instances stops

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With two hosts short of space, stopping one's instance made the node take new work again.

**Cause.** A host that did not answer counted as having ample space.

**Fix.** A silent host keeps its last measurement, and its store member is asked in its place, so a restarted active learns it
too. Once exactly one member has been away for 10 s, the fuller of the other two disks decides, since the quorum needs both.
Counting every silent host as full would stop the last instance.

**Test.** `two_short_disks_are_still_short_when_one_of_their_hosts_falls_silent`, whose first form failed before, and
`with_one_member_away_the_fuller_of_the_other_two_disks_decides`.

**Cost.** With one host gone, one short disk now fails new forwards. The members are asked once a second while a disk is short or
an instance silent.
