# listed-2: the store fills while two hosts are away and both arbiters are full

Rank 2. Open, and no fix was tried.

**Found** by a model that read the manual and the journal.

**Why it stays.** History leaves the store only once a second machine has it, and none has room. To let it go sooner would leave the HTLCs that a penalty needs on one disk.

**Test.** None.
