# An HTLC's deadline outlasts the channel's close

**Problem.** Up to 0.9.0 a channel that was marked closed had no deadline, and each way of closing had to defend its HTLCs itself. Testers, which were models, stole a forward in four ways:
[sequel-1](bugs/sequel-1.md), [miner-1](bugs/miner-1.md), [miner-3](bugs/miner-3.md) and [amnesia-1](bugs/amnesia-1.md).

**Invariant.** Past an HTLC's deadline its channel has a confirmed close, is forced, or has the alert of a doubt. The router's fuzzer checks that, with a peer that keeps back its last revocation. It failed on the old code.

**Design.**

- `must_close` no longer looks at the closure. `Shard::force` is the one way to our commitment, and asks `Link::clearance`.
- A close by agreement is forced by the deadline alone.
- A close that a source has shown is forced only on the chain service's word that it is in no agreed block. That service withholds its word if the close proves our state old, which a shard cannot see.
- `Channel::sign_closing` makes every signature on a close. While a failed HTLC is in a commitment of the peer's, the close must be by `closing_signed`, have an output of the wallet's, and pay only P2WPKH or P2TR.
  The deadline alone would not do: miners might hold a close that our sources refuse, and there it could be pinned where no child of ours gets in.

| Not taken | Why |
|---|---|
| A list of scripts and lock times to refuse | Each source has its own policy. One refuses the lock time 21 |
| Forcing only if no mempool has the close | A pinned version, or one false mempool, prevents that |
| Signing nothing until the last revocation | LND never repeats that revocation once it is closing. An honest close would wait for the HTLC's expiry, and then be forced |
| The same, but only on the connection that carried our signature | Honest peers send the revocation first there anyway, and a thief would reconnect |

The first version let a simple close pass with plain scripts, and left an undone close alone. A tester stole through both within a quarter of an hour: [closer-1](bugs/closer-1.md), [closer-2](bugs/closer-2.md).

**Cost.** No stored format changed: forcing a closed channel logs an event that 0.9.0 has.
