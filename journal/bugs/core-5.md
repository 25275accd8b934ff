# core 5: a takeover in overload takes 18 to 20 s

Rank 3. Open.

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

**Test.** `a_channel_forwards_within_ten_seconds_of_each_takeover_in_overload` in `crates/router` now passes, since a quiet channel is spared. No test shows the time in line.
