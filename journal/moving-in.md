# Moving in from LND

This is the design as built, and the trial that came before it. [lnd-exporter.md](lnd-exporter.md), [import-proofs.md](import-proofs.md) and [import-phases.md](import-phases.md) have what changed as each part was built.

## The problem

An operator with 4,000 channels could come to Picket only by closing them, which takes about 55 days and gives up the node's id. Mainnet was refused,
and the seed lay in plain text on three hosts. We wanted the channels moved in under five minutes offline. If both programs ever act on a channel, or Picket
starts from an old state, that channel is lost.

## The trial

A hub between two LNDs opens channels both ways, forwards, pays, and closes one. The exporter reads it through LND 0.21.2's packages. `prove.py` then makes the proofs
from the export and BOLT 3 alone, with Picket's fields (gross balance, compact revocations, retired HTLCs) and none of LND's code.

The trial was `experiments/lnd-export`, which commit 24bb3054 still has. The exporter and the importer's proofs have replaced it. SQLite and Postgres each ran with and without native SQL.

| | bbolt | SQLite | Postgres | etcd |
|---|---|---|---|---|
| All eight proofs hold. Fees, paid hashes and the set of channels equal LND's own answers | Yes | Yes | Yes | Yes |
| A pending HTLC is refused by name | Yes | Yes | Yes | Yes |
| Marked, LND exits as it starts. Unmarked, it forwards again | Yes | Yes | Yes | Yes |
| The export has the same bytes after the mark | Yes | Yes | Yes | Yes |
| A *running* LND that gets the tombstone alone | Its lock refuses | **Forwards** | **Forwards** | **Forwards** |
| With the fence too, it fails to forward, and refuses force closes | | Yes | Yes | Yes |
| Reading one revoked state, ms | 0.012 to 0.022 | 0.091 to 5 | 0.51 to 7 | 6.6 to 22 |

The times are of channels with 9 states or more, and none had 40. They are from one thread, on 32 cores with a load of up to 440, so trust only their order of magnitude.

| Proof | What is checked |
|---|---|
| 1 | Each secret gives its public key, and the node's gives its id |
| 2 | The funding output is unspent, with the right script and amount, at the scid's place |
| 3 | Both commitments, rebuilt, have LND's ids, and the peer's signature on ours verifies |
| 4 | The balances add up to the capacity, to the millisatoshi |
| 5 | Our `channel_reestablish` has LND's numbers and secret |
| 6 | The next commitment, with a made-up HTLC, has LND's id and HTLC number. Nobody signs it |
| 7 | Every revoked commitment, rebuilt from the rows and the peer's secret, has the id that LND logged |
| 8 | The announcement, rebuilt, verifies with all four stored signatures |

### Wrong guesses, and other finds

- **LND's tombstone is not enough.** LND reads it once, as it starts, and only bbolt has a lock. So the mark also *fences* each channel with `ChanStatusLocalDataLoss`,
  which LND checks in the transaction that would advance it. The fenced LND sent its peer a warning, and the channel worked after the undo. Other paths may send an `error`,
  on which some peers close. So the fence is a last guard, and LND must still be stopped.
- **A stale export passes all eight proofs.** They show that a state once was. Only the state machine below shows that it is the latest.
- **Old HTLCs cannot be read while the node is offline.** At a millisecond each, five minutes are 300,000 states, which a busy hub makes within the hour. They must go ahead.
- **LND has no call that builds a commitment unsigned.** A signer without keys, which notes the id and fails, gets it before LND stores anything.
- **LND keeps the three limits on HTLCs with the side that offers, and Picket with the side that accepts.** Delay, reserve and dust limit are not swapped. No proof would notice
  swapped limits, so the trial asks for uneven values and looks for them.
- **`OptionNoMigration` skips the tombstone,** so the exporter can read a marked database. But the trial is not read-only: it opens the backends as LND does, which creates missing ones,
  the key ring can open a write transaction, and the SQL graph refuses `NoMigration`. The real exporter must check the schema versions first, skip SQL migrations, and roll back every write but the mark's.

### What the proofs miss

Each field of a channel was changed in turn, numbers by one. These went unnoticed:

