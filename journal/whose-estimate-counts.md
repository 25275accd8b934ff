# Whose estimate counts

**The problem.** [One misconfigured bitcoind](bugs/fee-on-one-source.md) made a sweep pay 1,121,100 sat in place of 222. But a source that
is alone in seeing a spike may be right, and an HTLC is lost if it is ignored. Paying too little can be mended at the next block.
Paying too much cannot.

**The choice.** Whatever can wait pays the lower median of the sources. Near a deadline the highest figure is paid at once up to
200 sat/vB, the rate that the reserve is sized for, and past that only as blocks leave the claim out.

On the simulated chain, for a commitment and the timeout of an HTLC of 1,500,000 sat:

| One of two sources says | Blocks need | Before | Now |
|---|---|---|---|
| A minimum of 10,000 sat/vB | 2 | Not claimed in 16 blocks | 2 blocks, under 2,000 sat |
| 150, and is listed second | 150 | 5 blocks | 2 blocks |
| 700, and is listed second | 700 | Not run | At most 8 blocks |

**Rejected,** by reasoning and without being built:

| Option | Why not |
|---|---|
| The lowest figure for everything | One lagging source would leave a claim to double its way up from 1 sat/vB, which takes 8 blocks to reach 150 |
| The highest figure near any deadline | Every timeout is near its deadline, so an absurd source would burn three quarters of each HTLC |
| Only a tighter budget for sweeps | 1% of a sweep of 1 BTC is still 1,000,000 sat, and withdrawals and closes have no budget |
| The median of the mempools' minimums | Two sources with mempools of different sizes would keep commitments under what peers' mempools take. One minimum counts if the estimates bear it out |

**A source that falls silent** leaves a faulty one alone, at each restart and for a moment after each takeover. So the last rates cap the
lone source for 6 blocks. After that it is believed up to 200 sat/vB, as is a node's only source. The logged rates are not capped at 200,
because the limits on exposure and the reserve must follow a real spike, and refusing a forward costs no fee. They are
[limited by what blocks have paid](bugs/one-estimate-raises-the-reserve.md).

**A wrong guess.** The first version took each reading as it came. When fees fell from 100 to 5 sat/vB, one source said so up to a
second before the other. In that second small HTLCs were worth claiming at 5, and their commitment was bid for at 100, which
`the_wallet_does_not_pay_for_a_commitment_that_only_lets_the_peer_take_small_htlcs` caught. A fall now waits 2 s for the dearest source.

**What remains.** One faulty source can make a claim near its deadline pay 200 sat/vB, and twice the last bid for each block that leaves
it out. One of two that reports too little delays what has no deadline, and holds down the rate of commitments. A third source ends that.
At first a lone estimate was believed in full for claims with a deadline, [which burned them](bugs/lone-estimate-burns-a-claim.md).
