# The lab takes a run of `nft` for a new instance

Rank 3, in the lab. Fixed.

**Showed** once, in `rolling_trouble`: two chain calls counted as superseded, "on a connection of an instance older than epoch 1". No such instance had existed.

**Cause,** by reading. The lab counted every `execve` under a service as the start of an instance. An instance runs `nft list tables` on one thread while another
makes its first probe of a chain source. A connection that was opened just before that run looked like a predecessor's. The same mistake could have
excused a superseded instance's new connection.

**Fix.** Programs that an instance runs are not counted. The parent's own `nft --check` still is. The failure was not reproduced, and has no test of its own.
