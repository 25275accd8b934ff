# Streams with LND, Core Lightning and ldk-node

A model that wrote none of [the streams](logged-streams.md) tested them with the real programs: LND 0.21.2, Core Lightning
26.12.1 and ldk-node 0.7.1, two nodes of each.

## The problem

The trial `zones` could hardly fail. Its network had no delay and its payers paused, so most sessions were idle at a fault. It
passed if any one connection was kept, and took a new connection between the same ports for the old one.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| How to be in mid-exchange | 25 ms each way, through a device of the trial's own, and three payers a peer with almost no pause | More load with no delay costs cores. The kernel here has no netem, and the device also compares the contents of each place |
| How to count reconnections | The inodes of the peer's sockets, from the first fault to the last | The node's own counters are what is under test |
| When to strike a successor | Up to 0.2 s after its log says that it took over | Polling `status` came too late. It hit the window once in 29 tries, and this in 8 of 19 |
| A stricter `zones`, or new trials | New ones, run by name | They have a limit of 10 s, which has no place in CI |

## Runs

The machine was shared, with a load average of 100 to 190 on 32 cores, so the waits are no figures.

| Build | Entry | Faults | Payments | Failed | Faults that ended a connection | Longest payment |
|---|---|---|---|---|---|---|
| Before the fixes, at ordinary priority, with default TCP | Routed | 200 | 13,670 | 1 | 1, which ended all six | 15.0 s |
| After them | Routed | 100 | 7,391 | 0 | 0 | 3.9 s |
| | Routed | 100 | 7,500 | 0 | 0 | 4.1 s |
| | Floating, with no delay | 60 | 5,962 | 0 | 0 | 4.1 s |
| | haproxy, with no delay, host loss, host pause or ldk-node; not kept as a trial | 24 | 1,149 | 0 | 0 | 6.1 s |
| With the last changes to the entry | Routed | 35 | 2,721 | 0 | 0 | 3.1 s |
| | Anycast | 36 | 2,428 | 0 | 0 | 3.8 s |

In the first row 38 payments took over 10 s, nearly all to or from ldk-node's debug build. Each run at ordinary priority also had
takeovers that nobody caused, so we blame the machine, and did not trace them. One run of `chores` was killed from outside, by
what we did not find.

| While peers | Faults | Seen |
|---|---|---|
| Pinged with 60 KB and sent `update_fee`, and our fees changed (anycast) | 12 | No reconnection, and none of 767 payments failed |
| Stopped reading for up to 4 s (anycast) | 12 | The same, of 774 |
| Reconnected | 7, and 10 with anycast | All were paid again within 4.3 s, and no channel closed |
| Opened, confirmed and closed channels | 16, twice | No reconnection, and each close was by agreement. In the run that counted, 4 of 8 openings had to be repeated, and LND failed 6 of 476 payments, for no route, [about the time of its closes](bugs/closing-channel-has-no-stand-in.md) |
| Paid, and each host in turn came back on an old disk | 3 | No reconnection. With all three disks old, the cluster resumed nothing and halted |

Core Lightning sent 26.7 MB of unknown messages in 20 s. The store was given 1.6 MB, and no host's memory grew by over 1 MB.

## Finds

| | |
|---|---|
| [A successor that dies before its first commit ends every connection](bugs/silent-successor.md) | Fixed |
| [A peer without window scaling is left a window of 64 bytes](bugs/window-of-64-bytes.md) | Fixed |
| [Payers fail payments of their own in an upgrade](bugs/renewal-fails-payments.md) | Fixed for the raise |
| [A channel that is offered during a takeover is refused](bugs/opening-meets-a-takeover.md) | Open |

Twice we took the second for a starved machine. Only the times of each payee's log showed that one peer alone stood still.

## After the tunnel's bundles

On `2df84fc2`, `--trials streams --takeovers 100 --seed 31` passed beside other trials: no reconnection, none of 7,748 payments failed, and the longest took 3.8 s.

The two runs of 100 faults in the table above had seeds 5 and 6. In the first, the median and the worst added wait were 0.4 and 1.4 s for a
handover, 0.4 and 1.2 for a crash, 0.5 and 2.4 for two in a row, 0.7 and 1.9 for a freeze, 0.9 and 2.8 for a pause, 0.7 and 3.1 for a zone,
and 1.8 and 3.0 for the zone with the entry.

## For the release of 0.9.0

These had priority on a machine with a load average of 70 to 140.

On `1cd7d801`, `--trials streams --takeovers 200 --seed 901` passed: no reconnection, none of 16,427 payments failed, and the longest took 3.0 s.

The trial `upgrade` did less than it was said to. It never went back. Its round of handovers left out the first host whenever that one was
active, and it had no crash. And it excused every failed payment, whatever the cause. It now rolls three times, and excuses a failure only
if the payer's own connection ended in that step.

| Build, seed | Forward | Back | Forward again | The raise | Takeovers after it |
|---|---|---|---|---|---|
| `1cd7d801`, 1 | 1 of 818 failed | 2 of 882 | 4 of 912 | 0 of 736 | 0 of 594 |
| Without levels 1 and 2, 2 | 11 of 887 | 5 of 918 | 8 of 871 | 0 of 719 | 0 of 660 |
| `4802129e`, 3 | 1 of 806 | 5 of 870 | 3 of 787 | 0 of 766 | 0 of 560 |

Picket failed no forward. So the aim that no payment fails in an upgrade is [missed](bugs/renewal-fails-payments.md) for payers that are
Core Lightning or ldk-node. No payment of LND's failed.

## Not tried

Eclair, onion messages, simple close amid these faults, lost packets, and input that crashes a host. The trials do not see whether
an ACK is ahead of the log; the lab does.
