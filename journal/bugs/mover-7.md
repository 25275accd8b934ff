# mover 7: the peer of a moved zero-conf channel never heard of new fees

Rank 3. Fixed for moves from now on.

**Found** by a tester, a model, on 0.7.0. Each payment to such a wallet first failed with `fee_insufficient`.

**Cause.** The import raised `minimum_depth` to 1, so updates went out under the real id, which LND ignores for such a channel.

**Fix.** It stays 0. A confirmed channel is not on trust. A channel that 0.7.0 imported has lost that fact.

**Test.** That of [mover 6](mover-6.md).
