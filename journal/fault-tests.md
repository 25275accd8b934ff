# Fault tests that prove what they claim

Several tests had been steadied after failing, and one counted loss had no explanation. Each was read
again by a model that had not written it.

## The one lost payment

A 30-minute check counted `accepted_lost` = 1. The report gave cases only for fields that a workload
expects, and the check expects two, so the payment had no name. Reports now list every safety check's
cases. To see the class again we force-closed four of 60 channels under load, with holds of 2 s:

| Counted as lost | Why | Is money lost? |
|---|---|---|
| The receiver failed it after its channel closed | The failure cannot be sent, so the HTLC waits for its expiry | No. A test mines to the expiry, sees it fail on both channels and balances the wallet |
| The receiver failed it, and the payer's channel had closed | The payer takes it back at its expiry | No |
| Settled for 601 sat, and the payer's channel had closed | The claim needs a coin for its fee, and a workload's node has none | Not once the wallet has a coin. The log asks for one |
| Settled for 6 sat after its channel closed, failed at the payer | Dust has no output on chain | The 6 sat went to miners, as BOLT 3 has it |

The first row fits the check's record, but nothing can now prove that it was that payment. The judge
still counts all four: a workload closes no honest channel, so there any of them is a fault.

## A write that lands after the takeover

The first test cut the host off for 8 s. That proved nothing: the client gives a silent link up after
1.5 s, and a killed process's sockets discard what they hold, so no write need ever have arrived.

| Option | Why not |
|---|---|
| Freeze the member with the write in its socket | The write is usually in the log already, and a woken leader drops what it proposes |
| Delay the bytes in a TCP relay | A batch of 1 MiB can exceed etcd's HTTP/2 window, and the answer is encrypted |
| **A gRPC relay that keeps one transaction** | Chosen. It hands the same bytes to each member later, and reads etcd's verdict |

Only the last was built. With the `no_fence` build the same delivery commits, so the check can fail.

## Three changes that had not been reviewed

| Change | As strict? | Now |
|---|---|---|
| Full-size tests run one at a time | Yes. No limit or load changed, and the others' load was never part of a test | Kept |
| `no_fence` also unfenced renewals | No. A wider fault is easier to catch, and the simulation shared it | Batches only |
| A store test waits for founding before it copies a disk | In its assertions. But it no longer met, by chance, a used disk that still has its marker | That disk is a case of its own |

Narrowing `no_fence` took three tries.

1. Slow disks, so that every write has a batch. It failed 2 of 10 runs. In one the longer lease outlasted
   the partition. The other gave no report after 60 s on two cores; we think that a resent write broke
   the set-up, which the wider fault allowed too.
2. The relay, with the fence off from the second epoch. The late write committed and **no check saw it**,
   in 4 of 4 runs. The successor had no fence either, and wrote over the head. The damaged batch would
   have shown at the next cold load. The lab's reader of the log ignores a head that goes back.
3. The fence off in even epochs. The set-up is whole, and the successor finds the fork.

The test of a successor that is one batch behind also missed, about once in 14 runs. Slow commits alone
left 1 miss in 8. The logs of two misses showed a cause that we had not guessed: a peer proved the
successor behind, and it halted before it wrote anything. The test now kills three times, and accepts
such a halt if the run fails by `accepted_lost`. That alternative is new.

## The freeze with an even spread

`freeze-even.toml` has 18,500 updates in flight over all 4,000 channels, 65% of them above dust. One
run each, with the peers on the same cores:

| Build | Cores | First forward | 99% of channels |
|---|---|---|---|
| `f26fb79` | 10 | 6.5 s | **16.7 s** |
| Before commitments gathered under load | 10 | 1.9 s | **12.8 s** |
| `17019ab` | 20 | 1.7 s | 5.0 s |

Some runs spend 3 s on the takeover, because the slow disks have lengthened the lease. With that, and
one pass, the margin is too uncertain for CI, which keeps the hot set.

## Two cores

The full-size stage had never passed there, and other load had been blamed. On two quiet cores it
failed too. At 48 payments a second the three etcd members take 0.8 of a core, and the lab 0.5.

- The sample was not scaled. All 200 channels paid at once at each fault, ten seconds' worth of load,
  and 5.3% of payments started late. Scaled runs now sample in proportion, and at least 30.
- The full channels' bursts were not scaled, so 5% of the size had 70% of the peak rate. The peers fell
  behind, timed out, and the node rightly failed their payments. Now one slower burst fills one channel.
- Both tests of full channels had dropped their limit on resuming, because a full channel cannot
  forward. They now excuse those channels by name and hold the rest to 10 s. At full size, write
  pressure has the plain limit again.

A wrong turn: the first runs were far worse because the lab shared a session with compilers on other
cores, and Linux's autogroups divide a session's weight among its cores.

## Workloads that nobody had tuned for

Three new files, and six small ones that were not kept: clocks stepped by up to 20 years, channels of
2,000 sat to 200 BTC, 100 s without a quorum, all hosts cut off from the peers, round trips of seconds.
No stale-state check found anything. At full size on 10 cores `one-way-links.toml` and `odd-peers.toml`
passed, and so did `overlapping-disks.toml`, at 9.6 s. Each ran once.

