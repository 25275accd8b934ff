# noted-8: a node at 2,000 payments a second collapses on a busy machine

Rank 2. Open, with no test.

**Found** by a model, in the documents of 0.9.0.

**Showed.** With 8% of the machine's time withheld, `busy` refused 23,068 payments and held 85,284 past 10 s.

**Cause.** Untraced. A tester named two likely ones: [torrent-3](torrent-3.md), which has since been mended in part, and the limit `new-outputs`, which behind a lag lets a hot channel's batch grow by only five or six offers. The lab also funds the wallet to half of what the manual asks for.
