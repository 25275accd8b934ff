# The cost of a commitment

## The problem

An unbatched forward signs four commitments and verifies four. Early trials put that at 1.9–2.9 ms
with LDK's builders, nearly all of it curve operations, which bounds the node's rate.

## Primitives

`experiments/curve-operations` holds every option in this table. Times are µs of thread CPU, the best
of 101 interleaved rounds, on a loaded AMD EPYC. 0.29 is the `secp256k1` crate under `bitcoin`.

| | 0.29 | 0.33 | 0.33's C library, called directly |
|---|---|---|---|
| Sign, grinding for a low R as LDK does | 39.0 | | |
| Sign | 21.0 | 36.5 | **17.0** |
| Sign, with one HMAC as the nonce | | | 13.8 |
| Verify | **30.0** | 29.1 | |
| k·G | 16.1 | 31.2 | **11.9** |
| k·P | **24.2** | 22.3 | |
| P + k·G in one call | 21.8 | 20.9 | |
| a·P + b·G, dressed as key recovery | 34.5 | | |
| ECDH | **28.5** | 29.4 | |
| Adding two points; parsing one | 1.9; 3.5 | | |

We guessed that upgrading the crate would be a plain gain. It makes signing and k·G nearly twice as
slow, because the wrapper blinds its context again after each call. The C library under it is a
quarter faster, so we call it directly, with a context blinded once. That is the
crate's only `unsafe`, and a test checks that both versions give the same bytes.

Turned down:

- **A cheaper nonce** saves 3 µs a signature. It is home-made cryptography, and RFC 6979 lets the
  BOLT's vectors check our signatures byte for byte.
- **Key recovery for the revocation key** saves 3.5 µs against k·P, k·G and an addition, but runs in
  variable time on a multiple of our revocation base secret.
- **A 522 KB table for public tweaks** took 13.4 µs, against 13.0 and an addition for the C call in
  the same run, and we dropped it. That was wrong: the trial added its points with the older
  library. [The node's cost](node-cost.md) has the second trial, and the table is now in use.
- **`-march=x86-64-v3`** showed no gain that the machine's noise did not cover.
- **Deriving the next keys while idle** was not built. It saves no CPU time, wastes two keys when the
  next commitment has no HTLC, and could take about 0.1 ms from each signature on a payment's path.
  The one key that is certain to be needed, our next per-commitment point, is kept.

## Building the transaction

LDK's builder derives four keys for every commitment. Ours skips the two HTLC keys when there is no
HTLC output, and puts tweaks on secrets where we hold them. Before the faster k·G, in µs:

| HTLC outputs | LDK's | Ours |
|---|---|---|
| 0 | 106 | 65 |
| 1 | 106 | 105 |
| 30 | 141 | 130 |

We had expected more from the secrets. On the peer's commitment they gain almost nothing, and parsing
its basepoints each time spent that. A cache for each thread held them parsed, until
each channel got its own keyring.

## Result

`cargo run --release -p picket-channel --example channel_cost` runs both ends of one channel, which
is the work of one forward but for the onion's ECDH and k·P. Two runs at a load average near 100:

| Batch | Sign, verify, k·G, k·P | Time | Times the floor |
|---|---|---|---|
| One dust HTLC | 4, 4, 24, 8 | 0.84 ms | 1.12, 1.20 |
| One HTLC with an output | 6, 6, 32, 8 | 1.1 ms | 1.16, 1.22 |
| 30 | 64, 64, 32, 8 | 5.9, 4.4 ms | 1.55, 1.22 |

The floor counts only multiplications, so adding and parsing points count against us.

From 96 HTLC outputs, signatures are spread over up to eight short-lived threads; a pool would have
needed idle threads in every instance for a rare case. With 483 HTLCs the longest turn was 13 and
17 ms, against 28 ms confined to one core. The machine had no idle core, so that is weak evidence
of how much it helps.

The lab reports the whole node against the same floor, as `node_cpu_to_crypto_floor`. On `peak.toml`,
at a load average of 90, it was 2.64 (2.8 ms an attempt). [The node's cost](node-cost.md)
profiles the difference.
