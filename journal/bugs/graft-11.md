# graft-11: an interceptor is asked about one HTLC under two circuit keys

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** A splice locked while the tool held a forward, and the tool reconnected. The second question had the new short id in `incoming_circuit_key`. A tool that pays out once for each key would pay twice.

**Cause.** `crates/router/src/directory.rs` names the channel by its present id.

**Suggested,** and not tried. Name it by the id that it had when the HTLC came.
