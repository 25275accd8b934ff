# core 19: a committed write can be lost outside the fault model

No fix is possible.

**Found** by a model that read the project's own documents.

**Two disks that go back unnoticed, or memory that does.** A write is on two hosts. If both return to their state before it, all three are as in a run without that write, which must go on. The members
report doubt whenever they cannot rule that out ([quota 2](quota-2.md)): the model's `any_two_restarts_on_any_disks_hide_no_loss`. Memory that goes back defeats that too, and then only marks and peers can tell, or
[a member that has heard it since, or the hypervisor](restored-machine-keeps-its-memory.md).

**A false `confirm` or `override`.** A host that is off and one that is cut off from both others look alike. Both are refused if either host can reach the third ([store 7](store-7.md)), and neither makes a member sure
(`doubt::an_operators_word_is_reported`).

**Damage that passes for a torn write** is now limited to the last append: a sound one behind it proves that it had been synced (`Findings::appends_synced`). The last is the same bytes either way. It makes one old disk, which is safe.

**The model's bounds** are as [stated](../store-model.md). It now has a part for snapshots ([ops 7](ops-7.md)).

**Test.** `both_copies_go_back_with_their_memories`, in the model, is expected to fail: a new leader commits over the write, and reports no doubt.
