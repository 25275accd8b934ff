# graft-8: a splice that was repeated by its alias paid twice

Rank 1. Fixed.

**Found** by a tester, a model. The same command, given before and after the lock, paid 6,000,000 sat for 3,000,000.

**Cause.** A repeat was known by the names that the splice had replaced, and an alias never changes.

**Fix.** Once a channel has been spliced, only its present short id or channel point orders another. The refusal names the last splice.

**Test.** `an_old_name_serves_for_everything_but_another_splice` in `crates/api`.

**Cost.** A tool that knows only the alias can splice a channel once.
