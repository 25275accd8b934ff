# An interceptor's ruling reached the wrong channel, or none

Rank 1. Fixed.

**Found** by reading, by a model, and reproduced in the router's tests.

**Cause.** A ruling names its channel by short id, and went to whichever had that id by then. After a reorganisation that can be another channel, or none.
So a settlement could be dropped, and a `RESUME` could let a forward with the same number pass.

**Fix.** An id that was used in a question means that channel until it is forgotten. A channel whose id could mean another is asked about by its alias.
A settlement also goes to every channel with that id, since its preimage fits no other payment.

**Test.** The last two in the router's `reorganised.rs`.

**Cost.** None.
