# The check passed a stale `channel_reestablish`

A bug of the checker. Fixed. [The check of doubt](loose-doubt-check.md), [three others](narrowed-checks.md) and [two workloads](zone-loss-limits.md) had been loosened too.

**Found** by a model that read the history of the tests.

**Showed.** After 20 alarms in one run, `ae5ec94e` judged the message as of the channel's first resumption since its connection opened. So one that was any number of states behind passed
on an older connection. It also passed on the live one, if it was the second there.

**The alarm.** The first record was not at hand, so we made the alarm again on the unchanged 0.7.0: `entry = "own"`, two arbiters, 104 channels, and most peers 200 to 530 ms away.
Host 1 is active. Host 2 loses power, so its peers are dialled through the others. Host 3 loses power 1.9 s later, for 5 s, while slow disks or a pause of 0.17 s hold the active's answers back.
Three such tries in one run gave 3, 2 and 7 alarms. The loose check saw none. This is the first:

| Second | Event |
|---|---|
| 15.77 | The peer sends its `channel_reestablish` through host 3 |
| 15.90 | Host 3 loses power, before the node's own has passed |
| 17.59 | The node sends one through host 1, with 24 and 23, and payments go on |
| 19.22 | The active logs that the path through host 3 is lost, which ends all connections there |
| 21.38 | It logs that the path carries again |
| 21.41 | 24 and 23 arrive on the ended connection. The node has by then revoked 31 |

All twelve had the same numbers as the message on the next connection, and came within 40 ms of the path's return. Five had updates and a signature behind them.
So the node's state was never stale. No channel closed, since each peer had replaced that connection.

**Cause.** `ae5ec94e` blamed TCP, but the socket was gone. The active keeps a dark path's packets in `crates/transport/src/tunnel/waiting.rs`, also those of connections that it then ends,
and 0.7.0 sends them all when the relay returns. The check was right: the node sent an outdated message.

**Fix.** The first rule is back, with no excuse. We turned down a narrow one, for the first message on a connection whose relay was dark: a stale instance's message would look the same.

**Test.** `test_a_stale_reestablishment_on_an_older_connection` and `..._on_the_same_connection`, in `lab/check`. Both failed with the loose rule. They replace the test that asked for the excuse.
A real node with the sabotage `resume_behind` resumed one revocation behind, in one of six runs. That was caught, also when we moved the message onto the older connection in the record.

**The rerun.** Each run hands over five times, and then cuts the power of the host at which peers enter, and 1.6 s later that of the other standby.
On 0.7.0 the check caught one late message on an older connection, which the loose rule passed. With the node's fix, three runs had none.
`resume_behind` shows best at 25 payments a second with far peers. At 300, five runs gave no alarm, probably because the dropped batch had not left yet.

**Cost.** None. The node [no longer sends such packets](ended-connections-speak-late.md).

**Failed attempts.** Two runs that lost one standby at a time, soon after a takeover, gave no alarm. The second relay must go within a round trip of the new handshakes.
