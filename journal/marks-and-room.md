# Damaged marks, old heads and a full store

Three faults of 0.3.0, all found by a check that damaged files or filled the store on purpose.

## A flipped digit in a mark

One digit changed in a standby's `node/mark` named a batch that the store lacked. The holder took that for proof
of a restored store and halted. `clear-halt` did not help, because the mark stayed.

A SHA-256 on a second line settles new files: a damaged one is set aside, and costs no more than an empty disk.
The hard case is the file that 0.3.0 left, which is read once, at the upgrade, just when the store is also moved.

| Option for a mark with no checksum | Verdict |
|---|---|
| Trust it | The fault stays |
| Ignore it | A migration from an old copy of the store would go unnoticed by every host |
| Keep it to its own host | A host with an empty disk would take over on an old store |
| Tell the others, and count hosts | Chosen |

Two such marks that the store lacks are not two flipped digits, so they are proof. One is outvoted by two hosts whose marks the
store contains. One against one is a tie, because the second host's disk may have been restored with the store,
so the node waits for the third host or for `clear-halt`. A running holder never halts for one.

We considered letting `clear-halt` overrule a mark whose checksum holds. It is proof that the operator's assertion
is wrong, and running on can lose channels, so it does not.

## An old head

The fence compared only the head. With an old head and no marks, a new holder wrote its first batch over a
committed one. Each write that moves the head now also requires that the next batch and the next epoch's record do not
exist. The swap fails first, so no instance acts at all, and the batches stay for a repair.

## A full store

A full store parked the holder, and a parked node claims nothing. The store keeps an eighth of its quota for writes that ask for it.
Our first plan was to send each batch without that flag and repeat it with the flag when refused. But then batches could
fill the reserve to the last byte, and a takeover needs about 250. So there are three tiers, and the holder, which is the
only writer of any size, decides from the store's last reported size plus what it has written since.

Two things that we had not foreseen:

- **Probes that have room turn a full store into a takeover.** The holder's batch is refused, the standby's probe is not, and the
  successor's first batch is refused too. So a batch that finds no room gives way to a bare renewal of the same head. The
  fence lets one of the two commit, and the holder accepts either. The batch stays sealed and is offered again every 500 ms.
  At first the renewal waited for its usual 75 ms. Seed 18384 of the simulation then had a standby's probes win the race after a
  stall, so it now follows at once, and a parked holder renews before it offers the batch again.
- **The checkpoint rule could fill the store by itself.** It waited for a log of four times the images, and sixteen times on a slow
  store, whatever the quota. It now starts at 3/8 of the quota at the latest, and never starts a checkpoint that cannot fit.

What remains: with only the last 1/32 left, on-chain work that needs a record waits like everything else.
