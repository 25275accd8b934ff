# stuck-witness: a member chose a witness whose disk hung

Rank 2. Fixed.

**Found** by a model's review of 0.7.0.

**Showed** in the simulation. One disk hung, a second host rebooted, and the first was then powered off. The two sound members waited for it, as their witness.

**Cause.** A goodbye went to the first member that answered, and a pact to any that was left.

**Fix.** A goodbye passes over a member whose syncs take 2 s, if there is another. A member with a working disk makes no pact with one. No rule of safety changes, since making no pact is always allowed.

**Cost.** Beside such a disk and an absent host, a power loss of the third waits for the absent one.

**Test.** `a_goodbye_passes_over_a_member_whose_disk_hangs`.
