# audit-5: a peer's restart moves it to IPv6 for good

Rank 3. Open.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** Half of 16 peers with both families ended up on IPv6, where a takeover can neither resume nor reset them.

**Cause.** Each refused dial moves on to the next address, and the one that is due when the peer returns is kept.

**Fix.** Not attempted. Each round could begin with IPv4.

**Test.** `a_peer_with_both_families_comes_back_over_ipv4` is expected to fail.
