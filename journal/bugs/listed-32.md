# listed-32: a move of 4,000 channels from etcd takes over twenty minutes

Rank 3. Open. It is a matter of speed, and no fix was tried.

**Found** by a model that read the manual and the journal.

**Test.** None. [The exporter's runs](../lnd-exporter.md) measure it.
