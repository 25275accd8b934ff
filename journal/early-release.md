# Releasing a crashed lease while the process dies

**The problem.** After a kill with 3,200 connections, the next epoch committed at 0.20 to 0.24 s, no sooner than if the lease had expired.
The parent released it only once it had reaped the instance, and the kernel first frees the memory and closes each socket.

A release needs only that nothing more of the instance can leave.

| What could leave | What stops it now |
|---|---|
| A send or a renewal of the filter, by a thread that has not yet seen the signal | The parent waits until every thread has `PF_EXITING`. It compares their number with the folder's links, since a listing skips threads as others go |
| Packets of the tunnel | The recall at each relay, as before |
| What sockets outside the tunnel resend: to chain sources, and to peers over IPv6 or Tor | The parent revokes the tag in both of the filter's checks. The first answers by dropping the datagram, so rules that are missing or older are noticed |

If any of these fails, the parent waits to reap, as before. A thread that a disk holds never starts to exit, and the lease then expires.

| Option | Outcome |
|---|---|
| Release when the first thread ends, which the parent already learns from a futex | The model finds a renewal that undoes the revocation |
| Revoke only at the devices, as after reaping | The model finds a resend. That check does not cover the loopback, or devices without neighbours |
| Release early in every layout | Not built. Outside the tunnel the successor dials, and a peer that refuses a second connection is free only once these sockets have reset it |
| **All threads, both checks, and only behind the tunnel** | The epoch committed 0.06 to 0.07 s after each of three kills, on a loaded machine, and 0.06 s on a quiet one |

The simulation needed no change: its sockets end with their process, and its parent already releases 0 to 50 ms later.
No test of a cluster fails if the release is merely late, since that would be a timed test.

## What makes the rest of a crash's wait

From one run of `crashes.toml` on a loaded machine, with a build that was not optimised.

| Part | Seconds | Why |
|---|---|---|
| The epoch | 0.06 to 0.08 | Three recalls on new TLS connections, the release, and the swap |
| 3,208 sockets | 0.06 to 0.11 | The address is claimed only once all are restored |
| Evidence | A round trip and a commit | New output waits for it. For the peers 450 ms away, which have 8% of the payments, that is 0.46 to 0.6 |

So the p99 cannot be under about 0.55 while a successor waits for evidence, and [the model](stream-model.md) says that it must.

In that run one handover lost 1.04 s in opening the tunnel. That step makes a device and routes, under a lock that all network namespaces
share, and other tests were deleting theirs. We did not see the lock itself. A standby could make the device ahead, but adding the
address takes the same lock.
