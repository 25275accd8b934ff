# Padded offers held 200 bytes of memory for each satoshi

Rank 3. Fixed.

**Found** by a model that tested 0.9.0. On each of 250 small channels a peer offered 30 HTLCs of 65 kB, and signed none. The active grew by 496 MB.

**Cause.** Each unsigned update was kept as it came, for a successor. **Fix.** An offer of over 2 KiB gets no note.

**Test.** `a_padded_offer_gets_no_note_and_its_session_is_withdrawn_until_the_signature`, in `crates/router/tests/forwarding/streams.rs`.

**Cost.** A takeover between such an offer and its signature resets that peer.
