# core 5: a takeover in overload takes over 10 s

Rank 3. Partly fixed: [now](../overload-cost.md#as-it-landed) 4.8 s at 4,000 a second on two cores, and 33 s at 10,000. The rest of this page is older.

**Found** by the project's own [measurements](../backlog-order.md#a-takeover-in-overload-unsolved-at-high-rates), which say what bounds it.

**Attempt.** An offer was spared from shedding if its incoming or its outgoing channel had had few lately: three at once, and one more every 10 s. It is `X_SPARE` in
[`experiments/resumption`](../../experiments/resumption/README.md). `overload.toml` there ran as in [core 6](core-6.md). Seconds to 99% of channels:

| Offered a second | As it is | Sparing quiet channels |
|---|---|---|
| 4,500, valid runs | 7.4 | 13.0, with all other offers shed |
| 4,500, with 1.3 to 1.5% of payments started late | 25.9 | 27.2 |
| 6,000, with 7 to 8% late | 40.7 | Not within the run |
| 4,500 on the shipped limits, with 2.4% late | **85.7** | Not run |

The lab's peers took half of the twelve cores, so most runs were invalid, and the same build varied threefold. None showed a gain, and the change was dropped.

**What bounds it.** Where it misses, 60,000 or more payments are pending, and even the first new one takes 4 to 9 s. Sparing saves a payment its retries, but not its waits in line on both channels,
and adds up to 12,000 forwards just when the successor is furthest behind.

**On the shipped limits it is far worse.** Completions fell to about 400 a second before the takeover, little was shed, and 150,000 payments piled up. All had ended 80 s after the load did, with none lost
and no channel out of balance. We suspect that forwards which wait for the wallet's cover cause no lag, and so no shedding. That was not traced.

**Since then** the queue is bounded, and the cause on the shipped limits is confirmed: see [a window for each sender](../overload.md#a-window-for-each-sender).

**Fix.** Three changes, of which the first two are from [the window's trials](../overload-window.md#options):

- The window narrows only as a lag lasts.
- In a long line, a signature that only removes HTLCs gives way for a second.
- A successor sheds nothing in its first 6 s, so a channel's first payment needs no second try.

The last was chosen in `experiments/overload/model.rs`. Seconds to 99% of channels, as means of four seeds:

| Offered a second | Before | The first two | And no shedding for 3 s | **For 6 s** | Or until each channel has forwarded |
|---|---|---|---|---|---|
| 4,000 | 11.5 | 7.3 | 7.0 | 7.4 | 7.3 |
| 6,000 | 17.1 | 16.3 | 16.2 | 9.0 | 8.9 |
| 10,000 | 26.8 | 23.5 | 24.2 | 22.8 | 25.4 |

On the node, `experiments/rate/run.py`'s `overload:4000` ran in turn on an idle machine of 32 AMD EPYC cores. Every run was valid. Higher rates were not run.

| | 99% of channels, s | Completed a second | Refused | Through the node, p99, s |
|---|---|---|---|---|
| `49b0eeb2` | 12.2; 12.1; 13.3 | 2,417; 2,459; 2,235 | 64,500; 62,670; 73,440 | 1.5; 1.3; 1.6 |
| With the changes, and the [whole allowance](burst-is-shed.md) | 9.9; 9.4; **11.4** | 2,934; 3,033; 2,779 | 40,430; 35,140; 46,240 | 2.4; 1.9; 3.2 |

**Cost.** In overload the slowest forwards take about a second longer. Each takeover there lets in 6 s of offers.

**Left.** Reconnecting takes 2 to 3 s of both workers, and a payment then takes four turns in a line of up to 1.5 s. At 10,000 a second the model's sampled payments are hardly ever refused, and still take over 20 s.
Taking an offer in and failing it costs over half of a forward, so at five times the highest rate no shedding keeps the line short. Only not reading a sender could, and that stops all its channels.

**Test.** `a_lag_of_a_second_in_overload_refuses_no_small_sender` and `a_successor_in_overload_takes_the_first_offers_of_a_busy_channel_and_sheds_later_ones` in `crates/router`. The second was seen to fail.
`a_channels_first_payment_after_a_takeover_is_not_shed_however_late_its_turn_comes` is expected to fail. No test shows the time in line.
