# chain-4: a bitcoind on another chain force-closes channels and breaks the books

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** The node undid 288 blocks, handed over, and its successor closed a channel whose funding it no longer saw.

**Cause.** Blocks were undone one at a time before a fork was found. Only memory told that the chain was rewound.

**Fix.** The follower finds the fork by `getblockhash`, and holds the new branch's first block, before it undoes
anything. A funding counts as lost only once the tip is back at its block's height, which a successor can tell too.
Until then the view is not fresh. Wallet payments wait while a node that may be rewound is over two blocks behind.
Claims never wait.

**Test.** `nothing_is_undone_for_a_source_on_another_chain` was seen to fail with the fix taken out. Both of the
tester's scripts are now right.

**Cost.** Just after a takeover or a reorganisation, a withdrawal or opening is refused until the node has caught up.
Books that 0.5.0 broke this way are not mended.
