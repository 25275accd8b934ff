# route 5: a repeat for a paid blinded invoice says "ask the payee for another"

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** Once the path's channel had closed, a repeat was refused with advice that would pay twice.

**Cause.** That refusal came before the look at the hash.

**Fix.** It goes through the same look as the refusal of an expired invoice. The refusal for history that is written off now says to ask first whether
it was paid.

**Test.** `a_repeat_for_one_that_was_paid_says_so_although_its_path_is_gone`.

**Cost.** None.
