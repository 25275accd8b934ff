# Checks that had become looser, and tests that nobody had seen fail

Fixed.

**Found** by a model that had written none of the checks that 0.9.0 changed. Four of eight were restored at once. Another model did these:

| Check | Now |
|---|---|
| The independent check compared only the counts of hidden and captured connections, and each resumed socket added one | The capture notes the first data after each SYN. Each hidden connection needs one of its own, from before its first message |
| A standby's height was awaited, where it had been asserted | It is asserted, 20 times, once each source has answered |
| No cluster test replaced connections after a raise that adds features | Level 4 now adds one, so the test of the raise does |
| No test refused a member that offers no level | `a_member_that_offers_no_level_is_not_greeted_once_the_store_is_raised`, seen to fail |

These fixes had tests that were written with them. Each was then taken out, and its tests failed:

| Fix | Taken out |
|---|---|
| [console 1](console-1.md) | The answers to `LookupInvoiceV2` and `GetTransaction` |
| [console 3](console-3.md), [console 4](console-4.md), [sweep 2](sweep-2.md) | The money in closes, our change, and the leased coin, one at a time |
| [console 6](console-6.md) | The condition in the store's advice |
| [upstream 2](upstream-2.md) | Lookups side by side |
| [upstream 3](upstream-3.md), [upstream 4](upstream-4.md) | Shunning a node that is down, and counting bytes in place of 20 hops |
| [Events over a takeover](../events-over-a-takeover.md) | Logging them, and inheriting them |
| [salvage 2](salvage-2.md) | The greeting at the peers' address |
| [assayer 2](assayer-2.md) | The folder's identity |

`a_takeover_is_measured_and_plotted` needed a payment that ended before its kill, at 4 s, and a crowded machine had none. It now runs on until payments are undisturbed again.
With four copies on four busy cores, all figures were measured in 4 of 4 runs, where none had been. One of those runs would still have failed, over a figure that it should not have had.
