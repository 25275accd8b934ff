# listed 30: damage to 27 fields of an export passes the proofs

Rank 2. Open. A model found it, with a test that damages each field.

**Cause.** The exporter signs what it writes, so this takes a faulty exporter or database. No signature of the peer's and nothing on the chain covers those fields.

**Why it stays.** Only LND's database has most of them, such as the peer's next point or the number of its next HTLC, so a second reading would repeat the fault. The totals, the aliases
and the payments' details need a feature: a second reading through LND's API before it stops, which the import would compare with the export. None of the 27 makes the commitment that we hold invalid, and during probation a broken rule
closes nothing. [The manual](../../docs/internals/import-proofs.md#what-they-miss) has the effect of each.

**Test.** `damage_to_any_field_is_refused_or_changes_nothing_but_for_a_known_few` fails if the list grows or shrinks. `known_bug_a_wrong_number_of_the_peers_next_htlc_passes` is expected to fail.
Two channels that differ only in that number have the same commitments, secrets and `channel_reestablish`, so no proof can tell them apart.
