# setup 11: a sealed host raised `PicketStoreDegraded`

Rank 3. Fixed for a sealed host.

**Found** by a tester, a model, on 0.7.0. The rule summed a metric that only an instance serves.

**Fix.** A sealed host, which has an alert of its own, is not counted as missing. CI has no Prometheus, so there is no test.

**Left.** A stopped `picket-node` still raises it, and a sealed host whose member is down too does not. Both need each instance to count all members.
