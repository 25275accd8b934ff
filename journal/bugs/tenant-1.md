# On Debian 13, no node started with a floating address

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. nftables 1.1.3 refused the packet filter, and the error advised `node.allow_unfenced`.

**Cause.** The rules put an integer into sets of addresses. 1.0.6 converts it.

**Fix.** The sets hold integers, and are in `inet picket`. In a table for IPv4 alone their saved copy would not load, as in [vault-1](vault-1.md). If `nft` rejects the rules' text,
the error calls that our bug, and does not advise running unfenced.

**Test.** `the_filter_works_with_the_nft_of_debian_13` runs all tests of the filter with that program, which `make test-tools` unpacks.

**Cost.** The table `ip picket` of 0.9.0 stays until the next boot, and does no harm unless it is saved and loaded with the new `nft`.
