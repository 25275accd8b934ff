# edge 21: the seed lies in a plain file on all three hosts

Not a fault of the code. It is a limit of the design.

**Found** by a model that read the code and the journal.

**Evidence.** Any host must be able to take over and sign with nobody at hand, so whoever controls a host can sign. A key for the file would lie beside it. Only a remote signer
changes that, and it is a feature. A secret that other users can read is refused at start, and [the runbooks](../../docs/operating/runbooks.md) say what to do after a theft.

**Test.** None is possible: that each host can sign alone is what every takeover tests.
