# fence 9: a stateful firewall on the hosts breaks resumption

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** When the lease came back to a host, 0 of 20 sessions were resumed, and after a freeze 11 peers were locked out
for 60 s.

**Cause.** No reset passes when an instance ends, so its host went on tracking each connection at the old sequence numbers,
and dropped the peer's segments as invalid.

**Fix.** A new active deletes the tracking entries of the floating address before it adds the address.

**Test.** `sessions_return_to_a_host_whose_firewall_has_seen_them_before`. Its first form passed without the fix, because
only the peer had sent anything in between. With traffic both ways it failed.

With `--freeze` the tester's script still says wrong, because it wants four sessions resumed, and none is. Its control says the same,
on 0.5.0 too: under load, sessions are reset after a freeze. The firewall dropped nothing, and no channel was inactive.
So the script is at fault: at 100 payments a second, every peer sends something to the frozen host. At 2 a second it is right at `45d5f60`, with 11 of 20 resumed
and nothing dropped, and wrong on 0.5.0, with none resumed and 62 packets dropped. That is one run of each.

**Cost.** On a host that tracks connections, a takeover waits for one listing of the table and a request for each old entry.
Not measured.
