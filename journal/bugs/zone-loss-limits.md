# A lost host ends over 40% of the connections, and a workload stopped saying so

The workloads are restored. The miss is open.

**Found** by a model that read the history of the tests.

**Showed.** `864f605a` took `connections_ended_share = 0.4` out of `zones-own-loss`, which then passed with 67%. It also cut the outage from 20 s to 10 s, there and in `zones-proxy-loss`.

**Cause of the miss.** A peer that knows every host's address keeps the connection that answers first. That is mostly the active's, which needs no hop between zones.
Behind a proxy the first loss leaves half of the peers at each other host, so the second ends 49%.

**Fix.** The limit and both outages are back. The standby's loss stays, still 15 s after the first outage ends, so each run is 10 s longer.

**Why it stays.** After the first loss every connection is at one of two hosts, so one of them has at least half, and the workload may strike that one. Only ending sound connections could spread them again, and a caller chooses its own entry.

**Test.** The two workloads, which `make bench` runs and CI does not. Both are expected to fail on that limit. The shares are from [the release's runs](../release-timings.md), with outages of 10 s.
