# units 7: a host with another `network` is not refused, and takes over

Rank 3. Partly fixed: only once two hosts are upgraded.

**Found** by an independent tester, a model.

**Showed.** It gave addresses and invoices of the wrong network, and signed gossip for it.

**Cause.** Nothing in the store named the network.

**Fix.** The active adds it to the shared settings once its chain source and a second host's file agree with its own. 0.5.0 keeps
keys that it does not know. An instance that reads another network there exits, and is not started again.

**Test.** `an_edit_is_named_with_no_restart_and_a_host_on_another_network_is_refused`.

**Cost.** None.

**Left.** Nothing is refused until two hosts have run this release, one of them as the active. 0.5.0 logs no network, and one host's word is not enough:
if the first upgraded host were the wrong one, it would lock the other two out for good. That is reasoning; nothing was built.
`a_host_on_another_network_is_refused_by_the_log_of_an_active_of_0_5_0` is expected to fail.
