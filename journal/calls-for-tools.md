# Backups, blocks, payments and keys for tools

Five calls that bots use were missing. Four are built, and none stores anything new.

| Call | Chosen | Rejected, and why |
|---|---|---|
| `SubscribeChannelBackups`, with `ExportAllChannelBackups` | The host's own `channels.json`, once it has every committed channel | LND's format: only an LND wallet opens it. A list made from the snapshot: that lacks the height at which an unconfirmed channel was first seen, from which a recovery scans. The file unchecked: it lags by 3 s, or for ever on a full disk |
| `RegisterBlockEpochNtfn` | A cursor over the 288 hashes that the log keeps | Asking bitcoind for older or orphaned blocks: unbounded, and not committed state |
| `TrackPayments` | A cursor by index, woken by the shard's hints | Looking up each hint's hash: hints are dropped past 1,024, and a hash that is tried again hides its failure |
| `DeriveSharedKey` | The node's key only, for callers that may close channels and spend | LND's `signer:generate` alone: the answer completes a BOLT 8 handshake as the node |
| `DeriveNextKey` | Refused | Keys from a branch of their own expose nothing. But tools lock coins to them, and only later ask for a signature, which Picket does not give |

The shared key equals the one that LND 0.21.2 derives from its side, and `bos encrypt` works.
