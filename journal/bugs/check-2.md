# check 2: a `channel_reestablish` seems to outlast its epoch

Open, and probably the lab's. It has no test, and the check is unchanged.

**Found** by the independent check, in the form `proxy` with seed 119880, on a machine that could not keep up: 1 of 40,309 cases of "A superseded instance is silent".

**Showed** 24 to 45 times in each of four runs on a far busier machine, and in none of three on a quieter one. The count of stale messages was 0 in all.
In the run that was read, all 29 were stamped at most 0.6 s after a takeover, and the lab's peers were up to 3 s behind with their reading.
Its capture of packets, which names the host that made each, had none outside an epoch.

**Likely cause.** The kernel stamps a read with the time of its last packet. A late read thus dates the old active's bytes by the proxy's close, or by the successor's first message. They may also have waited in the proxy.

**Wrong guess.** That a successor resumes a session which has had only `init`. Such a session is never at rest.
