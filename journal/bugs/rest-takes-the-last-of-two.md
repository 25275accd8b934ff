# REST took the last of two values

Rank 2. Fixed, and never released.

**Found** by a tester, a model, on a cluster.

**Showed.** `SendMany` with one address twice paid only the second amount, and answered 200. `POST /v1/transactions?amount=33333` with 11111 in its body sent 33,333 sat.

**Cause.** The JSON decoder overwrites a repeated key, and the parameters were merged over the body.

**Fix.** Both are refused. A field may be in the body and the URL if the two agree.

**Test.** `rest.rs` in `crates/api/tests/api`, seen to fail.
