# store 10: a clean restart beside a member that is still loading needs an operator

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as a wait for `confirm disk-not-restored` after two clean restarts in turn, with a host gone.

**Cause.** Only a whole member was chosen as a witness, and a member that was loading left with no goodbye.

**Fix.** With the third missing, a member that is behind can be the witness of a goodbye or a pact; the model has always allowed
any. A member that is asked to leave while it loads reads at full speed for up to 5 s, and then says goodbye.

**Test.** `a_member_that_is_loading_can_witness_a_goodbye` and `a_member_that_is_loading_finishes_that_to_say_goodbye`, seen to
fail without the fix. The script is right.

**Cost.** Such a stop takes up to 5 s. A disk that needs longer still leaves with no goodbye.
