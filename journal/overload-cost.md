# Overload without a collapse

## The problem

At 10,000 offered a second on two cores a host, five times its highest rate, the node [completed 678](lines-for-room.md#overload). The aim was 1,400, and 99% of channels within 10 s of a crash, or 5 s at 4,000.
**It now completes about 4,700, and the crash at 4,000 took 4.8 s. The crash at 10,000 still takes over 30 s.**

The question for other machines: where do the active's two cores go at that load? One machine of 32 cores could not say, since [the lab's payers](bugs/lab-payers-poll-for-slots.md) filled it.

## How we measured

Each host had a virtual machine of 8 AMD EPYC cores, with its instance kept to two and its store member free. The peers were on four or five more, [in parts](separate-machines.md#the-rate-with-the-peers-in-parts).
The load was `capacity.toml`'s mix on the shipped limits, for 34 to 48 s, beginning about 15 s after the start. `experiments/overload/refusals.patch`, on `be3138d2`, has the counters and a switch for each trial.

**Each figure is of one run.** The machines' hosts withheld up to 30% of a standby's time, so a difference of a fifth means nothing. Runs with no crash were cut off without a drain, so their books were not audited.

## Three causes

- **The active did the standbys' work again.** It waited 40 ms for a check, and a hub's 480 offers take longer than that. It verified a quarter of all HTLCs itself, which was over a third of its time,
  while the standbys used 1.2 of their two cores.
- **The window was too narrow.** A payment stays for four turns in the line, so what completes is the window divided by that time. With a lag of 4.5 s, one forward a channel is about 750 a second.
  We had taken the refusals' cost for the limit. But a forward in a large batch costs little more than a refusal, so refusing it buys almost nothing.
- **One slow commit counted as an outage.** That turned on the [order for backlogs](backlog-order.md), which takes offers in first. The lag then rose to 18 s, against 5 s in a run that had no such commit.

## Trials

The mean includes the 40,000 payments of the allowance. The last seconds show what lasts.

| At 10,000 offered | Switches | Completed a second: mean | Forwarded in the last seconds | Lag then, s | Pending HTLCs |
|---|---|---|---|---|---|
| As it was, after one slow commit | | 540 | | 8 to 18 | 200,000 |
| The wait for a check grows with the lag, to 400 ms | `MOMENT=400` | 1,310 | 850 | 4.4 | 129,000 |
| And a window of at least 12 | `LEAST=12` | 1,260 | 1,500 | 7.5 | 190,000 |
| The wait, four requests to each standby for two, no outage under 0.5 s, and a window of 4 | `ASK=4 NOSELF=500 LEAST=4` | 1,750 | 1,200 | 3 to 4.7 | 110,000 |
| That, and jobs that move no admitted payment give way | `OFFER=8000 JUNK=3000 EARLY=1 TURNLAG=1` | 1,780 | 1,500 | 3.1 | 108,000 |
| Or each job gives way 0.2 s for each HTLC, and that counts as no lag | `FAT=200 FATMAX=15000 EARLY=1 TURNLAG=1` | 2,340 | 4,000 | Up to 15 | 202,000, and rising |
| Or for each offer and refusal | `FAT=200 FATMAX=8000 EXC=2 EARLY=1` | 1,680 | 1,200 | 8 | 138,000 |
| **In order of arrival, with a window of 16** | `LEAST=16` | **2,290** | 2,600 | 4.5 | 155,000 |
| That, and heavy senders give way | `FAT=200 FATMAX=8000 EXC=2 FW=4 EARLY=1 UNANS=10000` | 2,360 | 2,900 | 10 | 180,000 |

With four requests the standbys used 1.6 cores, and the active's own share of the checks fell to 1 to 15%. That and the rule for outages were not timed apart.

**Back-pressure gained nothing that the window did not.** An unanswered signature stops a sender only once its slots are full, and these channels have 350,000. With every offer pending for 20 s, 6,600 a second still come.
Stopping the largest tenth of the senders would halve the load, by arithmetic, but takes silences of half a minute, which also stop the payments to them. That was not built.

So the line stays in order of arrival. The window is now a function of the lag alone, 64 halved for each 1.5 s, in place of one that [narrowed as a lag lasted](overload-window.md).
**The costs:** a peer's secret can stay unlogged for 400 ms in a long line, where it was 40. And more is pending in overload.

## As it landed

On other, quieter machines. The new build also has the cheaper signatures and errands of `08094cb5`, so the gain is that of both.

| | `be3138d2` | Now |
|---|---|---|
| 10,000 offered: completed a second | 1,610, and 1,030 forwarded after 20 s | **4,700**, and 5,000 |
| Through the node, p50 / the worst part's p99 | 1.1 / 16 s | 1.2 / 15 s |
| With a crash: completed; 99% of channels | Not run | 4,050; **33 s.** One part of four started too many payments late, and the others took 18 to 32 s |
| 4,000 offered, with a crash | Not run. The fourth trial had 2,290; 13 s | 3,730; **4.8 s** |

One run of `c6b25504` began over 90 s after the start, when forwards wait less for room. On a third set of machines it completed 3,080 of 10,000 a second, and two parts started too many payments late.

The highest rate has risen too, so 4,000 is no longer twice it. A crash at twice the new rate was not run.

**What stands in the way at 10,000.** The hosts had no common address, so the crash ended every connection. The first payment then took 5 s, and the median channel 9 to 16 s.
Half of all offers must be refused, a channel's sampled payment is like any other, and each try takes four turns of a second or more. So a busy channel needs several tries, and may first wait for its own slots.

## The API in overload

On one machine of 32 cores, at half the size: one core a host, and 5,000 offered a second. Each command was timed three times in the overload, and three payments ran side by side.

| Seconds | `be3138d2` | Now |
|---|---|---|
| `picket pay` | 5.6 to 18.3 | **0.55 to 0.75** |
| `channels` | 0.35 to 0.41 | 0.29 to 0.38 |
| `id`, `wallet`, `balance`, `payments`, `failures` | 0.13 to 0.38 | 0.13 to 0.32 |
| `status`, `invoice` | Under 0.1 | Under 0.1 |
| Completed a second | 1,148 | 1,739 |

The node's own payment waited in the line for each of its turns. Now a channel that has one goes first. Only the operator can cause that, so no peer can buy a place. Payments to the node get no such favour, and were not timed.

Reads were never the trouble. We had guessed that copying the channels, 128 a turn, would take seconds. Pages that grow with a turn's length made `picket channels` no quicker on separate machines,
0.54 s against 0.34, and were dropped.

## `busy.toml`

One run each, on a virtual machine of 32 AMD EPYC cores. **Neither failed a payment or ended a connection.** The file still misses at p99. The figures are of the host's loss, which was the worst fault.

| Seconds, p50 / p99 | Payments | Sample of channels | Payments over 10 s |
|---|---|---|---|
| Limits | 1.8 / 3.5 | 1.8 / 3.5 | 0 |
| `be3138d2`, with payers that polled, and 8 to 32% of the machine's time withheld | 2.61 / 29.7 | 2.76 / 4.67 | 3,499 |
| Now | 1.51 / **6.15** | 1.65 / 3.14 | **33** |

The crash and the freeze added 2.0 and 1.4 s at p99. **What stands in the way is slots.** The slowest 1% at the loss spent 10 s in the node, where 1,132 forwards waited 4.6 s each for an outgoing slot.
A channel that is nearly full at this rate clears a pile only by its spare slots, and more of them would raise a [bound](../docs/internals/attacks.md#what-stays-open).
Nine of the ten slowest waited 25 s at one payer, whose channel is offered more than its slots carry. Why those took that much longer than their twins was not traced.

## What else was run

The new build, on such machines.

| File | Result |
|---|---|
| `freeze-16000`, `store-stalls` | 99% of channels in 5.3 and 3.9 s |
| `probe-storm` | 545 ms at p99, and none refused |
| `long-holds` | 559 ms. None refused, unlike in [most runs](lines-for-room.md#room-for-small-htlcs). A starved run of 0.8.0 refused none either, perhaps since a slow log counts as an outage |
| `hot-peers`, beside `long-holds` | **383 ms,** over its limit of 300. Its median had doubled too. The time withheld from the machine was not noted |
| The same on another machine, beside `be3138d2` | 116 ms, against 119 |
