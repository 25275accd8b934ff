# vault 1: a saved copy of the host's firewall cannot be loaded again

Rank 2. Fixed. The last fix of [quota 4](quota-4.md) caused it.

**Found** by an independent tester, a model.

**Showed.** On a host where the node had run, `nft list ruleset > /etc/nftables.conf` succeeded, and `nft -f` of that file failed with nft 1.0.6. The load is one transaction,
so the host would have booted with no firewall.

**Cause.** The sets of the table `ip picket` held plain integers. nft prints the rule's raw match as `ip daddr`, and then refuses to compare that with an integer.

**Fix.** The sets hold addresses.

**Test.** `a_saved_copy_of_the_hosts_rules_loads_again`, which failed first with the same message.

**Cost.** None.
