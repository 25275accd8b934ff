# tenant-6: the usual self-signed certificate passes `init`, and reaches no bitcoind

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** With a proxy's certificate from `openssl req -x509` in `--chain-ca`, every host says `CaUsedAsEndEntity`. With `basicConstraints=CA:FALSE` it works. Another tester found it as herald-10.

**Cause.** `crates/chain/src/source/rpc.rs` uses the file only as roots, and the library takes no authority as a server's certificate.

**Suggested,** and not tried. Trust a server's certificate that is itself in the file.
