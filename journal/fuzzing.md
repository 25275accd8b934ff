# Fuzzing the parsers

The tests damaged valid messages at random, which seldom gets past a length, a key or an order of fields.

| Option | Verdict |
|---|---|
| `cargo fuzz` | One more tool to build in CI. It sets `cfg(fuzzing)`, under which LDK replaces its cryptography, and its sanitizer needs a nightly compiler |
| A workspace of its own | A second lock file, which could fuzz another LDK than the node ships |
| `libfuzzer-sys`, with the stable compiler's coverage flags in the Makefile | Chosen. The parsers have no `unsafe`, so there is no sanitizer |

There is one program, and an input's message type picks the parser. What lies behind an HMAC is given as plain bytes, since sealing each
input would spend most of the time on the curve. The seeds are code, and a test requires that each gets through its parser.

A run checks more than the absence of panics: no payload reads as both plain and blinded, a blinded forward never sends on more than
came in, an address prints as plain ASCII, and every query is answered to its end with just the channels asked for.

It does not reach a channel's handling of a parsed message, `init`, or the inside of an onion message, which is LDK's code.
