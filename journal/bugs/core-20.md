# core 20: advisories, and session keys in the log

Refuted: no promise is broken.

**Found** by a model that read the project's own documents.

**The advisories** still name protobuf 2.28.0 and fxhash 0.2.1, which raft-rs 0.7 and raft-engine bring in. Members send each other postcard (`crates/consensus/src/frame.rs`), and no crate of ours calls protobuf's parser.
raft-engine does, on entries that this member encoded itself and after their checksum. They have no nested field, and a client's bytes are one opaque field. fxhash is only unmaintained. `cargo audit` was not run again.

**Session keys** must be in the log, or no successor could resume a session. They are encrypted under the seed, and whoever has that can take the funds. [The manual](../../docs/operating/floating-address.md) says so.

**Strangers' log writes** cannot wait for the peer's identity: a caller takes the handshake for complete before act three names it. The limit on handshakes bounds them ([the design](../floating-address.md)). This is by reading, and was not measured.