| Found | Cause | Done |
|---|---|---|
| At round trips of 1.8 to 2.4 s, 45 accepted payments stayed pending after a takeover. At 2.5 to 4 s, a third of the channels never opened | A connection had 5 s in all to reach `init`, which takes 2.5 to 3 round trips | 5 s of silence, and 15 s in all. A plain 15 s would leave a lost dial to the kernel's slow retries |
| `resume_p99_s` never ended when a hub cheated just after a fault | Samples that paid through it waited for ever | They are sent again through another partner |
| By reading: a sample that a second fault silenced kept the first fault's allowance | | It gets the larger |
| A takeover while every quorum includes a slow disk took 10.6 and 10.5 s in `rolling-trouble.toml`, and 12.5 s in a small run | At 300 ms a sync the lease grows to 4 s, and a payment needs many commits in turn | Shortened, not closed: see `lease.md` |
| A peer with 300 channels made 37% of payments start late, in one run beside five others | The peer is one LDK node on one thread | Eased: see `lab-cost.md` |

## An independent review of the changes since `f26fb79`

A model that had written none of them read every change to an existing test, judge or measurement. No
shipped workload changed, and each of the nine safety fields still has a fault that makes it fail.

| Change | As strict? |
|---|---|
| A successor one batch behind may halt instead | **No**: three tries, and another field could pass it. Replaced, see below |
| `no_fence` in even epochs only | In its assertions. But the fault had been narrowed until the lab saw it. The lab is repaired, see below |
| A late write through the relay, in the freeze | Stricter: each member must refuse the very bytes |
| Scaled runs sample fewer channels | At full size, the same. Scaled, it covers fewer, and below 100 every one must resume |
| Full channels below 16 cores | **A lighter load**, chosen after failures, with a limit on resuming that it had lacked. At full size the load is the same, and write pressure gained that limit |
| The larger allowance after a second fault | More lenient, and as the format has it: the later clock counts, and the connection did go silent |
| Samples resent after a cheat, and not sent to closed channels | Yes. The time still counts from the fault, and a closed channel counts as never resumed |
| The store's tests swap the real head | Stricter |
| Pacing, the choice of a candidate, a handover to the active | They follow changes in the product, and assert exact results. The refusal of a handover has a test of its own |
| `lab/check` | No check is looser, and four are new. Random faults begin at 60 s instead of 5 s, so a seed gives another plan |
| Three curve functions wrapped under LDK | Yes. Verifying is not wrapped, but the keys that it uses are. They come from the peers' own table, which is tested against LDK's library, as the node's is. `picket-channel`'s tests use LDK unwrapped, and `picket` holds no wrapper |
| Peers serve payments ahead of handshakes | No limit changed. A shorter first forward may be partly the lab's gain |
| The crypto floor | Yes. It is timed on a thread without the peers' shortcuts, and the node's cheaper multiplication lowers it |

**The successor that is behind.** Whether a peer halted it first was a matter of luck. Now the active's
packets to the peers are dropped for 0.5 s before one kill, so no peer holds the proof, and the test
again requires `uncommitted_messages`. It passed 24 of 24 runs, 3 of them on two cores. A successor
that is halted before it writes still shows only as `accepted_lost`.

**The late write that nobody saw.** It goes to the key of the successor's first batch, and etcd counts
the writes to each key. The lab now asks for that count every second. A watch on the head would also
see it, but would add work for every commit to the runs that measure speed; it was not built.
With the fence off from the second epoch, as in the second try above, the run now fails in 3 of 3, by
this count alone.

## The small tests on two cores

Their first run there passed 462 of 464.

- **The relay kept back the wrong write.** It looked for a batch's key anywhere in the request, and an epoch's
  first renewal names those keys in the range that it trims. That renewal is fenced, so the `no_fence` test saw
  it refused. The relay now decodes the request and requires a put.
- **`every_field.toml` was too much for two cores.** In three runs it was invalid once, missed
  10 s by 0.3 s once, and passed once. We guessed that one busy peer held up the others on its thread, but with
  eight threads instead of two it was invalid 3 of 3 times. At 40% of its size it passed 5 of 5 (`b769421`). We took
  that back: an independent review found it a lighter load with the cause unknown, which could hide a real
  slowness on starved hosts. The cause was the lab's share of the cores: see `lab-cost.md`.

The full-size stage then passed there in one go, 16 of 16.

That review also found that the count of batches written twice could miss one in a run's last second. The audit
now asks once more, after a linearizable read. Its test used to wait for the count; now it expects it at once, in the
first epoch and in the second.

A later run of the lab's 166 small tests on two cores failed one. In
`a_receiver_that_claims_after_the_expiry_still_gets_the_payer_charged`, the payment must stay open until a block shows
the receiver's claim. But the claim waits in the mempool, where the node rightly looks for preimages, so the test
raced that look. We infer this from the code and from the node's log, which shows no close and no failure. The
chain now hides unconfirmed spenders in that test, so only the block can settle the payment. No assertion changed.

## Where the time of CI went

Of 28.6 minutes, the full-size runs take 17 and must have the machine to themselves.

| Waste, from one run's timestamps | Done |
|---|---|
| Three builds with different features ran in turn in one folder, for 6.3 minutes | Each has a folder, and they run side by side before any test |
| Tests that need the whole machine came up in mid-run, and it idled for about 100 s until a slow test ended | They go first |

No test overlaps with a build, and no more tests run at once than before.

## A bridge that changed its address

`a_peer_that_has_backed_off_is_hurried` took 4.5 s, against its limit of 2, in 7 of 90 runs. We guessed at a lost packet, and hurried the peer again
after each probe: 7 of 90 still failed. Timing the steps showed that the wait came before the address answered at all. The test's bridge had no hardware address of
its own, and could lose the one that it had borrowed when a host was unplugged. With a fixed one, 150 of 150 passed, and the node is unchanged.
