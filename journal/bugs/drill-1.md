# drill 1: one peer's DNS name makes `channels.json` unreadable

Rank 1. Fixed. It came with the fix of ops 3, and was in no release.

**Found** by an independent tester, a model.

**Showed.** A peer announced a DNS name that ends in `.onion`. `recover close-all` refused every copy of the list, and
recovered 0 of 11,000,000 sat.

**Cause.** Names are stored as text, the parser refuses that one, and one error failed the whole file.

**Fix.** Each entry is read by itself, and an address that does not parse is passed over. A damaged entry that no other copy
makes up for is named; the rest is recovered, and the command then fails instead of saying "Done". Such a name is no longer
taken from gossip. Nowhere else is a peer's text parsed again: the log and the graph hold BOLT 7's bytes. Two leads of the
same tester were true and are fixed too: a list that is deleted or replaced is written again, and a first height of 0, from a
replay that met a channel before the chain, gives way to a known one.

**Test.** `a_name_that_does_not_parse_costs_only_that_name`, `a_damaged_entry_costs_only_that_channel`,
`a_known_first_height_replaces_an_unknown_one` and `a_list_that_is_deleted_is_written_again`, each seen to fail.

**Cost.** A look at the file every 2 s. A file that is not JSON at all still stops the command, which names it.
