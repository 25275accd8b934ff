# The independent check's results for 0.5.0 and 0.6.0

These runs had the lab's fixed channel terms unless they say otherwise. Six of the kept schedules began with a live `migrate` at 8 s, for hosts
that started on 0.3.0. That line was taken out of the files with the command, so they are no longer quite what ran. No fault was taken out.

## 0.6.0

One run of `d0b6213`, just before the release, began on 0.5.0: `make check SEED=60108 FROM=…`, with 266,062 accepted payments and 57 faults.
**It missed the 10 s:** 99% of channels took up to 15.5 s, after 13 of 55 faults. It kept every other promise in the table below.
The machine was running the tests too, and the lab started 9.5% of the payments late, so those times are not valid figures.

## 0.5.0

The check found no stale state and no lost payment, and one kind of wrong answer: two invoices were paid twice. The node failed no payment
between healthy peers, and made no takeover without a cause. **It missed the promised 10 s** in these situations, and once across two partitions:

- **Very slow disks.** At 22 disk operations a second, 99% of channels took 11.9 to 19.4 s after two hosts lost power, in six runs
  of six. Other faults on such disks took up to 10.9 s.
- **A backlog that further faults interrupt.** One wait took 19.1 s, with 29,600 payments waiting and five takeovers. Four others took 10.3 to 11.4 s.

The long runs were of `b601c41`. Twice, a payer sent an invoice's whole amount a second time across a takeover, and the node took both.
The node of `4eda4af` differs only by the fix for that, and had shorter runs.
The released node, `7e67b45`, also resets sooner after a freeze. It had one run of 600 s with a floating address and 67 faults (seed 10634), on a machine
that was running the tests too. That had one miss: 99% of channels took 10.9 s across two partitions 9 s apart.

| | `b601c41`, separate machines | `b601c41`, floating address | `4eda4af`, separate machines | `4eda4af`, floating address |
|---|---|---|---|---|
| Runs | 3 × 1,255 s | 600 s | 3 × 610 s | 600 s |
| Seeds, and [schedules](../lab/check/schedules) | 10601 to 10603 | 10604 | 10621 to 10623 | 10624 |
| Faults; those during another | 453; 250 | 54; 17 | 214; 113 | 63; 31 |
| Power losses | 114 real | 8 simulated | 54 real | 9 simulated |
| Seconds served; missed | 2,536; 58 | 563; 12 | 1,303; 42 | 548; 7 |
| Seconds without a majority; unvouched | 817; 354 | 10; 15 | 312; 173 | 24; 21 |
| Worst seconds until a new payment settled | 6.7; **11.6** | 5.5; 2.6 | 5.4; **11.5** | 4.8; 2.3 |
| Until 99% of channels had forwarded | **19.1**; **16.5** | 8.5; 4.0 | **11.1**; **19.4** | 6.8; 8.6 |
| With no settlement | 5.0; 6.0 | 5.1; 1.2 | 4.6; 5.1 | 4.5; 0.3 |
| Median, until 99% had forwarded | 2.4 to 3.8 | 1.1 | 1.9 to 2.6 | 0.9 |
| Other breaches | 2 invoices | None | None | None |

The worst times are of due service: on ordinary disks, where the target is 5 s, and on 400 ms disks, where it is 7 s. In the long runs,
99% of channels missed it after 129 of 413 faults. Overlapping faults share one wait, so the 25 over 10 s below are 10 episodes.

Each cluster had three virtual machines of 4 cores, and one of 8 for the peers, which was at most 46% busy in the long runs. One started on 0.3.0 with its
defaults. The others started on 0.4.0 and on the build itself, with the lab's channel terms and the default limits on exposure. The floating runs
had one machine of 8 cores, and all of the lab's limits. Faults count each host struck and each handover. On separate machines, a 400 ms disk was a cap of 22
operations a second, which also slows reads. Some power losses lasted up to 21 s longer than scheduled, and are judged as they happened.

The cases of `b601c41`:

| Promise | Cases | Breaches | Floating: cases | Breaches |
|---|---|---|---|---|
| A successor knows all that was signed and revoked | 713,659 | 0 | 20,070 | 0 |
| A superseded instance is silent | 662,955 | 0 | 209 | 0 |
| Each epoch has one holder | 180 | 0 | 22 | 0 |
| No revoked state is broadcast | 118 | 0 | 11 | 0 |
| No height is signed twice | 4,604,390 | 0 | 1,002,043 | 0 |
| Every secret is of its chain | 5,111,835 | 0 | 1,011,322 | 0 |
| No honest channel closes | 11,944 | 0 | 4,007 | 0 |
| Balances agree | 11,764 | 0 | 3,962 | 0 |
| With no quorum, work is refused | 66 | 0 | 4 | 0 |
| A new payment settles within 10 s | 415 | **2** | 54 | 0 |
| 99% of new payments pass within 10 s | 342 | **11** | 49 | 0 |
| 99% of channels forward within 10 s | 413 | **25** | 52 | 0 |
| No 10 s pass without a settlement | 366 | 0 | 50 | 0 |
| No stall or wall clock causes a takeover | 177 | 0 | 21 | 0 |
| No accepted payment is lost | 1,660,479 | 0 | 262,512 | 0 |
| Only what is irrevocable is passed on | 1,691,153 | 0 | 267,199 | 0 |
| A payment on a closed channel ends rightly | 36,957 | 0 | 5,263 | 0 |
| The node sweeps its balance after a close | 235 | 0 | 33 | 0 |
| The node fails no payment of healthy peers | 1,600,359 | 0 | 253,094 | 0 |
| A cheat is punished | 108 | 0 | 16 | 0 |
| An upgrade completes | 12 | 0 | 5 | 0 |
| A confirmed fee change holds | 18,272 | 0 | 4,656 | 0 |
| A confirmed change of a setting holds | 513 | 0 | 117 | 0 |
| A confirmed force close happens | 68 | 0 | 10 | 0 |
| A close by agreement pays the node's balance | 55 | 0 | 12 | 0 |
| A channel is opened once, and safely | 225 | 0 | 41 | 0 |
| A withdrawal is paid once | 222 | 0 | 38 | 0 |
| A withdrawal leaves the reserve | 122 | 0 | 32 | 0 |
| Each deposit address is new | 1,056 | 0 | 258 | 0 |
| The forwarding ledger is exact | 1,134,228 | 0 | 177,388 | 0 |
| An own payment is sent at most once, and ends | 5,161 | 0 | 1,321 | 0 |
| Every host tells a payment's true outcome | 28,782 | 0 | 7,044 | 0 |
| An invoice is paid at most once | 3,850 | **2** | 1,064 | 0 |
| No invoice or receipt is lost | 20,959 | 0 | 5,574 | 0 |
| The books agree with the wire and the chain | 756 | 0 | 172 | 0 |
| Any host answers | 5,056 | 0 | 1,361 | 0 |
| Only the holder is healthy as the active | 33,553 | 0 | 8,334 | 0 |

The lab's audits counted nothing. On force-closed channels, 13 payments were too small to claim, and cost 986 sat in all.
Midway through the upgrade from 0.4.0, a handover to the first new host left the other two instances unable to take over until
they were upgraded too. The [journal](independent-check.md) has the causes, and the earlier runs.
