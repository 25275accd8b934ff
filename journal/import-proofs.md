# Reading and proving an export

## The problem

[The trial](moving-in.md) made eight proofs in Python, on one file that held everything. The real reader gets the history ahead of the state, in ranges, and the exporter signs whatever it writes, mistakes too.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| When a record is used | After a first pass has reached the signature. That takes 0.2 s for 37 MB | One pass: rows would be in the log before anything showed who wrote them |
| A field that the reader does not know | Refused | Skipped, as protobuf does: it might be a term that changes a script |
| Where the peer's signature is checked | In the only constructor of an imported channel | Beside the other proofs: some caller could then make a channel that cannot be closed |
| What stands for the imported keys | A keyed hash of the secrets | The file's hash, as first designed: age gives other bytes each time |
| Which terms are refused | Only those that no implementation agrees to | Our policy for new channels: it would force closes, and undo no exposure |
| A peer's update that does not verify | Dropped | Refused: it is worth no money, and the operator cannot mend it |

## What the design had missed

- **Split into ranges, proof 7 no longer covered the channel's own copy of the peer's secrets.** Proof 5 checks only the last of them. A wrong older one would have passed, and left an old cheat unpunished.
  Each range now gives a digest of all secrets before its start and its end. The ranges must chain, and the channel must come with the last.
- **The trial's list of unnoticed fields was too short.** Of 1,472 changes to the real fixture, those of 27 fields get through. New among them are the peer's keys and points on a channel where no script has used them yet, and our next HTLC's number where we can offer none.
  Nothing in LND can prove those. An exporter that mixed them up would fail on any other channel.
- A close that leaves a failed HTLC to the chain counted on a child of ours to hurry it. We cannot spend a promised script, so such a channel waits for the revocation.

Channels are proved in parallel, which takes 4,000 from about 3.6 s to 0.27 s. [The manual](../docs/internals/import-proofs.md#how-long-they-take) has each figure.
