# quota 4: frozen by cgroup v1, a superseded instance keeps the floating address

Rank 1. Partly fixed.

**Found** by an independent tester, a model.

**Showed.** For the 60 s watched, the old host kept the address and answered ARP for it, so no payment settled for
15 s. Its kernel resent committed bytes to the peers.

**Cause.** A process in that freezer does not act on `SIGKILL`, and its parent is frozen with it. The address had no
lifetime.

**Fix.** The address has a lifetime of 1 s, the least that Linux allows, and its holder renews it every 200 ms. Once it
has lapsed the host answers no ARP request for it and can send nothing from it.

The packet filter of [load 3](load-3.md) stops the resending at the lease's deadline, with or without a floating address.

**What stays.** The address outlasts a lease of 200 ms by up to about a second, and the kernel answers ARP for it meanwhile: the filter
sees no ARP. The successor's repeated announcements put that right. Without `CAP_NET_ADMIN` and `nft` there is no filter.

**Test.** `the_address_of_a_frozen_holder_lapses_by_itself`, in `crates/transport`, which failed without the lifetime. The script is right, also with `--loss`.
`known_bug_quota_4_the_address_of_a_frozen_holder_goes_with_its_lease` is expected to fail.

**Cost.** Five netlink requests a second, which `ip monitor` shows. An active whose address thread stands still for
800 ms lacks the address until it runs again.
