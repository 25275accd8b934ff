# ops-19: `recover close-all` takes a firewalled cluster for a dead one

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** It force-closed a healthy cluster's channel.

**Cause.** It tried one port, and took silence for a stopped node.

**Fix.** It tries the mesh, API, health and peers' ports of each host and of the floating address. A host that gives no
answer needs `--silent-hosts-are-off`.

**Test.** `only_a_refusal_or_the_operators_word_shows_that_a_host_is_stopped` was seen to fail with the fix taken out.
The tester's script is now right.

**Cost.** Recovery with a destroyed host needs that flag; the error says so. A firewall that rejects every port looks
like a stopped node.
