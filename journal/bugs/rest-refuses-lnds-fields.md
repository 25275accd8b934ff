# REST refused ordinary requests of LND's clients

Rank 2. Fixed, and never released.

**Found** by a tester, a model, on a cluster.

**Showed.** `label`, `memo`, `spend_unconfirmed` and `send_all: false` each got 400, though the manual says that the first three have no effect. A comparison with LND's descriptors showed 20 requests with such gaps, among them `perm`, and the names of address types.

**Cause.** gRPC skips a field that it does not know, so the definitions left out those with no effect, and gave two others new names. REST goes by name, and refuses what it does not know.

**Fix.** The requests have those fields under LND's names. Still unknown, and so refused: the fields of AMP, blinded paths, custom channels and funding shims, and commitment types other than anchors.

**Test.** `rest.rs` in `crates/api/tests/api`. The refusals were seen on the cluster; the test itself was written with the fix.
