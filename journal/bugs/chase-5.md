# chase 5: 96 MiB of requests take 1.9 GB

Rank 3. Fixed.

**Found.** By an independent tester, a model.

**Showed.** Bursts of `QueryRoutes` with 4 MiB of empty list items did so with the read-only token.

**Cause.** A request counted as it was sent, and not as it was decoded.

**Fix.** A read's request that can hold a list counts 32 times its size.

**Test.** `requests_with_lists_count_for_what_they_take_once_decoded`.

**Cost.** Such reads may have only 4 MiB under way between them.
