# Leads that were not followed

Three independent testers, which were models, noted these on 4dbe479, at a load average of 50 to 270. None was traced to its end or
checked on a later commit.

## Peers and payments

- The search in `crates/graph/src/search.rs` can stop before it has seen an inbound discount. Once it paid 401 sat where it believed
  that about 20 would do. 0.5.0 does the same.
- In `propose_overdue_closes` (`stalls.rs`), the count for `Repetition` survives a reconnection within one tick, so a proposal can come early.
- Of 1,176 random payments, 73 stayed `pending` and unpaid at a Core Lightning payer. For 71 it had not been given time to read the blocks; two are unexplained.
- Of 158 random closes, two with LDK never began. Two with LND stuck, probably because the script settled too early.
- Not tried: `update_fee` from LDK or LND, Eclair, and peers that were restored from their backups.

## Takeovers and load

- Three pauses of 11 to 14 s at a load average over 200, two after killing the active and a standby together. Eight runs at lower load had none.
- A fifth loss of the peers in two minutes, 11 s into the active's turn, was not handed over in 42 s, and `picket status` gave no reason.
  In another run, after five cuts, one of 10.7 s was not handed over. This is the back-off of [votes 1](votes-1.md).
- By reading, an active that is cut off from under half of the 16 largest peers' weight never hands over. See [fence 3](fence-3.md).
- With `store.quota_mb` at 16, 1,424 forwards failed as "nearly full" at 5 MB. See [crews 6](crews-6.md).
- A tester's checker flagged these, which it put down to its own rig without a rerun: a close at 0.15 s a block, `no-balance` on drained
  channels, four forwards not in the ledger (three dust, one with a cheater), a forward that was never offered listed as `on-chain`, and
  an HTLC still pending in doubt.

## The operator's tools

- Midway through a rolling change of `ports.api`, commands on a changed host fail with "transport error". See [ops 10](ops-10.md).
- With a lost segment, an upgraded host always has a REASON, so a wait for none never ends. The upgrade runbook now waits for `/health/standby`, which passes.
- `picket history` dated a takeover by an outvoted clock, until `35ebd94`.
- Not tried: cheats across a gap or a write-off, `close-all` with Core Lightning, a real Prometheus, systemd and the package, and a
  write-off of thousands of segments.

## From the models that made the fixes, and their testers

- At a load of over 200, the scripts of store 15 and quota 3 were wrong on `4dbe479`, and those of quota 6, books 8 and books 16 could not fill the store. Store 15's has been right since.
- By reading, the table `ip picket` is not restored if it alone is deleted.

## From three later testers, on 45d5f60

- By reading, `pay`'s splitting by halves can leave about 2% unsendable.
- By reading, walks of the history are quadratic after a huge write-off.
- By reading, with one host silent a penalty's lookup waits 5 s for each lost segment.
- In one overloaded run six rebalances with a timeout of 15 s gave no answer in 40 s.
- Nineteen forwards that no peer had read were listed as `on-chain`. No bug was found. Only two things give that reason: the chain decides an HTLC that the node has signed for,
  or its source nearly expires first, which logs a warning that the checker's summaries lack. So they were most likely signed and lost on the way, and the node cannot know that the peer lacks them.
  In the router's fixture such a forward is listed as `on-chain`, and one that still waited as `closed`. The checker took "not read by the peer" for "never offered".
- Five dust forwards were missing from the ledger in one run. No bug was found, but this is inferred: the run's records are gone, and only the checker's summary is left.
  Each left by a channel that was force-closed. The checker expects a line once the next peer has *sent* its preimage. If that never arrives, dust has no output to show it on chain,
  so the node fails the source and rightly lists no forward. That is the loss of dust which promise 6 allows. A settled source is logged in one record with its line,
  and a missing fee would have failed the books' check, which passed. The summary cannot show why those preimages did not arrive.
- In a run that killed LDK, six payments succeeded that it did not list as received. The script probably cancelled them after settling.
- Not tried: reordered packets, Eclair, `update_fee` from LND, several real bitcoinds or a pruned one, and a power loss under history files.
- On the shipped limits, 4,500 offers a second cut completions to about 400 a second with no fault, and little is shed: [core 5](core-5.md).

## From the testers of their fixes

- The script of fence 7 once saw a crash, and kept no log. Six further runs were right.

## From the tester of the fee and closing fixes

- A drained channel stops short of the market: 4.3 sat/vB for 6, which `45d5f60` reaches. LDK with an Esplora or Electrum source may close after 144 blocks for a stale rate. With bitcoind it did not.
- The lower default for `max_dust_sat` also tightens `Link::is_covered` by up to 150,000 sat on existing large channels.
- The script of ops 16 no longer finishes its set-up. By reading, it waits for 18 MB of history in the store, which [crews 6](crews-6.md) now lets go sooner.

## From the testers of the release

- In two runs with channels in doubt, LDK closed one honest payer's channel each. One was the case of [reign 3](reign-3.md), and the other was not traced. Blocks came every 0.15 s.
- One run had 6,468 early failures unlisted, probably past the list's cap, and one dust forward to a cheater that was not in the ledger. Neither was run again.
- By reading, a standby that reloads the log falls back to the tokens in its files meanwhile.
- By reading, `QueryRoutes` and `BuildRoute` fail while peers reconnect after a takeover, and early parts of a payment can use up its fee limit.
- By reading, waits for a slow store count towards the pause before a pressing fee rise, and an invoice can name a closing channel that is in doubt.
- By reading, a block that is undone between a write-off's count and its record could forbid the repeat.
- A listing that a crash cuts is not retried on another host.
- Each `pay` that finds no route now rebuilds the view. That was not timed with 4,000 channels.
- In mid-upgrade, standbys of the other release verify no signatures for the active. No large backlog was tried then.
- Not tried: Eclair, `update_fee` from LDK, a power loss under history files, systemd and the package, and a real Prometheus.

## From the work on [backs 1](backs-1.md)

- Seed 15095 of `together` ends in `Flapped`, also before that fix. A standby took over from a living holder after the store had been down for 4 s. It is [traced and fixed](listed-37.md).
- `a_full_store_stops_records_but_neither_the_lease_nor_a_takeover` timed out once in 22 runs, after its members' restart, on a machine loaded several times over. The cause is not known. It may be such a takeover.
- At a load of 70 to 80 on 32 cores, `only_peers_with_an_unsigned_update_are_disconnected` failed in 6 of 80 runs, on 6cbdf33 too. More connections were reset than it allows, and no payment or channel came to harm.
  Some runs had a second takeover, and in others sessions had not come to rest in the test's second. In two they had, and why the successor reset them was not traced. It has not failed on a quiet machine.

## From the work on streams and on lying sources

- With a kill just after the raise to level 4, 3 of 38 crowded runs lost one connection. Two followed a stall, and one was not traced. Those tests have a floating address.
- A relay of 0.8.0 drops the request for a replay. That is known only from reading: the tests of upgrades have no relays.
- By reading, `picket recover` waits for up to two minutes a round for a source that drips blocks of its own.
- By reading, `clock::hear_tip` keeps any one source's greatest time for good, which spoils the choice between two hosts' clocks.
