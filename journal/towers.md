# Towers

**Problem.** Picket goes offline rather than guess, and then nobody punishes a cheat ([listed 19](bugs/listed-19.md)).

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a tower keeps | Terms, the revocation base secret and BOLT 3's compact secrets. That secret can steal | LND's signed penalties: no key, but by arithmetic 23 GB a day at 800 states a second, a fixed fee rate, and no HTLC or second stage, so a cheat moves its balance into HTLCs |
| How the active learns what is new | It compares each channel's count of secrets with the tower's, five times a second | A note from each `revoke_and_ack`: work on every forward, a queue to bound, and a second path for catching up. With the comparison, an old or empty tower is the usual case |
| How it knows a commitment | By our funding key in the witness, which no splice changes | A list of fundings. The node keeps only the first, the last and the candidates, and a reorganisation can bring back any other |
| When it forgets a channel | When its own chain leaves nothing to take: [sentry 4](bugs/sentry-4.md) | When the store lacks it, or the history has its close as final, as in 0.9.0: an old store disarms the tower either way |
| Who may call it | A key from the seed, and the tower's own certificate in the log | The cluster's authority, which also vouches for arbiters, and whose key is offline |
| Its disk | Appended records with checksums, in COBS frames, rewritten when doubled | One file rewritten each time: 4 MB five times a second. A B-tree: a page or more for each changed channel |
| The books | A delayed output that leaves before the delay is over can only be a tower's, and is a withdrawal | A new field in each stored spend. It would also name a tower's penalty that confirms after the delay, which is now booked as a smaller penalty |

None of the rejected ones was built. The node and the tower share the penalty's script and key, batches, bids and the
checks of blocks. `picket recover` and the tower share the paying of a claim and the search for a fork.

A tower bids by the block, and never against a rival. So two towers, or a tower and a host, start no bidding war.

## Figures

`picket-lab run workloads/zones.toml --beside tower`, on a crowded machine of 32 cores, with the node's crates at
`opt-level` 1. A lag runs from the start of the active's previous look to the end of the tower's sync, so it is the
longest that a secret can have waited. Each run has two takeovers and about 505 writes, and the usual lag was 0.21 s.

| Run | The two worst lags | The active's CPU for an attempt | The workload |
|---|---|---|---|
| 1 | 0.38 and 0.37 s | 4.66 ms | Passed |
| 2 | 0.51 and 0.48 s | 5.00 ms | Missed its limits on the outage: 2.2 s at p50 and 3.1 s at p99 |
| 3 | 0.50 and 0.43 s | 4.87 ms | Passed |
| 4, with `perf` on the active for 8 s | Both between 1 and 1.5 s. The cause was not found | 4.38 ms | Passed |
| 5 | 0.39 and 0.38 s | 4.23 ms | Passed |
| Two with no tower | | 4.49 and 4.79 ms | Passed |

The cost is below that noise. In the profile, the feeding thread had 0.10% of the active's samples, the look at the shards
under 0.3%, and the runtime that carries its calls, among others, 0.58%. The disk held up to 5.5 MB for 4,000 channels.

In `lab/interop`, two LND and two ldk-node cheated, one of each with 84% of its channel in HTLCs. The tower took
14,290,000 sat and paid 25,267 of it in fees. With no estimate, its bids took 40 blocks of a delay of 144 to pass a floor
of 40 sat/vB. It also punished both programs' states from before a move from LND, in `towers-imported`.
That trial and `moving` mostly ended before the move, as ldk-node found no route through LND. We blamed the crowded machine, and then a change to that peer, but both failed on an idle one, and with the older peer.
Since LND is restarted first, so that ldk-node asks for its graph again, that step has passed four times in four. On `2df84fc2` the trial passed twice, and a third run was cut off in its last step.

## What was wrong at first

- Only the active told towers. One that stopped left its last secrets untold for the whole outage, and an empty tower
  stayed empty. Standbys now do it while the node is offline. That traffic passes no gate: it has only what has
  committed, and a tower gives up no secret for an older one.
- A tower that restarted on a full disk exited, although it had loaded all that it needed.
- A second folder for a tower's address replaced the first with no word.
