# Towers

**Problem.** Picket goes offline rather than guess, and then nobody punishes a cheat ([listed 19](bugs/listed-19.md)).

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a tower keeps | Terms, the revocation base secret and BOLT 3's compact secrets. That secret can steal | LND's signed penalties: no key, but by arithmetic 23 GB a day at 800 states a second, a fixed fee rate, and no HTLC or second stage, so a cheat moves its balance into HTLCs |
| How the active learns what is new | It compares each channel's count of secrets with the tower's, five times a second | A note from each `revoke_and_ack`: work on every forward, a queue to bound, and a second path for catching up. With the comparison, an old or empty tower is the usual case |
| How it knows a commitment | By our funding key in the witness, which no splice changes | A list of fundings. The node keeps only the first, the last and the candidates, and a reorganisation can bring back any other |
| When it forgets a channel | When the history has its close as final | When the store lacks it: an old store would disarm the tower. On the tower's own view: it cannot tell every splice from a close |
| Who may call it | A key from the seed, and the tower's own certificate in the log | The cluster's authority, which also vouches for arbiters, and whose key is offline |
| Its disk | Appended records with checksums, in COBS frames, rewritten when doubled | One file rewritten each time: 4 MB five times a second. A B-tree: a page or more for each changed channel |
| The books | A delayed output that leaves before the delay is over can only be a tower's, and is a withdrawal | A new field in each stored spend. It would also name a tower's penalty that confirms after the delay, which is now booked as a smaller penalty |

None of the rejected ones was built. The node and the tower share the penalty's script and key, batches, bids and the
checks of blocks. `picket recover` and the tower share the paying of a claim and the search for a fork.

A tower bids by the block, and never against a rival. So two towers, or a tower and a host, start no bidding war.
