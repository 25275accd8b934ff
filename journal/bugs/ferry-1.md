# ferry 1: a firewall rule for one peer withdrew all streams for ten minutes

Rank 2. Fixed. The fix of [brook-1](brook-1.md) caused it, and no release had it.

**Found** by a tester, a model, that was trying that fix.

**Showed.** At a floating address, the active dropped its output to one peer for 4 s. A crash 10 s later ended the connections of all six others, and the status blamed the firewall.

**Cause.** One stream's missing packets condemned the whole detour.

**Fix.** That stream alone is withdrawn. All are once a second misses the detour within ten minutes, or if there is no other.

**Test.** `a_firewall_rule_for_one_peer_withdraws_no_other_stream`.

**Left.** Rules for two peers, or a drop of all output for about 2 s, still withdraw every stream for ten minutes.
