# links 2: a dust forward makes an LDK funder that began under its reserve force-close

Rank 3. Fixed. No release had it.

**Found** by an independent tester, a model.

**Showed.** LDK opened 900,000 sat and pushed 895,000. A stranger had 300 sat forwarded to it, and it force-closed.

**Cause.** The fix of [peers 14](peers-14.md) offered dust to such a funder. LDK closes over any HTLC that finds it under
its reserve.

**Fix.** That exception is gone. Nothing tells reliably which implementation a peer runs, so it is gone for all.

**Test.** `a_funder_that_starts_under_its_reserve_is_offered_not_even_dust`, in `crates/router`. It failed without the fix.

**Cost.** peers 14 is open again.
