# The testers' scripts on 0.9.0

A model that wrote none of the code ran the scripts of earlier testers, which are beside the repository, on the real programs.
The machine was shared, with a load average of 70 to 230 on 32 cores, and the build was `1cd7d801`, not fully optimised.

| Scripts | Cases | Right at the first try |
|---|---|---|
| Of bugs that earlier releases fixed | 341 | 324 |
| Of a lying chain source, wrong answers, the check and splicing, all wrong on 0.8.0 | 29 | 26 |
| The short ones of both rows on the chain, the wallet, closes and the API, again with the new features and without levels 1 and 2 | 112 | 112 |
| Of running the node, on `4802129e` | 7 | 7 |

None of the other 20 showed a regression. Two can no longer be run. "A copy" is one with only the change named, and the same verdict.

## They no longer apply as written

| Case | Why | In its place |
|---|---|---|
| chain-5's second source, units-5, units-6, and both of fence-6 | They have two sources, and one is dead, stalled or on another chain. Since 0.9.0 both of two must agree | Copies with a third, sound source are right |
| sweep-1 | It waits eight blocks, and our own commitment [won the race](bugs/sweep-1.md) | A copy with 700 more blocks is right: the wallet got 2,999,778 of 3,000,000 sat |
| check-1, check-2 | They edit a line of the check that has changed | Copies that edit the new line are right. check-2's first run, at ordinary priority, did not finish |
| Both of keeper-7 | They roll from 0.6.0, which this release refuses | They are right from 0.8.0 |
| keeper-8 | The same, and it needs an active that lacks inbound fees | Not run. Today's new flags were tried against an active of 0.8.0 instead |
| fence-15 | Its mock calls regtest's blocks testnet4's, and the node now refuses their difficulty. Its control is wrong too | Nothing on the real programs. [Two tests](bugs/fence-15.md) have the jump of the clock |

## They failed on the busy machine

| Case | First try | Then |
|---|---|---|
| store-15, quota-3 | Wrong: nothing settled for 21 s, and two takeovers with no fault. Both ask for a quiet machine | Right, once each, optimised and with priority |
| store-10, and both of fence-1 | Too little was written in time to set them up | The same |
| store-9 | The same, twice | A copy that may write for 400 s, and not 80, is right |
| api-13 | The active's process had ended before the script read its memory. The script keeps no log, so **the cause is unknown** | Right four times of four |
| console-2 | It asked for an address before the node had reached its chain source | Right |

## The new features, as an operator

These were tried with LND, Core Lightning and ldk-node, with takeovers between the steps, bad input and a spending policy: the terms of
openings, close addresses in both roles, sweeps, labels, raising closes, sweeps and a penalty, the deadline with no quorum, and secrets on a
read-only mount. A cheat and a lost quorum were followed in a real Prometheus, from the alerts' text. In the middle of an upgrade the new flags were refused,
and 0.8.0 took over closes that 0.9.0 had raised. No money was lost, and the books agreed.

| Find | Now |
|---|---|
| A wallet kept its reserve with no channel left, so it could never be emptied | Fixed |
| The largest channel was offered to a peer that takes no large ones | Fixed |
| The books did not name the address that a close was bound to | Fixed |
| `picket upgrade check` passed a `bind` that the machine lacks | Fixed |
| An active that has lost its quorum counts blocks by the clock, though its bitcoind answers. After 35 quick blocks the alert said 47 to the deadline, and not 12 | The alert says that the distance may be reckoned |
| `picket wallet bump` of a forced close that waits for its delay does not say that it must wait | Open |
| The trial `lnd` once waited in vain for a held HTLC. Both payers had sent theirs in the second of an earlier payment, whose HTLC it had probably counted as the first | The trial now waits until none is pending |
| In the trial `moving`, Picket could not pay over one channel. The trial's own load had drained it to 9,180 of 400,000 sat, which the reserve and the fees take | Those channels are now five times as large |
