# One late ACK ended a sound connection during its trial

Rank 3. Fixed.

**Found** by a model that tested 0.9.0. **Cause.** An ACK from before the logged output was believed, even after the peer had acknowledged more.

**Fix.** It is then ignored, which lets nothing new leave. **Test.** `an_ack_from_before_one_that_was_heard_is_only_late`, in `crates/transport/src/floating/evidence.rs`.
