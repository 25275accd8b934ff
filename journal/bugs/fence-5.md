# fence 5: after a standby's interface has changed, its takeover black-holes the floating address

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With a new hardware address, no payment settled in 90 s. With an interface that was made anew, no announcement
left. Every check was green.

**Cause.** The interface was looked up once, when the standby started, and a failed announcement was a debug line.

**Fix.** The thread that answers ARP looks the interface up at the takeover and every second after, and logs a failure as an
error. If the address still leads nowhere, the test of [fence 4](fence-4.md) moves the lease.

**Test.** `the_address_follows_an_interface_that_changes_before_or_after_the_claim`, which failed without the fix.

**Cost.** The active lists the host's interfaces once a second.
