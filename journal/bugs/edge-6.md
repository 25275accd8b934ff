# edge 6: a commitment that 0.3.0 signed can burn our balance

Rank 1. Open; no fix is possible while the channel stays open.

**Found** by a model's review of 0.5.0.

**Cause.** Releases up to 0.3.0 signed any fee rate, and kept no record. A signature holds until the funding output is spent, and a
penalty cannot take a commitment's fee.

**What was weighed,** by reading. The stake that later releases demand needs the highest fee ever signed, which is lost. Assuming the worst would
stop all forwards out of the peer's balance. Closing such channels unasked would cost honest peers their channels, and a dishonest
one would answer with that very commitment. Close them by agreement, as [the manual](../../docs/internals/attacks.md#what-stays-open) says.

**The list.** `picket upgrade check` lists the open channels that peers funded up to a height. No release stored which release opened a channel, so the operator gives the
height. If the host still has etcd's folder and none is given, all that peers funded are listed.

**Test.** `a_funder_cannot_pay_away_what_a_commitment_from_0_3_0_would_burn` is expected to fail.
