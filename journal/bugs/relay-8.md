# relay-8: with a translated address, the last host ignores callers for 60 s

Rank 2. Open.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** With no other host to knock, a quiet node answered a wallet after 61 s.

**Cause.** A SYN is no proof, and nothing may pass until there is one.

**Fix.** Not attempted. Handshakes could pass both ways at the host that asks.

**Test.** `the_last_host_takes_a_call_once_a_translated_address_has_come` is expected to fail.
