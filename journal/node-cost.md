# The node's cost

## The problem

At `f26fb79` the active used 1.3 to 1.6 times the crypto floor under load, against an aim of 1.25.
`peak.toml` took 4.9 to 5.9 ms through the node against 5, and an attempt stored 3.3 to 3.9 KB
against 3.

## Where it goes

**CPU.** By `perf`, at 1,300 attempts a second, 70% of the active's samples were in libsecp256k1, 9%
in the workers' system calls and 4% in the log's thread. At 400 a second the curve's share is about
half, the kernel's a fifth and the log's a tenth, and each curve operation is slower than in the
floor's warm loop, because every worker wakes for one message with cold caches. So the ratio at
peak stays above 2, and says little.

**The wait.** In eight runs on a quiet machine, p50 was 1.85 to 2.05 times the mean commit time of
1.8 to 2.5 ms. At peak a write is always in flight, so a forward waits for half of it and then for
its own. That leaves about 0.9 ms for the curve, four wake-ups and a busy channel. etcd's commit
time therefore decides whether the target is met.

**Bytes.** Counted by item, for each of 4,800 attempts at peak:

| Item | Bytes |
|---|---|
| The peer's four signatures, with the onion (1,366), HTLC signatures and failures | 2,049 |
| Its four revocations | 307 |
| The outcome, with a failure's second copy | 165 |
| Our four decisions to sign | 107 |
| History and acknowledgements | 85 |
| All but checkpoints | 2,713 |

A checkpoint of 4,000 channels is 4.6 MB, and came after three times its size in other records,
which added a third. The lab counts records only. Heads and framing add about 200 bytes at peak.

## What we changed

- **A table for public numbers.** Seven of the ten multiplications of the generator in a pair of
  commitments take a number that the peer knows: six hashes of public points, and the secret that it
  has just revealed. They need not run in constant time. Adding 33 points with the newer library takes
  8.2 µs, against 12.9 and 2.1 for a multiplication and an addition. Windows of 10 and 12 bits would
  take 7.0 and 6.1 µs, with tables of 1.7 and 5.8 MB; we kept bytes. The library still does all the
  arithmetic. The floor counts these as a kind of their own at their own lower cost, so **the floor
  fell too**, and this change does little for the ratio.
- **A keyring for each connected channel**, made at first use: its secrets, its parsed basepoints and
  the root of 64 commitment secrets. It replaced six HMACs and up to 144 hashes a commitment, and a
  cache for each thread whose slots collided. It takes about 800 bytes.
- **Signing during the commit.** The log holds the decision to sign and not the signatures, so a turn
  now appends its record, starts the commit and then does the curve work. Deriving the next keys while
  idle would have hidden only the keys, and wasted some. We did not time this change alone.
- **Fewer allocations**, and the table's points copied before they are added. The profile had 5% in
  loading them one after another, and 4% in the allocator. Not timed alone either.
- **A longer log.** It grows to twelve times the images, up to 48 MB, or four times if that is more.
  At 800 attempts a second the lab counted 3,011 bytes an attempt instead of 3,427, in one run each.
  The price is the load. With all three instances killed near the log's longest, a new one won its
  epoch about 0.6 s after it started, against 0.1 s with a short log, and the first forward came after
  2.5 s instead of 2.3. Over a minute at that rate etcd peaked at 76 MB.

## Result

Old and new in turn, three runs each, on a quiet machine with 32 cores and the same lab. The workloads
were cut to 14 and 20 s. The second filled the machine, and two of its six runs were invalid because
the lab fell behind.

| | `f26fb79` | With these changes |
|---|---|---|
| `peak.toml`: p50 | 4.32, 4.36, 4.25 ms | 3.91, 4.01, 3.71 ms |
| CPU an attempt | 3.92, 3.99, 3.91 ms | 3.67, 3.62, 3.54 ms |
| `capacity.toml`: CPU an attempt | 1.98, 1.93, 2.04 ms | 1.79, 1.87, 1.84 ms |
| Times the floor | 1.33, 1.27, 1.34 | 1.30, 1.29, 1.32 |
| Bytes an attempt | 3,308, 3,292, 3,380 | 3,225, 3,291, 3,217 |

