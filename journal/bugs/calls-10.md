# calls 10: REST takes a field that the body and the URL give differently

Rank 3. Fixed.

**Found.** By an independent tester, a model.

**Showed.** With a push of 0 in the body and of 400,000 sat in the URL, the peer got the coins.

**Cause.** The decoded messages were compared, and a zero is no field there.

**Fix.** The values of all names that both give are compared.

**Test.** The table of refusals in `crates/api/tests/api/rest.rs`.

**Cost.** None.
