# Three tiny peers passed the lease or the address round

Rank 3. Fixed.

**Found** by a model that tested 0.9.0. They had 0.1% of the capacity, and dropped one host's knocks and some data.

**Cause.** A hearing counts answers, and does not weigh them. **Fix and test** are those of [gateway-7](gateway-7.md): such peers are no longer asked.

**Left.** Above a hundredth of the second largest peer, all still count alike in a hearing.