That is 8% less CPU and 0.4 ms less wait. The ratio still misses 1.25, and the bytes 3 KB. Under
that load the longer log gains little. We take it that images, which then hold thousands of pending
onions, were already near a quarter of 48 MB, but did not check.

The whole of `peak.toml`, once each on ten cores of a busy machine, stored 3,599 bytes an attempt
before and 3,030 after. There p50 was 7.0 and 5.8 ms, so the 5 ms still needs a quiet machine.

## What gained nothing

| Option | Figures |
|---|---|
| Thin link-time optimisation | CPU an attempt at peak 3.48, 3.69 and 3.63 ms; 1.84 ms under load |
| libsecp256k1 with `-O2`, its assembly, or `-march=x86-64-v3` | Signing 18.3 to 22.0 µs against 18.8; verifying 30.4 to 30.7 against 30.5 |
| etcd with `GOMAXPROCS` of 1, 2 or 4 | Commits of 2.5, 2.0 to 2.3, and 2.3 ms, against 1.8 to 2.0. One run on a busy machine had made 2 look like a gain |
| etcd with `GOGC=400`, or `--backend-batch-limit=300` | No change beyond the noise; the first doubled its memory |
| Four workers at peak, eight under load | The ratio fell to 1.21 under load, but p99 rose to 85 ms and 1.9 s |
| A thread for every 16 HTLC signatures instead of 48 | p99 625 ms under load, within 449 to 699 |

We had guessed that etcd 3.4's copy of its read buffer for each transaction was its main cost. Its
profile shows wake-ups, sleeps and sockets instead, so its cost goes by commits: with writes at least
8 ms apart under load, the three members used 1.4 cores instead of 2.1.

