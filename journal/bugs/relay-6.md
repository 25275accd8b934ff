# relay-6: a lost address is reported as carried

Rank 2. Fixed. It is also setup-3.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** A minute into an outage of the address, `picket entry` said that a host carried it, and `PicketEntryDark` ended. After a cold start it never fired.

**Cause.** The host that is presumed to have the address, so that the node can speak first, was shown as a fact.

**Fix.** Packets still leave through that host, but only a proof is shown.

**Test.** `an_address_that_has_arrived_nowhere_is_never_shown_as_carried` failed before the fix.

**Cost.** Where knocks do not pass, a node with no peers raises the alert until something calls it.
