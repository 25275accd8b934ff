# check 2: a `channel_reestablish` seems to outlast its epoch

A bug of the checker. Fixed.

**Found** by the independent check, in the form `proxy` with seed 119880, on a machine that could not keep up: 1 of 40,309 cases of "A superseded instance is silent".

**Showed** 24 to 45 times in each of four runs on a far busier machine, and in none of three on a quieter one. The count of stale messages was 0 in all.
In the run that was read, all 29 were stamped at most 0.6 s after a takeover, and the lab's peers were up to 3 s behind with their reading.
Its capture of packets, which names the host that made each, had none outside an epoch.

**Cause.** The kernel stamps a read with the time of its last packet. A late read thus dates the old active's bytes by the proxy's close, or by the successor's first message. A tester, a model, kept the peers to one core and got 47 breaches. A capture at the peers showed that all 47 had arrived within their epoch. The stamp was that of the proxy's FIN for 37, and of the successor's first data for 10.

**Wrong guess.** That a successor resumes a session which has had only `init`. Such a session is never at rest.

**Fix.** Where the host is hidden, no read is dated. The capture has the first and last data of each socket on each connection, with the host that made it, and each such span must lie
within an epoch of that very host. The old rule asked only for an epoch of any host, and only up to the last `channel_reestablish`. Nothing checked that the capture was whole,
so a record must now have as many captured connections as the peers had hidden ones.

**No longer counted here:** a `channel_reestablish` that a successor sends in its own epoch, on a connection that it carries on. No superseded instance speaks in that case, and its numbers are judged as before.

**Tests.** `test_a_greeting_through_a_relay_is_dated_by_its_packet_and_not_by_a_late_read` replaces the test that dated it by the read. `test_a_hidden_connection_that_the_capture_lacks` is new.
