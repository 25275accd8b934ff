# `picket stop` named no deadline for a waiting forward

Rank 3. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** A forward waited for its next peer. The command said that no HTLC had a deadline, and the payer closed the channel at its expiry.

**Cause.** The deadline was that by which we must close, which counts an incoming HTLC only once it has a preimage.

**Fix.** It counts every incoming HTLC of an open channel.

**Test.** `a_stop_must_end_before_a_waiting_forward_expires`.
