# The gate: silence after a freeze

## The problem

Checking the lease and then sending is not enough. In the starting trial, a process frozen at a
random moment sent after its deadline in 613 of 2,000 freezes, and in 0 of 2,000 with a kernel timer
that kills it at the deadline. `crates/log/tests/gate.rs` repeats both sides with the freeze placed
exactly between check and send. The model check shows that neither the timer nor the check is enough
alone, and that lying clocks cost only this promise and never the log.

## Decisions

- **Parking begins 150 ms before the deadline.** The timer kills a holder that parks too late, which
  turns a store stall into a takeover. Parking has to be scheduled, wait for senders and ask the
  kernel about each socket. A whole handover of 3,260 connections, parking and its commit included,
  took 14 to 48 ms on a loaded machine. Parking early costs little: a holder that has had no commit
  for 350 ms has nothing new to send. We have not timed it with 15,000 connections.
- **A registration owns its socket.** With a bare descriptor, parking could reset one that had been
  closed and reused. A duplicate would be safe, but doubles the open files.
- **A socket is reset by `connect` to `AF_UNSPEC`.** That discards its queues and leaves the descriptor
  to its worker. `shutdown` would still deliver the queued bytes.
- **`SIOCOUTQ` is zero for a socket that is dialling**, so parking asks for the TCP state as well.

## Only committed data is not always harmless

The design accepts that an instance whose clock was stopped by a hypervisor may speak once more,
because all that it says was committed. With real channels and lying clocks, the simulation failed on
its eleventh seed: a superseded instance dialled a peer and began to reestablish from its old state.
That state was committed, but to the peer it is a node that has lost data, and peers close such
channels.

`channel_reestablish` now waits for a write made after the connection began. A superseded instance
cannot commit one, whatever its clock says. It costs one shared commit for each wave of connections.

The other half remains. Such an instance may hear the peer's newer state first, take it for proof that
the store is stale, and halt the cluster. We considered dropping a halt when its holder turns out to
be superseded, but a true proof that loses a race with a takeover looks the same. We kept the halt:
it needs an operator and loses nothing.
