# A takeover ended the stream of a peer that was slow to read

Fixed. No release had it.

**Found** in `busy.toml`, where a takeover gave up two exchanges as slow, and dials to them then got no handshake. So their programs were behind.
We have no capture of those two, and found the cause by reading.

**Cause.** A trial waits for an ACK of all logged output. A peer whose window is closed cannot give that, although its kernel answers each probe.
After 5 s it was taken for silent.

**Fix.** The time runs from the last answer that acknowledged more, or that showed a closed window. A closed window is sent one byte a round.
Time still only ever ends a trial, and is no evidence.

**Test.** `a_peer_that_is_slow_to_read_its_logged_output_is_waited_for`.
