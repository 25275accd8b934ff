# Subscribers kept every other call from passing through their standby

Rank 2. Fixed. 0.6.0 has the same one connection, but fewer kinds of stream.

**Found** by a tester, a model, on a cluster.

**Showed.** With 400 read-only subscribers on each host, the admin's `AddInvoice` through either standby had no answer in 12 s. Four subscribers that stopped reading did the same in a test.

**Cause.** A standby passed all calls over one HTTP/2 connection. That carries 200 at a time, and its 5 MB window is shared by streams that may each leave 2 MB unread.

**Fix.** A standby opens a connection for each 128 calls. Streams have their own, with 64 KiB each, and a window that they cannot fill together. Raising the server's 200 was the other option: it would also raise what a caller with no token can hold open.

**Test.** `subscriptions.rs` in `crates/api/tests/api`, both seen to fail.
