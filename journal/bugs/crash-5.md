# crash 5: strangers' feature bits make one `ListPeers` take 4 GB

Rank 3. Fixed.

**Found.** By an independent tester, a model.

**Showed.** 4,000 strangers with 960 features each made an answer of 232 MiB.

**Cause.** Each bit became an entry of a map.

**Fix.** An answer lists the lowest 64 features of a node.

**Test.** `a_strangers_thousand_features_make_a_short_list`.

**Cost.** None.

**Over REST** the answer still took 232 MiB for 15 MiB of text, since it was decoded whole. Its lists are now decoded one item at a time.
`a_long_list_takes_little_more_memory_than_its_text` was seen to fail.
