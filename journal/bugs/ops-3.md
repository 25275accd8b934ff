# ops-3: the backup drops DNS and onion addresses

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** 0 of 3,000,000 sat were recovered from a peer that was online.

**Cause.** The list held IP addresses only, and recovery had no proxy.

**Fix.** Each entry has `names`. Recovery uses `node.tor_proxy`, and names every peer that it cannot dial.

**Test.** `the_file_keeps_names_and_onions_out_of_the_field_for_ip_addresses` was seen to fail with the fix taken out.
Both of the tester's cases are now right.

**Cost.** A new, optional field in format 1, which 0.5.0 skips. Copies made by 0.5.0 lack the names, so copy the file
again.
