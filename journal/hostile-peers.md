# Peers that are not LDK, and a chain that is not simulated

## The problem

Every test ran against honest LDK nodes and our own simulation of bitcoind, so neither could show a
wrong assumption about anything else. We read the channel, on-chain and chain code beside BOLT 2's
reconnection rules, Bitcoin Core's `rpc/mempool.cpp`, `rpc/fees.cpp` and `doc/policy/packages.md`,
and Eclair's fee checks. Each fault below was found by reading, and has a test now. The options were
weighed by argument, and only the chosen one was built. None has met the real program.

## A commitment that cannot be broadcast

The funder pays a commitment's fee, and pays what it has if it is short. We never checked that our own
share covered the HTLCs that a peer added. A peer could take nearly all of that share as one HTLC, and
then add hundreds of small ones. In the test, a channel of 1,000,000 sat is left 12,340 sat for a
commitment that needs 17,734. Bitcoin Core's packages lift a parent over the mempool's floor, but not
over `-minrelaytxfee`. So we could not have timed the large HTLC out, while its source expired. Our
simulation has one floor for both, and would have accepted the package.

| Option | Why not |
|---|---|
| Demand the funder's whole reserve | Honest updates that cross eat into it, and each would close a channel |
| Check only when the peer adds | The peer can add first, and sign our crossing HTLC afterwards |
| Offer no more at once than the reserve could pay for | Fails honest bursts of 24 HTLCs on small channels |
| **Check every commitment against the lowest rate** | Chosen. This node closes over an honest crossing only if it costs more than the whole reserve, 43 sat an HTLC. LND closes much sooner: see `bugs/resume-4.md` |

## "You are behind", without proof

The claim stopped the channel and blocked its close until an operator vouched. A liar with a second
node upstream could hold an HTLC past the incoming expiry, take that one back, and then claim its own.

The block protected nobody. An honest peer that holds the secret of our commitment shows it, since
`option_data_loss_protect` is required, and that halts the cluster. A dishonest one that holds it would
simply agree with our state. BOLT 2 fails the channel at once on a wrong secret. We keep the stop, which
gives a confused peer time, and end it at an HTLC's deadline. A node that has its own reason to doubt,
after a start with no memory, still broadcasts nothing.

## Pinning

A package may replace a parent with one child at most, whatever it pays. So a peer's cheap commitment
with two descendants keeps ours out at any bid, and our simulation did not know that rule.

| Option | Cost |
|---|---|
| Log an attempt for each of the three commitments | Three coins for one close, from a wallet that may have one |
| Find the rival in the mempool, then bid for it | A new kind of logged attempt, which the released version would not follow |
| **Sign each bid again for the peer's anchors, with the same coin** | Chosen. One or two refused broadcasts a block while a close is late |

A peer can also hold our timeout off with a claim that never confirms. That claim shows the preimage, so
each source's mempool is asked who spends the expired outputs. Reading the whole mempool was not needed.

## Smaller faults

| Fault | Now |
|---|---|
| As funder we followed the estimate without limit. Eclair force-closes above 25,000 sat/kw (eclair #2840) | Capped there |
| A peer that answered pings and no signature kept its HTLCs until the channel closed | Disconnected after one to two minutes |
| A cooperative close at the funder's low rate locked our share without end | A child after 12 blocks. Demanding a higher rate would fail negotiations instead |
| `estimatesmartfee` is an error under `-blocksonly`, which made the source unreachable | Counts as no estimate |
| Broadcasts used what was left of a 100 ms poll, so a slower source got none | The wait starts after the poll. This one has no test |
| Strangers could fill every place for unfunded channels | A peer with a confirmed channel keeps four. Evicting the oldest was not built: an honest funding can take weeks |

## A penalty's time and memory

We expected the time to be the risk. It is not: one pass over 10 million forwards (941 segments) took
1.7, 1.9 and 2.0 s from the page cache (`cargo test --release -p picket-history -- --ignored`). At that
speed a year at peak rate is 40 minutes, or as long as the disk needs for 1.2 TB, against a day's delay.
And nothing is lost meanwhile, because the cheat can spend an HTLC output only into a delayed one, which
is punished without history.

Memory was the risk. The lookup returned every HTLC that the channel had ever carried, and a cheat can
make that number as large as it likes with failed payments. Each successor would have repeated the
lookup. It now keeps those of the one revoked commitment, 966 at most, and asks again if a
reorganisation swaps that for another.

## Left as it is

- Three confirmations open a channel of any size.
- Doubt holds back broadcasts, not forwards. If all three disks are old, an HTLC that was accepted and
  not yet offered is forwarded or failed once one of its two peers agrees, and the other channel may have
  moved on. That can lose its amount. Waiting for both peers would hold such payments until they expire
  whenever one stays away after an ordinary power cut.
- The newest Bitcoin Core limits whole clusters. We did not establish how a peer could use that.
