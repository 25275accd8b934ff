# Admission

## The problem

Whether a forward went, waited or failed was decided in seven files, all of which could change any field of `Shard`. They met in a function of 100 lines
that matched on `Result<Result<(), Refusal>, Admission>`. Five limits were all reported as `exposure`. Twenty bug files belong here, and nine of them to dust.
Nearly every test lifted the limits, and the tests against LDK offered through a method that the node never called.

## One component

`crates/router/src/admission` owns both lines, the clocks of their waits, the node's cover and the ration of the store. It reads a `Context` for one channel, and answers
`Go`, `Wait(Limit)` or `Fail(Grounds)`. The shard posts, signs and logs.

| Option | Verdict |
|---|---|
| One call for each forward, for both channels | The channels are on different threads. That is what the dust scheduler did, with a lock for the whole node |
| Hand it the shard's state to read | It could then depend on anything, and the shard could not be borrowed beside it |
| **A context for one channel, and two steps** | Chosen. A peer's channels share a shard, so a choice among siblings or a limit for a peer needs no lock |

It also picks how many new onions a signature keeps in [overload](overload.md#a-window-for-each-sender), given the lag of the scheduler's line.

## Dust

Both directions shared one bound, so dust that had come in could take the room that it needed to go out. [Purse 2](bugs/purse-2.md) had it take room on both channels at once,
which moved the deadlock to pairs of nodes ([mints 1](bugs/mints-1.md)). The share left for a peer's dust then caused [tides 1](bugs/tides-1.md) and [tides 3](bugs/tides-3.md).
[Links 3](bugs/links-3.md) had tried a half that came and went. Nobody had tried a fixed one.

The real router, in virtual time, with a bound of 10,000 sat (`experiments/admission/dust_bursts.rs`). It is deterministic, so each figure is one run. The last two columns let a direction take
all but a quarter or an eighth, less what the other holds past that.

| Paid, and in how long | Scheduler | **Half** | All but 1/4 | All but 1/8 |
|---|---|---|---|---|
| 28 of 520 sat one way, each held 0.5 s | 28, 1.0 s | 28, 2.1 s | 28, 1.0 s | 28, 1.0 s |
| Held 4 s | 28, 8.0 s | 27, 12.0 s | 28, 8.0 s | 28, 8.0 s |
| Held 15 s | 19 | 9 | 14 | 16 |
| 28 each way, held 0.5 s | 56, 2.1 s | 56, 2.1 s | 56, 2.6 s | 56, 3.6 s |
| Held 4 s | 55, 12.3 s | 54, 12.3 s | 48, 16.1 s | 30, 15.0 s |
| 28 of 1 to 540 sat, held 15 s | 28 | 28 | 28 | 28 |
| 20 a second of those each way for 20 s, held 1 s | 800 | 800 | 800 | 800 |
| 12.5 a second of 520 sat for 20 s, held 0.5 s | 250 | 250 | 250 | 250 |
| 10 against a channel that is full the other way, in 1 s | 0 | 10 | 10 | 10 |
| The random test, in which none may fail | Passes | Passes | Fails | Fails |

Lending looked like the best of both, and is not: dust that only waits takes the loan first, and leaves little for dust that could move.
The half was chosen. It deletes 680 lines and a lock that all shards took. **Its cost is real:** a small channel holds 9 of the largest dust HTLCs one way, where it held 19.
Dust of mixed sizes did not notice.

Of the router's 212 tests, nine failed against the half. Seven had the old room in a number, one tested the share itself, and one
filled the outgoing line with dust that now waits a step earlier.

A plain half missed two cases. A peer's dust limit may be 5,000 sat, so that one HTLC can be over half of the bound: it now goes alone. And 0.6.0, or a higher setting, may leave
one direction with the whole bound: the whole is therefore still checked. Only in those two cases can one direction wait for the other.

A wrong guess: dust for an awaited peer was let fill its incoming channel's half, on the thought that other dust would only be late. An independent tester, a model, showed it failing
after 91 s. Such dust now waits unrouted once half of that room is taken.

What stays: a ring of nodes that all send one way can fill each other's room for 10 s, as it can their slots.
A stream of small dust that keeps a direction over 90% full can keep a large one out, which [mints 2](bugs/mints-2.md) had a rule against.

An HTLC that a doubt holds now counts under every limit, since a lost state may have forwarded it. Before, only dust did.

## Room for small HTLCs

Of twenty honest payments that took 15 s, between channels of 5,000,000 sat, 0.6.0 passed 3 of 20,000 sat and 2 of 100,000. The aim was to pass all, with no channel risking more than
Eclair's and Core Lightning's 30 slots allow or than it did before, and a large node no more in all.

| Option | Verdict, by argument |
|---|---|
| 30 such HTLCs on every channel | A node of 4,000 channels would risk over four times as much |
| A pool on top of the old budgets | The node's total rises by the pool |
| Halve the budgets, and pool the rest | Whoever holds the pool leaves every channel worse off than before |
| Let a channel's earned fees back its room | A new channel has none, 2,000,000 sat take 200 BTC of forwards at 100 ppm, and it needs a stored count |
| **Keep each budget as a share, lend a sixteenth of their sum, and cap the node at that sum** | Chosen |

With no loan out, the cap cannot be reached and nothing has changed. With the pool held, a channel loses its own share only once 15/16 of all shares are held too.
At first a rise of the going rate broke that: one channel's HTLCs became small, passed the cap by themselves, and shut out every other. The same tester found it. Loans now count only as far as the pool lends.
A node of two channels cannot pass the twenty within its old total, so any node may lend 60 HTLCs and hold 120. From 60 channels on, the shares add up to that anyway.
With real LND at both ends, all 20 of each size now pass.

**The cost:** one peer with a small channel can take 1,110,000 sat in a spike to 100 sat/vB, where it could take 74,000, so that attack now pays on a small channel too.
The chain's adversary, with 24 borrowed HTLCs each way, took 0 to 211,019 sat in six seeds, fees included.

## The wallet at a peak

The pool was expected to cure the rush as well, and did nothing for it. The wallet was the whole cause: `reserve_sat` follows what is pending, so it named the need only once forwards were failing.
`picket wallet peak` now names it beforehand, and the lab deposits that. For the full rush, about 1,950 pending forwards, it comes to 3.0 BTC, against 0.6 before and the 6.2 that the reserve showed in it.
It is the cover's own sum for the worst spread, at 100 sat/vB with no room to overshoot. Both directions count, since both peers of a forward can be one attacker.
[Half the reserve](unclaimable-htlcs.md#the-wallet) left only 16% over in a flood, so no less was tried.

All runs are at a quarter of the workload's size, on one machine of 32 cores with a load of 70 to 120 from other work. The waits therefore say little. A star marks a run that the lab called invalid.

| A rush of 13,287 payments of real size | Refused | Through the node, p99, ms |
|---|---|---|
| 0.6.0 | 1,440; 1,550*; 1,640* | 6,258; 7,196; 5,804 |
| The pool alone | 1,599* | 5,105 |
| The pool, and the wallet as named | 0; 0; 0 | 89; 798; 173 |

The named wallet without the pool was not run. These runs are from before [a loan was limited to 30 HTLCs](bugs/loan-passes-thirty-slots.md).

| `capacity.toml`, one run each | Refused | Completed a second, of 1,250 | p99, s |
|---|---|---|---|
| 0.6.0, shipped limits | 5,925 | 591 | 26 |
| Now, shipped limits | 1,602 | 923 | 30 |
| With 50 BTC in the wallet* | 221 | 862 | 21 |
| And no bound on dust or small HTLCs in the way | 426 | 472 | 28 |
| All limits lifted, which adds 483 slots | 0 | 1,241 | 0.17 |

So that workload is not cured. What is left in its way is the terms of its channels, by elimination the slots of the hot ones. A forward that waits for a slot keeps its incoming cover,
so a line also takes the node past the peak that was stated.

## At full size

`2b1bbd6` against `2cbad27`, which adds siblings, shares and the [window in overload](overload.md#a-window-for-each-sender). Three runs each in turn, on an idle machine of 32 cores, on the shipped limits.

| | Before | After | Wanted |
|---|---|---|---|
| The rush: refused; p99 in ms | 0; 163, 118, 202 | 0; 126, 118, 125 | 0; 400 |
| `capacity.toml`: completed a second | 4,787; 4,932; 4,868 | 4,958; 4,956; 4,949 | 4,900 |
| Its p99, s | 7.2; 4.3; 4.6 | **2.4; 2.3; 2.4** | 0.25 |
| 2,800 offered: completed a second; 99% of channels, s | 408, 400, 256; 69, 69, 71 | **413, 466, 459; 59, 66, 64** | 5 s |
| 7,000 offered | 183, 151, 74; 91, 93, 101 | **152, 156, 172; 78, 78, 80** | 10 s |

In overload all three instances shared two cores, and the lab had so few that 11 of those 12 runs were invalid. The valid one missed just as far. The first and third runs
before lost CPU to other tenants. No limit refuses a payment in `capacity.toml`, and what its slowest wait for has not been traced.

## Sibling channels

| Option | Verdict, by argument |
|---|---|
| Choose a channel when the forward arrives | Its room is known only at the signature, which may be a round trip later |
| Try each sibling in turn | A probe for too much would wait for a signature of each, and one that waited for a slot would fail on an empty sibling |
| **After the named channel's turn, move what it held up to a sibling that has room by estimate** | Chosen. Forwards that fit cost nothing more |

Three places assumed the named channel: the hold on a forward that a lost state may have offered, its collection from the chain, and failing an incoming HTLC before it
expires. All now ask about every channel with the peer. The named channel may be swept and forgotten while a sibling is still in doubt. Keeping it would need a rule for when
to let go, so a forward from before the doubt whose channel is unknown is held while any channel is in doubt. That delays only failures. A successor of 0.6.0 has none
of this, so siblings need level 2. The first version failed forwards after each reconnection, because the empty channel was reestablished a moment before the full one.

A forward that finds no room anywhere [waits on a sibling that has the balance](bugs/sibling-without-a-slot.md).

## Jamming

The plan was to hold back only from a peer whose HTLCs are late. But thirty offers take every slot within a second, when none is late yet, and a good record can be earned first.
So a tenth is kept from every peer. An honest one loses a tenth of its depth on one channel, and its forwards wait for that rather than fail. Twenty honest payments still fit 27 of 30 slots.
Two peers can still fill a channel, and one can hold its balance or its value in flight: keeping back a part of those would refuse one large payment.

The operator's limits are in the shared settings and not in a peer's image, which goes with its last channel. An interceptor's rulings are not logged, as that would add a write to
each forward. LND holds a forward for a silent tool until its expiry is near. Here that ends after 90 s, since a frozen tool would otherwise jam every incoming channel.

## Tests that were deleted

| Test | Its promise is now guarded by |
|---|---|
| `rings_of_any_length_drain_in_any_order_within_the_bound` | `random_dust_stays_within_its_bound_and_the_node_fails_none`. An offer needs only its own channel's outward room, so a ring's length no longer matters |
| `dust_both_ways_between_two_nodes_with_this_rule_drains_in_any_order`, `dust_both_ways_between_nodes_that_are_not_neighbours_moves`, `offers_leave_room_for_the_dust_on_a_peers_other_channel` | `dust_goes_at_once_against_any_amount_that_is_held_the_other_way` |
| `dust_that_waits_for_an_absent_peer_keeps_out_no_other`, `offers_leave_room_for_the_peers_dust_and_one_signature_adds_half_the_bound` | A test of the first name in the router, and `dust_that_waits_for_an_absent_peer_takes_no_room_from_the_other_direction` |
| `small_dust_passes_large_dust_that_cannot_fit_and_starves_none_that_can`, `room_is_not_kept_for_long_behind_dust_that_passed_and_is_held` | `dust_that_fits_goes_at_once_behind_dust_that_waits_for_held_dust`. Nothing promises that none starves |
| `freed_room_is_kept_for_the_oldest_while_it_asks` | `freed_room_goes_to_the_oldest_dust_that_fits` |
| `those_that_wait_for_another_channel_keep_no_room_on_their_outgoing_one` | `dust_for_a_channel_that_is_full_of_held_dust_fails_after_ten_seconds`: such dust fails before it reaches that channel |
| `dust_beyond_the_limit_is_not_forwarded`, of the channel's own bound | `a_small_channel_risks_little_dust` |
| `no_part_of_a_payment_is_held_for_one_that_cannot_fit_beside_it` | `no_part_is_sent_unless_all_fit_within_their_channels_limits`, `the_parts_of_our_own_payment_keep_to_their_channels_limits` |

## The shipped limits in tests

The router's fixture, the hub of the LDK tests and the simulation's `payments` now start from the defaults. Fourteen of some 280 tests failed at that, all for want of slots or of
room for dust, and none for a fault of the node's. The router's fault tests run twice, and `picket-sim lifted` is the simulation as it was.
The testbed and the chain's tests still lift the limits.