**The system's allocator** used as much CPU as mimalloc (3.56 to 3.70 ms at peak) and less memory: 98 MB
against 121 at peak, and 144 against 184 to 207 under load. A later comparison,
[below](#the-allocator), kept mimalloc.

**A second format** could drop a failure's second copy and shorten each item's 8-byte channel key,
some 200 bytes in all by arithmetic. Old standbys could not read it during a rolling upgrade, so we
did not build it.

## A second pass, after 0.2.0

At `f601b73` the ratio was 1.4 at capacity and 2.3 at peak, and an attempt stored 3.03 to 3.86 KB.

All times in this pass are from a machine with a load average of 25 to 140 on 32 cores. The same run
took 1.35 to 2.03 ms an attempt there, and ratios were 0.1 to 0.3 above a quiet machine's. So we ran
the two sides of most comparisons at the same moment on the same ten cores. "Under load" is
`capacity.toml` cut to 20 s at an eighth of its size with two workers, which keeps the rate of each
channel and each worker. The log's thread weighs more there than at full size.

### What bounds the ratio

Shares of the active's samples at `f601b73`, in percent. The first column is at a fifth of
`capacity.toml`, with turns at least 4 ms apart and the system's allocator.

| | Under load | At peak |
|---|---|---|
| The curve, with its cold caches | 74 | 48 |
| Of that: verifying; revocation keys; signing; public tweaks; onions; our next point | 27; 17; 10; 10; 7; 3 | |
| The workers in the kernel. Sending includes the loopback's delivery | 7 | 20 |
| The log's thread: TLS, gRPC and its wake-ups | 4 | 10 |
| Building and hashing transactions | 4 | |
| BOLT 8's cipher; parsing messages, mostly square roots | 2; 1 | |
| All else, in which no function has 0.5 under load | 8 | 22 |

A ratio of 1.25 leaves 20% for all that is not in the floor, and no large item is left to remove. **A
faster curve makes the ratio worse**, because the floor is timed with the node's own code.

At peak a worker sleeps about ten times an attempt: for each of the peers' messages, for the commit
that releases each answer, and for mail. Each wake-up costs an interrupt, and finds cold caches. The
target would leave about 0.4 ms an attempt, and the kernel alone takes 0.9. Sleeping longer would spend the
5 ms, and spinning costs more. **At peak 1.25 is out of reach for this design.** The log's thread could
send the released messages itself and save four or five wake-ups. We did not build that: it would
put every socket and cipher behind a lock, on the one thread that must renew the lease.

### What we changed

- **The processor's SHA-256 for nonces.** The library's portable hash was 2.4% of all samples, a
  sixth of a signature. Version 0.8 takes a compression function, so the nonce is still RFC 6979's.
  Verifying, ECDH and k·P moved to that version too, for the few percent in
  [the first trial](commitment-crypto.md).
- **A busy worker starts a turn at most every 5 ms.** It then sleeps where no packet or mail wakes it.
  With 4 ms, in turn and not side by side, CPU an attempt was 1.96 and 1.90 ms against 2.03 and 1.99,
  and p99 176 ms against 172. With 8 ms, side by side, it was 1.67 and 1.72 against 1.81 and 1.82, and
  p99 187 and 329 ms against 172 and 274. We took 5 to keep the margin under 250 ms. A worker with a
  backlog does not wait.
- **Two needless wake-ups are gone.** Mail that only acknowledges an outcome waits for its worker's
  next turn, and the holder is not woken while its write is in flight. With the faster curve, CPU at
  half of `peak.toml` was 4.33, 4.21 and 4.40 ms against 4.35, 4.27 and 4.49. We had expected 6% or more,
  and got 1%.

Old and new in turn, each with its own lab, at a quarter of `capacity.toml` with the node on four cores:

| | `f601b73` | `8120b4c` |
|---|---|---|
| CPU an attempt, ms | 1.79, 1.77, 1.73 | 1.72, 1.58, 1.60 |
| Times the floor | 1.52, 1.57, 1.54 | 1.53, 1.50, 1.50 |
| p50, ms | 51, 45, 43 | 55, 52, 54 |
| p99, ms | 184, 174, 173 | 186, 183, 192 |

That is 7% less CPU for about 8 ms more wait under load. The floor fell by 5%, so the ratio hardly moved,
and **1.25 is still missed**. In the last new run 1,196 of 1,250 a second completed, and in the others about 1,220.

Twelve sets of compiler flags for libsecp256k1, among them BMI2, `-march=znver3`, its assembly, no
vectorising and other scheduling, were all within the noise of `-O3` or slower.

### The allocator

| | mimalloc | The system's |
|---|---|---|
| CPU an attempt under load, ms; the last pair ran for 150 s | 1.817, 1.802, 1.762, 1.658 | 1.850, 1.803, 1.767, 1.678 |
| The same at half of `peak.toml` | 4.381, 4.260, 4.086 | 4.468, 4.270, 4.096 |
| Peak memory in those runs, MB | 57 to 65; 75 to 76 | 44 to 52; 64 to 69 |
| The active's memory after 30, 90 and 150 s under load, MB | 57, 56, 58 | 45, 47, 50 |
| `fleet.toml`, MB, not side by side | 439 to 460 | 372 |

**mimalloc stays.** It used less CPU in all seven pairs, by 0.8% on average. It uses a fifth more
memory, but the memory targets are met twice over and the CPU target is not. Its memory was also flat,
and has been over ten million attempts, while the other's still crept up.

### Bytes

We looked for anything that format 1 stores and a 0.2.0 standby does not need, and found nothing. The
onion is logged once. A failure's two copies are each the only one that a successor has at some
point. An image cannot leave out an onion that has been passed on, because the ledger's amount is in
the same field.

That leaves how often images are written. Events take 2,713 bytes at peak and about 2,615 under load.
Under load the images of 800 channels took 2.0 MB, against 0.8 MB for as many at peak, which confirms the guess about
pending onions. For 4,000 channels that is about 10 MB, a fifth of a log of 48 MB. **The log may now grow
to 96 MB** before images pass a twelfth of it.

| | Before | After |
|---|---|---|
| 800 attempts a second for 60 s: bytes an attempt; etcd's size | 3,117; 80 MB | 3,024; 94 MB |
| 600 a second for 155 s | | 3,029; 88 MB |
| `capacity.toml`: measured before, by arithmetic after | 3,270 | about 2,930 |

The price is the cold load, at about 100 MB a second: 0.6 s at peak, and up to 1 s at capacity. Half of it
is fetching pages, a third applying them, and an eighth decrypting.

**`peak.toml` still reads 3,033.** That is 2,713 of events, 246 for the node's first checkpoint, and 74
for announcing the channels that the set-up has just opened. Over a long time the mix tends to 2,960, a
twelfth being images. Putting the first checkpoint off would move it out of the 45 s and save nothing, so
we left it. Sixteen times the images would give 2,900, and take etcd to about the 120 MB that a test allows.

**`fleet.toml` stays at 3.8 KB.** Its images take over 50 MB, and are a quarter of the log. A twelfth would
need a log of over 600 MB, and 6 s to load it. The second format's 200 or 300 bytes would not close that gap
either. It needs images under keys of their own, so that idle channels are not written again, and no
0.2.0 standby could follow that.

## A third pass

One run at `99638bd` read 1.77 times the floor at capacity and 3.25 at peak, where 0.2.0 had read 1.4 and 2.3 on
another day. We suspected the node, or the floor's timing. Runs in turn show neither, which leaves the machine.

### In turn with 0.2.0

Each with its own lab. Times are ms an attempt. The first machine was idle, with 32 cores of AMD's family 25, and ran
the whole files. The second, of family 26, had other work. There we used ten cores, 20 s of `peak.toml`, and 25 s of
`capacity.toml` at a quarter of its size with the node on four cores, which is "under load" below. Most of those short runs
completed 1,217 to 1,224 a second, and so missed the file's scaled 1,225.

| | CPU | Floor | Ratio |
|---|---|---|---|
| First machine, capacity: `f601b73` | 1.79, 1.84, 1.81 | 1.31, 1.30, 1.33 | 1.36, 1.42, 1.36 |
| `0d6c511` | 1.76, 1.70, 1.71 | 1.31, 1.27, 1.26 | 1.35, 1.34, 1.36 |
| Peak: `f601b73` | 3.70, 3.33, 3.53 | 1.63, 1.51, 1.55 | 2.27, 2.20, 2.28 |
| `0d6c511` | 3.64, 3.18, 3.31 | 1.53, 1.42, 1.48 | 2.39, 2.24, 2.24 |
| Second machine, under load: `f601b73` | 1.17, 1.18, 1.23 | 0.76, 0.76, 0.81 | 1.55, 1.54, 1.52 |
| `ec892b4` | 1.11, 1.05, 1.05 | 0.75, 0.73, 0.77 | 1.49, 1.45, 1.36 |
| Peak: `f601b73` | 2.44, 2.66, 2.72 | 0.93, 1.13, 1.05 | 2.62, 2.36, 2.58 |
| `ec892b4` | 2.38, 2.31, 2.46 | 0.95, 0.91, 0.94 | 2.51, 2.55, 2.63 |

The newer node took less CPU in all twelve pairs, and its floor is about 4% lower on the idle machine. **The floor differs by
two fifths between the machines,** and on the second it went from 0.6 to 1.0 ms with the other work. The odd run's floors, 0.95 and 1.19 ms, lie between the two.
We did not record its processor, and neither machine reproduced its ratios.

**The floor is computed rightly.** Under load `perf` put 69% of the samples in the curve's library, and the floor was 65 to 68%
of the same runs. The difference includes adding and parsing points. Two small errors remain, in opposite directions. The floor
is timed evenly, so a ramp's quiet seconds weigh too much. And it counts gossip's signatures, which were 6% of the curve's time
in a short run at peak. One that was timed with cold caches would be higher, and we left it warm.

### Options

Runs on the busy machine vary by 10%, so we compared all of `perf`'s samples for every 100 in the curve's library.

| Under load | Samples | p50 / p99 ms | |
|---|---|---|---|
| `ec892b4` | 145.1, 144.5, 150.6, 143.9, 144.7 | 41 / 171 | |
| **Fixed outputs hashed once a keyring, and an onion's key parsed once** | 142.6, 143.2, 140.7 | 41 / 171 | Kept, for about 1% |
| Whole link-time optimisation, in one unit | 143.0, 142.3 | 41 / 171 | A clean build took 3 minutes on ten cores |
| A busy worker's turns 10 ms apart | 141.2, 142.5 | 51 / 185 | Not worth the wait |
| 15 ms apart | 143.9, 142.9 | 58 / 191 | |

Of the 45 beside the curve, 14 are the workers in the kernel, 9 of them in sending, which here includes delivery to the peer and
waking it. The log's thread has 5, building and hashing transactions 6, parsing 3, and BOLT 8 and the allocator about 3 each.
Reaching 125 means removing nearly half of all that. Writing transactions and their digests by hand might save 3, in place of a
library in funds-critical code, so we did not. **1.25 holds only in overload,** where turns and batches are long: 1.15 to 1.26.

At peak on the second machine the store was fast, and the log's thread took 19% of the samples. Keeping commits 1.5 ms
apart (`experiments/spaced-commits.patch`, on `ec892b4`) gave ratios of 2.39 and 2.53 against 2.57 and 2.78, for a p50 of
2.4 and 2.9 ms against 1.9 and 2.4. We kept the shorter wait. A store that takes 2 ms would gain nothing.

### Bytes, with their framing

The lab now counts heads, keys, tags and lengths too: 166 to 221 bytes an attempt at peak, and 11 to 14 at capacity. We had
worked out 2,960 for records over a long time at peak. Runs of 240 and 450 s measured 3,002 and 3,005, with 239 and 169 of framing.

So events and framing alone take 2,880 to 2,950 bytes, and a log of 96 MB would add 140 for images. **No timing of checkpoints that
keeps a cold start near a second meets 3 KB at peak.** We turned two more cuts down on paper. Leaving out acknowledgements saves
about 19 bytes, and has a successor repeat every outcome since the last image. Leaving out a failure's first copy saves about 130,
and has a successor send the payer a reason that it cannot read.

### The dip in overload

We had guessed that small batches caused it. It was [the line's stages](backlogs.md#rounds-behind-27000), which put outcomes
last. At 3,400 a second on two cores, in one run each at `ec892b4`:

| Each stage leads by | Completed a second | Its worst second | Payers' p50 | Through p99 |
|---|---|---|---|---|
| 2 s | 2,189 | 813 | 9.1 s | 2.4 s |
| Nothing | 2,615 | 2,010 | 4.5 s | 1.7 s |

An outage needs the stages, so they now lead only for 10 s after one. The benchmark's overload begins within 10 s of the node's
start, and still dips. At `0d6c511` on the same two cores, with twice the other work on the machine, it completed only 1,409 a
second, and 485 in its worst. [The figures](figures-0.3.0.md#overload) from an idle machine show both cases.

### Handshake keys

Making 16,384 took 0.28 to 0.48 s of CPU time in each of three instances, and 4,096 take 0.08 to 0.19 s. A node with 15,000 peers now
makes the rest during its takeover: by arithmetic 0.2 s of CPU time over all its workers. We did not time that takeover again. The newer
curve library would save another quarter, and needs a crate of its own to reach the transport.
