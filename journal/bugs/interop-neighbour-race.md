# A trial fails as it plugs a host in again

A bug of the lab's. Fixed.

**Found** by a model that ran the move of 36 channels on a busy machine.

**Showed** once, after a host's loss: "RTNETLINK answers: File exists". Any trial with takeovers could fail so.

**Cause,** by reading. The link came up before its fixed neighbours were added. The kernel's answer to a packet in between makes an entry, which `ip neigh add` then refuses.

**Fix.** `ip neigh replace`. It has no test of its own.