| Field | If it is wrong | Guard |
|---|---|---|
| Reserves, dust limits, the three limits on HTLCs, upfront scripts | A refused update or close. A dust limit breaks a signature later | Compare with the census, which comes from LND's API by other code. Probation, also for the peer's script |
| The peer's next HTLC number | Its first HTLC fails the channel | Require it equal in both of LND's commitments. Probation |
| `revoked_last` | Nothing, as no signature of ours is outstanding | |
| The peer's id, on an unannounced channel | It never connects | The census |
| The peer's delay, if it never had a balance | Its first balance breaks a signature | The census |
| The expiry of an HTLC that the peer offered | Nothing: it is not in the script | |
| A row's last commitment, past the last revoked one | A row that matches no output | Refuse it |

The trial left out other implementations' channels, the older revocation log and the one without amounts, aliases and zero-conf, twin HTLCs, a wallet with a password,
LND's leader election, sealing, and any size. It refused both of those logs, and zero-conf. The exporter takes all three.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who reads LND | Go, on LND's packages. One code path read all six setups | Rust: four backends, and btcwallet's own variant of BIP 32. LND's API: it gives no secrets |
| Which keys | Each channel's leaf keys | LND's seed: Picket would need that BIP 32, and two ways to make a commitment seed |
| The mark | Tombstone and fence | The tombstone alone: see above. Renaming files or revoking a database's user: it differs by backend, and LND may start afresh under the same id |
| Who decides between going live and undoing | LND's database, in one transaction | Picket's log alone: a store that is put back would offer an undo after Picket has signed |
| When the keys move | First | With the mark, so that Picket could not sign sooner: copying them to three hosts and a safe would then fall into the five minutes |
| Pending HTLCs | Refused | Importing them needs circuits, forwarding packages and onions, and gives the undoable steps deadlines |

To drain, the operator restarts LND with `--rejecthtlc` and stops paying, invoicing and opening. The census lists what is left. A peer that is away with an HTLC holds the move up until it is back or the channel is closed.
**That time forwards nothing either, and nothing bounds it.** Report it beside the five minutes. LND also updates fees unasked, so a stop can catch an update under way: start it, and stop again.

## The export

