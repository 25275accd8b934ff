# tally 1: a saved copy of the active's firewall often cannot be loaded

Rank 2. Fixed. It is what the fix of [vault 1](vault-1.md) missed.

**Found** by an independent tester, a model.

**Showed.** `nft -f` refused 217 of 300 copies that `nft list ruleset` had made on a busy active, with "Numerical result out of range". A standby's copies all loaded.

**Cause.** A renewal moves an element's expiry, and the kernel keeps its first timeout. After a longer lease the listing expires later than it times out.

**Fix.** The rule that renews an element first makes it, if it is missing, with the longest timeout of all. The same rule then sets the true expiry.

**Test.** `a_saved_copy_of_the_hosts_rules_loads_again` now renews twice, and failed without the fix.

**Cost.** One more lookup for each set at each renewal.
