# Unread pongs made each takeover too slow

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. 400 peers asked for pongs and read none. One crash then cost up to 34 s, five takeovers and 4 GB.

**Cause.** A pong of 65 kB counted as the 8 bytes that the log takes for it. The successor encrypts all that is kept before its first turn.

**Fix.** All output but an HTLC's updates counts as it is on the wire, and as 128 bytes at least, against the session's room, the peer's allowance and the bound on all streams.

**Test.** `unread_pongs_leave_a_successor_no_more_to_send_than_the_room`, in `crates/transport/src/floating/transcript.rs`.

**Cost.** A peer that asks for over 16 KiB of pongs a second is reset at a takeover.
