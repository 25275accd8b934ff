# What an offline node shows, and what a takeover costs

## With no quorum

A tester powered off two hosts with a forward pending. Nothing on the third said so, and the only deadline metric read
`inf`. So nobody could weigh waiting against `picket store confirm`.

| Option | Verdict |
|---|---|
| The active writes the deadline to the log or a file | No. It costs each payment, and adds a stored format |
| Each host recounts at every batch | No. It costs each payment on the standbys |
| A thread counts once the quorum is lost | Chosen. A standby's replica and a parked active's shards are still in memory |

The hard part is what may be claimed. Reads are hints, so an instance that restarts can load a log from its own member,
with no quorum, and that log may be old. Its HTLCs are shown as "of unknown age", since they may matter. If it has none,
the host "cannot tell". A state has an age only if this process saw the store commit after its load began, and it does
not lag.

A parked active's tip stands still, because asking bitcoind would pass the gate. Counting from that tip would promise
the same number of blocks for ever. It uses a standby's height, or else ten minutes a block, and says which.

A prompt in `store confirm` would have hung scripts that follow the last release's manual. So the command without a
fact, which was a usage error, now shows the figures.

## A takeover's cost

The transport already times the phases of kept connections, but that says nothing of reset ones, or of which carried
payments. Timing each HTLC's end would add work to every payment. Instead each shard notes the last incoming id of each
busy channel, and a thread counts what is left at growing intervals, some sixty times at most. The times include what
later nodes take, and miss payments that were offered during the outage, so they are not the lab's added wait.

## The rules and the dashboard

One test runs Prometheus on the manual's own settings, through a takeover, a cheat, a forced close and a lost quorum.
Every name must be a series, and every panel's query must return data. A rule that does not fire returns nothing, which
would hide labels that never match. So each is also run with `bool` on its comparisons. Only four alerts are seen to be
raised. Neither Debian nor conda-forge has Grafana, so the dashboard has not been seen.

A wrong guess: `picket_closing_sat` read 0 after two closes, which looked like a bug. Both had been swept at once, and
an unconfirmed sweep counts as the wallet's.