An export is an [age](https://age-encryption.org) file, encrypted to a key that follows from the cluster's seed. Both languages have the library, and it streams. Inside is the line `picket export 1`, and then
length-delimited protobuf from one `.proto`. JSON would double the size, and postcard has no schema that Go can share.

| Record | Fields |
|---|---|
| Header | Kind, genesis hash, node id, cluster id, LND's schema versions and backend, its last block, the census's token |
| Keys | The node's secret. For each funding outpoint, five secrets and the commitment seed |
| Revoked | Outpoint, a range of up to 4,096 commitments, the peer's compact secrets up to its end, and the rows: direction, hash160, expiry, first, last. As evidence, each commitment's id and amounts, or LND's scripts where it kept no amounts |
| Paid | LND's index, hash, preimage, amount, fee, times |
| Channel | `Terms`; scid and aliases; gross balance; both numbers and fee rates; the peer's signature, two points and compact secrets; `Counters`; `revoked_last`; the announcement and both last `channel_update`s, as wire bytes. Evidence for proofs 3 to 6 |
| Peer, Node | Addresses. Our last `node_announcement` |
| Obstacle | Each unmovable channel, pending close or sweep, coin, and payment in flight |
| End | The count of records, the *digest* of the Channel and Obstacle records, and the node key's signature over all before, since age does not say who wrote a file |

A policy travels as its signed `channel_update`. That proves itself, and brings the inbound fee and the timestamp that the next must exceed. The importer refuses an unknown version or record, a record over 16 MiB, and a missing End.
No signed commitment is ever written out.

There are three kinds. `keys` has only Keys. `history` has Revoked and Paid, from where Picket says that it stands. Both hold only what never changes, so they may come from a running LND, or from a snapshot of bbolt.
`state` has everything that Picket still lacks, and comes only from the stopped, live database. A small node needs no `history`.

## Exactly one acts

The cluster is new, at level 2, and made by `picket init --moving-in`. Its *phase* is a record in the log. An *attempt* is a random number, drawn when a dry import passes.
[The manual](../docs/internals/moving.md) has the phases and their rules as built. [import-phases.md](import-phases.md) has how they differ from the first design, and what the model found.

A mark names the cluster, the attempt and the proved digest. It is complete only if the channels have that digest **as read again after the fence**. A *receipt* is the node key's signature over the mark and a challenge.
A *permit* follows from the seed, the attempt and its purpose, and `picket import` uses it only after the phase has committed. The mark holds the hashes of the permits to finish and to undo. These guard against mistakes, and not against someone who holds the keys.

### Which database is LND's

A copy can be exported and marked while the real database stays free. So a step of its own, the *stamp*, leaves the last census's random token in LND as an invoice. The export must hold it,
and no channel may be older than that census saw it. The exporter also refuses while LND's API answers.

We thought that the trial would catch a copy made after the stamp. [It does not](bugs/import-from-a-copy.md): a drained node does not change, so the peers agree with the copy.

| Option | Verdict |
|---|---|
| Refuse a `--datadir` that LND's configuration does not name | A copy of the whole folder has its own `lnd.conf`, and paths differ in a container |
| Have the operator see that LND refuses to start | It rests on the operator, and starts LND in just the case where that is wrong |
| The machine's id, Postgres's system identifier, or etcd's cluster id alone | A clone of the machine, a base backup and a copied member all keep those |
| **The stamp's memo has a hash of what no copy shares** | Chosen. It needs no change to the export, the receipt or the log |

| Backend | Its identity | How `stamp` knows that LND has it open |
|---|---|---|
| bbolt | The boot id, and the file's device, inode and birth time | Its lock is held for writing |
| SQLite | The same | An invoice that LND has just added shows in it |
| Postgres | The server's start time, and the ids of the database and the table | The same, and it is no standby |
| etcd | The cluster's id, its address and namespace, and the exporter's boot id | The same as SQLite |

The memo is written only after that check, or a refused stamp would still name the copy. Only the latest stamp counts.

The price is that a restart changes the identity. Before the mark, LND can start and take a new stamp. After it LND cannot, and refusing would leave nobody to act.
So `--only-database` takes the operator's word for a marked database, and for an undo. It never begins a mark, except on regtest, where the tests unpack a recorded database.

**A refutation** stays in the log as the channel and the number of our commitment, and `prove` refuses that one and all before it. The export's digest would not do, since one fee update on another channel changes it.
Once there is one, `undo` never again says plainly to start LND, because an unmarked database gives no digest to compare. It still removes the mark: an LND that has really lost data must run, to have its peers close.

What is left:

- A logical replica or an etcd mirror that keeps up, if the operator gives it to `stamp` and to every later step. The same goes for a clone of a machine with its memory.
- A backup that is written over the live file keeps its identity. It is then LND's database, and only the token, the trial and doubt can tell that it is old.
- A store that is lost forgets a refutation.
- **Nothing can stop a copy of LND that is started later.** The guide has those destroyed.

## What is stored

**Keys.** The `keys` export is itself the file `imported.keys`, beside the seed, so the log and `channels.json` still hold no channel's secrets. A later one may only add channels. `Config::keys` loads it, and `Keys::node_secret` and `Keys::channel` look there first.
Takeovers, verifiers, the chain and `picket recover` all get their keys by that call. An imported `ChannelKey` is a keyed hash of the funding outpoint, so it is the same in every attempt.

`Keys::channel` derives something for any key, so a host without the file would sign wrongly. The attempt therefore holds a digest of the keys, and from the commit on such a host exits as it reads the log.
Putting the hash into `cluster.id` was rejected: a channel opened while the history is being copied would need a new cluster.

**Penalty data and paid hashes.**

| Option | For | Against |
|---|---|---|
| Runs that one record adopts, as [age.md](age.md) foresaw | Each row is written once | A manifest no longer follows from the segments, which refolding, eras and the sweep rely on |
| Runs outside the manifest | The same | Copying, mending, pruning, write-offs and recovery each need a second path |
| **Ordinary entries, through the log** | No new table. All of those work as built | Each row passes the store, and is written four times |

Speed does not decide it, as the history goes ahead. Folding did 603 MB in 165 s in the one conversion that was measured, which would be some 80,000 rows a second at 45 bytes an entry. One thread read LND's states no faster.

Rows are `Entry::RetiredHtlc`, and payments are `Entry::Own` with no booking. Each record also moves that channel's cursor, so a kill neither skips nor repeats, and `prove` requires every cursor to equal its count of revocations.
An HTLC that spans two ranges gets two rows. Proof 7 is made for every state as it comes. The importer waits while three segments are unsaved, or the log needs a checkpoint. The rows stay true after an undo, so they stay, and **an undo must not log `Entry::Closed`**, which would prune them.
Payments that LND has deleted cannot be known, and open invoices cannot be paid. The census says both.

**The rest,** all at level 2: `Item::Move` for the phase, the cursors, the staged channels and the refutations, also in checkpoints; a `LinkField` for probation; the fundings' places in the chain's state; and an opening line in the books for each balance, at Live. A channel keeps one alias, and `prove` names those that had more.
`Channel::shutdown` uses `terms.local.upfront_script`, and takes a peer's promised script that is not segwit. Delays and limits stay as agreed, and an expiry delta below Picket's least is raised and reported.

## The sealed seed, and mainnet

[sealed-seed.md](sealed-seed.md) and [ceiling.md](ceiling.md) have those decisions. `prove` asks the ceiling, and requires a checked copy of the keys. `commit` does not, as it must not fail once LND is marked.

LND's coins move by an ordinary transaction, and its reserve for anchors goes last, after the drain. An undo tells the operator to send that back.

## Where it is

| Part | Code | Tests |
|---|---|---|
| The census, the stamp, the export and the mark | `tools/lnd-export` | Beside it, on a small real database in bbolt, SQLite and etcd |
| The format and the proofs | `crates/import` | Each field of a real export is damaged in turn |
| The phases, the history and the adoption | `crates/router/src/moving` | `lab/sim/tests/moving_model.rs`, `crates/router/tests/forwarding/moving.rs` |
| The commands | `crates/api/src/cli/moving`, `crates/node/src/importing.rs` | `lab/runner/tests/moving` |
| The whole move, with real programs | | `lab/interop/moving.py` |

## A second look, with real programs

A tester that had not written the code, a model, ran these after the fix for copies. The machine's 32 cores had a load of 80 to 260 from other work.

| LND's database | Channels | Kills | Offline | How it ended |
|---|---|---|---|---|
| bbolt | 204 | 71 | 14 s | LND's and Core Lightning's cheats were punished. The cheating ldk-node then stopped following the chain, and the trial gave up |
| bbolt | 204 | 79 | 12 s | All three cheats were punished. The recovery had closed 126 of 174 channels when the trial's 200 blocks were over |
| SQLite, native SQL | 24 | 93 | 43 s | All three cheats were punished, and no channel with a balance was left to recover |
| Postgres, native SQL | 24 | 79 | 17 s | Passed whole, without ldk-node |
| etcd | 16 | 91 | 15 s | As on SQLite, without ldk-node |

In the first, takeovers cost up to 74 s at a load of 240, as the store's commits took seconds and leases ran out. In the second, at half that load, payments went on within 2 s.
An earlier run on Postgres ended when all three instances were starved at once. Two more, on Postgres and etcd, ended before the move, as ldk-node found no route through LND.

Tried once, by changing the trial:

- Five private zero-conf channels to Core Lightning moved, from an LND that kept no amounts in its revocation log. Invoices from before the move were paid, cheats were punished, and all 11 channels that were left were recovered.
- A trial of over four minutes closed no channel. Then each program closed one by force, `commit` was killed 28 times, and Picket swept all three.
- An export that was cut short, altered, or had a login banner before it was refused, as was half a census.

Core Lightning hangs up at each request of a recovery, and each close starts the requests again. So it closes one channel at a time: 20 to 40 s each with five, and about a minute with 17. A moved node with 68 channels, 17 to each of two such peers, was recovered whole in 13 minutes. [That is slow, and has not been mended.](bugs/README.md#a-command-fails-or-a-report-is-wrong)

The five minutes are still missed on etcd with 4,000 channels, as [lnd-exporter.md](lnd-exporter.md) measured.
