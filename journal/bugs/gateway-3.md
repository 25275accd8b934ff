# An anycast host that passed nothing kept its third of the peers

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. Its router or firewall dropped the anycast address's packets, and its peers' payments waited for over 60 s.

**Cause.** The judge was not told at which host an anycast connection enters. **Fix.** It gets the connection's lane. The slowest payment then took 4.6 s.

At first a host was then also blamed when the whole address had no route, and stayed away after the routes' return. Now it is not while all other connections are dark too.

**Test.** `a_host_withdraws_for_its_dark_connections_unless_all_others_are_dark_too`, in `crates/entry/tests/placement`. The lookup of the lane was run only by the tester's script.
