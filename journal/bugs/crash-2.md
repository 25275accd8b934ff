# crash 2: a stranger's false channel crashes every active

Rank 1. Fixed.

**Found** by a tester, a model, with a scripted peer on a cluster.

**Showed.** A stranger with no coins named a real channel's output in an opening of 10,000 sat, and had the node close that by force. While the
real channel's close was unconfirmed, each active panicked: 104 to 144 takeovers in a minute. A coin of the wallet's and a withdrawal did as well.

**Cause.** A closed channel took any spend of the output that it named for its own close, funded or not, and took that spend's outputs from its capacity.

**Fix.** A channel looks at no spend until its own script and amount are in a block. The same mistake elsewhere:

- A source could give any bytes as a spend of a funded channel. An unconfirmed spend now counts only with our signature. A transaction or a block
  from a source is refused if its id is wrong, or if a transaction has no input or pays more than there is.
- The false channel was listed under the real one's point, so `close --force` with that point closed the real one. It is no longer listed. Two
  openings of peers' that both await confirmation can still share a point, until one confirms.

Refusing an opening that names a known output was rejected: a stranger could then block an honest one.

**Tests.** `impostors.rs` in `crates/chain`, and `a_false_channel_is_not_listed_under_a_real_ones_point`. All three failed without the fix.

**Cost.** Up to two signature checks for each rival close in a mempool, at each review.
