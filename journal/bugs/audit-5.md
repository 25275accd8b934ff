# audit-5: a peer's restart moves it to IPv6 for good

Rank 3. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** Half of 16 peers with both families ended up on IPv6, where a takeover can neither resume nor reset them.

**Cause.** Each refused dial moves on to the next address, and the one that is due when the peer returns is kept.

**Fix.** The wait is now between rounds of all addresses, and each round begins with the one that last worked.

**Test.** `a_peer_with_both_families_comes_back_over_ipv4`. It first asked that the dial after a refusal be over IPv4 again, which would never try IPv6. It now has the peer return at 99 different times.

**Cost.** An absent peer is dialled at each of its addresses every 15 to 30 s, and not at one. A peer that returns within a round is still found at a later address.
