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
against 121 at peak, and 144 against 184 to 207 under load. It has not been run for long or with 50,000
channels, where fragmentation would show, so mimalloc stays until it has.

**A second format** could drop a failure's second copy and shorten each item's 8-byte channel key,
some 200 bytes in all by arithmetic. Old standbys could not read it during a rolling upgrade, so we
did not build it.
