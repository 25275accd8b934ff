# Thousands of payments failed at a takeover

The part that a takeover caused is fixed. The rest is overload.

**Showed.** On an overloaded machine, runs with streams failed up to 2,380 payments in the wake of one fault.

**How we looked.** Full-size runs with `PICKET_LOG=info,picket_transport=debug,picket_router=debug`, which logs the limit behind each refusal
and why each connection ends. Other work kept the machine at a load of 100 to 200.

| Run | Failed by the node | Connections ended | Why |
|---|---|---|---|
| `pauses`, `many-wallets`, `crashes`, `interrupted.toml` | 0 | | |
| `busy`, with the hosts starved | 54,461 | 0 | Lags of 6 to 12 s, with 7% of a core for each worker. The node shed load as designed, from 22 s after the first fault |
| `busy`, with the hosts ahead of other work | 8,765 in the wake of the third fault | 2 and 2 | No forward was refused until that takeover, and 319 were within its first second. The connections were [slow readers](slow-reader-at-a-takeover.md), we think |

A fault's count is of the payments that it caught, whenever they failed. So all three faults of the last run show failures, which all came after the third.

**Causes.**

- **The lab starved its own hosts.** Each service has a session of its own, and Linux divides the cores among sessions first. Raising the lab's priority
  therefore raised only the peers'. The hosts now get the niceness of the lab's session.
- **A successor began in overload.** It charged every pending HTLC to its allowance of 40,000, so that a takeover would renew nothing. But the predecessor
  is charged only while it is behind, and earns 500 a second. In overload nothing waits for a slot, so every such line failed at once.

**Fix.** Unless the predecessor was shedding, a successor starts with a tenth of the allowance at least.

**Test.** `a_takeover_begins_no_overload_and_ends_none`.

**Left.** That only puts the overload off where the queue goes on growing, as it did here. The last run had 17,000 payments in flight before its first
fault, where 2,000 a second should keep under 2,000. The limits on slots and on small HTLCs had held forwards up for 60,000 s in all by its end.
So the waits of `busy.toml` are those limits', and no takeover's.
