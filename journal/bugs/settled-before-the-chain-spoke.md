# A successor settled a held payment that was gone

Rank 1. Fixed.

**Found** by reading, by a model, and reproduced in the router's tests.

**Showed.** An old store had lost the payment's cancellation, the operator had vouched for it, and the payer had closed. Settling was refused, but succeeded just after a takeover.

**Cause.** What a close shows is kept in memory, and the chain service shows a fresh tip before it reviews closes.

**Fix.** A successor settles nothing on a channel that it found closed until the chain service has reported on it. That now also reports a close that has not confirmed.

**Rejected.** Waiting for the close to confirm would let a payer delay the settlement until it is cancelled.

**Test.** `a_successor_settles_nothing_on_a_closed_channel_before_the_chain_has_said_how_it_closed`.

**Cost.** Such a settlement waits for the successor's first review.
