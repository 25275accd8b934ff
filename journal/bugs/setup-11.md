# setup 11: a sealed host raised `PicketStoreDegraded`

Rank 3. Fixed.

**Found** by a tester, a model, on 0.7.0. The rule summed a metric that only an instance serves.

**First fix.** A sealed host was not counted as missing. A stopped `picket-node` still raised the alert, and a sealed host whose member was down too did not.

**Fix.** Each instance asks all three hosts' members, and the rule takes the highest count, `store_hosts_voting`. A scrape waits 25 ms for the answers, and otherwise gives
the count from before, since a silent host would hold each scrape for 0.9 s.

**Test.** `a_store_member_is_counted_by_whether_it_votes_and_not_by_its_instance`. CI has no Prometheus, so the rule itself is not run.

**Cost.** Two more small requests for a scrape, at most every 2 s. With no instance running, only the alerts for that fire.
