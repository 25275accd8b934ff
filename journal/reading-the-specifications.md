# Reading the specifications against the code

## The problem

Our peers in every test are LDK, and our chain is our own simulation. A rule that LDK never exercises
could be broken without any test failing. So we read the requirement lists beside the code.

| Source | What was read |
|---|---|
| BOLT 1, 5, 7, 9 | The requirements, whole |
| BOLT 2 | Establishment v1, closing, normal operation, retransmission. Not dual funding, quiescence or splicing, which we do not offer |
| BOLT 3 | Transactions, fees and dust. Key derivation was left to the BOLT's vectors |
| BOLT 4 | Payload, decryption, returning errors, failure messages. Not route blinding or onion messages |
| BOLT 8 | Only the sentences with a MUST. The rest was left to its vectors |
| LDK 0.2.9 | The parsers of `init`, `ping`, `error`, `open_channel` and our gossip messages, the field lists of the HTLC messages, and the key and closing helpers that we call |
| Bitcoin Core | The handlers of all nine calls, and the JSON-RPC reply format |

The copies of Bitcoin Core were of mixed ages, and some came from forks. None was known to be release
28, and those of `getrawtransaction` and the error codes were years older. No call, field, unit or code
differed from what we assume. That is weaker than [a run against bitcoind](real-software.md).

## Faults

None loses money directly, and we found no way for a peer to make LDK panic. Each has a test, written
with its fix and not run against the code before it.

| Fault | Effect | Now |
|---|---|---|
| LDK refuses a `node_announcement` with an unusual host name, and a `channel_update` without `must_be_one`. We hung up, where LDK's own peer handler carries on | The peer repeats it on each connection, so its channels stay down until an HTLC forces them closed | Ignored, unless cut short |
| LDK refuses an `error` or `warning` that is not UTF-8 | We hung up, and did not fail the channel | Any bytes are read |
| We quoted a peer's `error` whole, with escapes, in our own | Ours could pass 65,535 bytes and not be sent | 1,000 bytes are kept |
| `invalid_onion_payload` had no type or offset | LND's decoder demands both | Both are zero |
| A peer's limit in flight could be below its own minimum | Our `channel_update` had a maximum below its minimum | The channel is refused |
| A peer refuses `funding_created` by the temporary id, which we had dropped | The operator waited 30 s and was told that the peer did not answer | The peer's reason is shown at once |
| We answered `announcement_signatures` after `shutdown` | A closing channel could be announced | No answer |

The first three share a wrong guess: that what LDK's parser refuses, the BOLTs forbid.

## Left as it is

[The departures](../docs/internals/channels.md#departures-from-the-bolts) are listed with their reasons.
They were weighed by argument, and no alternative was built. Two were close:

- **`funding_txid` in `commitment_signed`** is one line. But a successor of another version would then
  retransmit different bytes, and no peer needs the field without splicing.
- **Replayed onions.** A set in memory would be cheap, but a takeover or enough other payments would
  empty it, and a prober can wait for either. Only a logged set keeps the rule.

Two more that this reading left, early `announcement_signatures` and an unknown `remote_addr`, were
fixed when the node [met real software](real-software.md).
