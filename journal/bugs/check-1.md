# check 1: the check refused a true "in flight"

A bug of the checker. Fixed.

**Found** by the independent check, in the form `proxy` with seed 116161, on a machine that could not keep up: "Every host tells a payment's true outcome"
failed for 6 of 676 answers. The record was not kept, and five more runs of that seed had no alarm.

**Showed** again when a tester, a model, cut the power of two hosts 15 s before the end: 18, 15 and 15 breaches, and none in two runs with one host.
That this is the first alarm too is inferred. Its seed has faults that can cause a doubt, and each payment counts once for each host's list, so six is two payments.

**Cause.** A payment that a doubt finds in flight stays so until no channel is in doubt, as the runbook says. The lab calls back no idle peer that is away,
so some channels are in doubt to the end. The check refused every "in flight" in the last lists.

**Fix.** It is accepted there only if all of these hold: a poll just before shows channels in doubt, the payment was begun before or within 10 s of a
cause of doubt, the wire shows it unpaid, and no host has called it a success. An HTLC that is left pending is still a breach of its own.

**Test.** `test_a_payment_stays_in_flight_only_if_a_lasting_doubt_found_it_so`, which leaves out each of the first three in turn.
