# core 17: a store that is full to its last 1/32 stops on-chain work

Refuted: 0.5.0 had already fixed it.

**Found** by a model that read the project's own documents.

**Evidence.** The source was a line of [an older entry](../marks-and-room.md), which [a later one](../unclaimable-htlcs.md) overtook. The chain's records go through `Log::insist`, and may use all but the last 16 KiB of the quota
(`crates/log/src/protocol/room.rs`). `a_full_store_stops_no_penalty_no_close_and_no_claim_with_a_preimage` fills the store past 31/32, and sees a close, a penalty and a claim confirm.

The ways in which other records could take that room are [quota 1](quota-1.md), [disks 2](disks-2.md) and [mends 2](mends-2.md).
