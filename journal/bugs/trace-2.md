# trace 2: behind a proxy, a short cut at a standby failed accepted forwards

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A standby was cut off for 2.5 s, and the proxy ended its connections after 2 s. Forwards to those peers failed 15 s later.

**Cause.** The proxy's close arrived once the cut had healed, and was taken for the peer's.

**Fix.** Behind a proxy, every caller whose connection ends gets the whole wait.

**Rejected,** by reading. Doing so only after an entry was seen to be dark. The node may not see a cut that the proxy does, nor a restart of the proxy.

**Test.** `a_peer_whose_connection_a_proxy_may_have_ended_gets_the_whole_wait`.

**Cost.** In that layout, forwards to a caller that really left wait until 90 s after it did, and not 15.
