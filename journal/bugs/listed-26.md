# listed 26: `picket status` shows a host that cannot unseal its seed only as silent

Rank 3. Fixed.

**Found** by a model that read the manual.

**Cause.** Such a host has no instance, and only an instance answers the other hosts.

**Fix.** A host that gets no answer asks the other's health port, and gives its own words for `sealed` as the reason. The role stays `unreachable`.
Serving the mesh port instead was not tried: its callers treat an answer and a refused connection differently.

**Test.** `the_status_says_which_host_cannot_unseal_its_seed`, seen to fail.

**Cost.** Where a firewall drops calls between the health ports, a status takes 0.3 s longer while an instance is down, and shows the host as silent.
