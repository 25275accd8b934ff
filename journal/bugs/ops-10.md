# ops 10: two settings cannot be changed as the manual says

Rank 3. Fixed for the floating address. For the ports the manual was corrected, and the product is as it was.

**Found** by an independent tester, a model.

**Showed.** After a new floating address every TLS client of the API failed there, with all checks green. After a new `ports.store_peer` the
rolling restart never got past its first host.

**Cause.** Only the host's own address was looked for in the certificate. Each host dials the others on its own ports.

**Fix.** `picket node` refuses a certificate that lacks the floating address, and names `picket certify`. The manual now asks for a full
stop to change a port between hosts. A rolling change would need a port for each host in the file, which 0.5.0 would refuse as an unknown
key; that was not built, and the script's `--port` case stays wrong. `a_host_whose_port_has_changed_still_reaches_the_others` is expected to fail.

**Why no restart can do it.** A host that has not been changed dials only the old port. So until the last has changed, each changed host must listen on both, and dial both, for each of five services, behind firewalls that allow both.
That is a second set of ports, and no fix of this one. `picket upgrade check` now stops such a change at the first host, before its restart. It had passed `ports.store_peer`, the one port that it did not use itself.

**Test.** `a_host_whose_certificate_lacks_the_floating_address_does_not_start`, which failed first. It replaces a test that expected
`Config::tls` to refuse: that would also have stopped the store and every command.

**Also left.** A standby passes calls on at its own `ports.api`. So in a rolling change of that port, a tester saw commands on a changed host fail with "transport error". The manual says so, and no fix was tried.

**Cost.** A host that already runs with such a certificate needs `picket certify` before it is upgraded.
