# ports 2: a close by agreement turns into LDK's force close when it holds exactly 354 sat

Rank 3. Open.

**Found** by an independent tester, a model, on 45d5f60.

**Showed** in 2 of 2 runs. The node funds a channel to ldk-node, pushes 354 sat, and closes. LDK finds our signature invalid, and broadcasts. With 353 or 355 sat,
with LDK as funder, and with LND or Core Lightning, the close is agreed.

**Cause.** We keep an output that equals its owner's dust limit, as BOLT 3 does. LDK drops it (lightning 0.2.9, `build_closing_transaction`), and closes on the first signature that it cannot verify.

**Failed attempt.** With such an output dropped, ldk-node agreed, and the same close with LND, whose limit is also 354 sat, was never agreed. One signature cannot
suit both, the funder must sign first, and nothing in the protocol names the peer's program. The node stays with the BOLT.

**Read again, for an order of offers that suits both.** There is none. LDK checks the first signature before it looks at the fee, and only against transactions without its output.
So the first offer must lack it. LND checks a signature as soon as it likes the fee, and only against the transaction with its output (`ReceiveClosingSigned`), and its
negotiation ends there. Offering the BOLT's transaction on the next connection would thus mend LDK at the price of a signature that BOLT 3 forbids and a stalled close with LND.

**Test.** `a_peer_whose_share_equals_its_dust_limit_closes_cooperatively`, against LDK in `crates/channel`, is expected to fail.
