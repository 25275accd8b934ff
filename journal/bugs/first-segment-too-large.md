# At a floating address, a successor's first HTLC on a stream waited 3 s

Fixed. No release had it.

**Found** in `host-gone.toml`. A takeover ended no connection, and still added 3.7 s to a tenth of the sampled channels, all of them paid.

**Cause.** A restored socket was connected first and marked for the detour afterwards. Its segments thus had the size for the host's own device until
it had once sent something. A first segment of 1,448 bytes did not fit, and the kernel, which had not measured a round trip, tried again after 3 s.
The capture showed no packet until then, and then a single one with `PSH`, as from a window probe.

**Fix.** The socket is marked before it is connected. In one short run before and one after, the sample's p99 fell from 3.72 s to 0.73.

**Test.** `a_successors_first_segment_fits_the_detour`.
