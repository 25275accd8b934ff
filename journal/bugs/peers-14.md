# peers 14: a channel whose funder starts under its reserve can carry nothing

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** LND pushed all but 11,000 of 900,000 sat. The node refused every forward to it, and it could send none.

**Cause.** The node wanted the funder above its reserve and fee even for an HTLC that adds no fee.

**Fix.** A funder that began under its reserve is offered dust, which lifts it over that in time. Any other is not: LDK
force-closes on an HTLC that finds it under its reserve.

**Test.** `a_funder_that_starts_under_its_reserve_can_be_paid_dust`, in `crates/router`. It failed without the fix.

**Cost.** By its code, an LDK funder that began so closes at the first dust. That channel could carry nothing before,
either.
