# ci 11: a takeover resets the largest peers if they are idle

Rank 2. Fixed. The [keepalives](lost-address-goes-unnoticed.md) caused it, and no release had it.

**Found** by `only_peers_with_an_unsigned_update_are_disconnected`, which counted 10 disconnections for 4. With many copies at once, up to a quarter failed.

**Cause.** Linux answers a stray segment at most twice a second, and a keepalive is one. If the last came just before the takeover, the successor's first probe got no answer. The trial counted as slow after
0.3 s, before the second probe, and a peer that can be dialled was then reset. This is from the times of the resets and from reading; no capture was made.

**Fix.** A peer that has not been heard gets the time for a second probe.

**Test.** That one, unchanged. It shows the bug only in some runs.

**Cost.** Such a peer gets its first message up to 0.55 s later. One that is really gone is dialled 0.55 s later.

**Left.** With 16 copies at once the test still failed in 4 of 128 runs, against 14 of 64 before the fix and 6 of 128 before the keepalives. That was [ci 30](ci-30.md).
