# A quiet peer that lacked over 4 kB was not reset

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. After lost packets and a takeover, such a peer was free only after 20 s, or never.

**Cause.** The probe starts 4 kB behind what was written. For that peer it lay inside the window, and drew no answer.

**Fix.** Each repeat also tries one of four places further back, up to 1 MiB. That is one more packet for each repeat.

**Test.** `a_quiet_peer_that_lacks_much_of_a_withdrawn_session_is_reset`, in `crates/transport/tests/endpoint/streams.rs`.
