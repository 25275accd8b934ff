# quota 4: frozen by cgroup v1, a superseded instance keeps the floating address

Rank 1. Partly fixed.

**Found** by an independent tester, a model.

**Showed.** For the 60 s watched, the old host kept the address and answered ARP for it, so no payment settled for
15 s. Its kernel resent committed bytes to the peers.

**Cause.** A process in that freezer does not act on `SIGKILL`, and its parent is frozen with it. The address had no
lifetime.

**Fix.** The address has a lifetime of 1 s, the least that Linux allows, and its holder renews it every 200 ms. Once it
has lapsed the host answers no ARP request for it and can send nothing from it.

**What stays.** The address outlasts a lease of 200 ms by up to about a second. Without a floating address, the frozen
host goes on resending what its sockets held. Both are committed bytes, so no funds are at risk, but the brief's second
promise is broken. The fix left to try is an nftables set element whose timeout is the lease's deadline, through which
the node's packets must pass. It needs a renewal with each commit, and a late one stalls a healthy active.

**Test.** `the_address_of_a_frozen_holder_lapses_by_itself`, in `crates/transport`, which failed without the lifetime.
`known_bug_quota_4_the_address_of_a_frozen_holder_goes_with_its_lease` is expected to fail.

**Cost.** Five netlink requests a second, which `ip monitor` shows. An active whose address thread stands still for
800 ms lacks the address until it runs again.
