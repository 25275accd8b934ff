# A replacement skipped its check of the history

Rank 3. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** `picket members replace` began while host-3 restarted. That host returned, and host-2 lost its disk. The command then retired host-3, which left the history on one host.

**Cause.** A machine that missed the first call was taken for dead throughout the wait for the newcomer.

**Fix.** The last check asks it again.

**Failed.** Asking again only after 2 s. The tester's script was still wrong.

**Test.** `a_machine_that_returns_while_its_successor_is_awaited_is_not_taken_for_dead`.

**Cost.** Up to 3 s more to replace a machine that is dark.
