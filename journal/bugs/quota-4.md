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

Only the instance answers ARP for the address, through its gate. The table `arp picket` drops the kernel's replies for any address
that a holder has named in the last 5 s, by an ARP packet on the loopback. A plain rule would outlive the cluster, and the filter's
tags are of no use here, because a set belongs to one table.

**What stays.** The address outlasts a lease of 200 ms by up to about a second. A neighbour that missed the takeover can be sent a reset or a
SYN-ACK meanwhile, and the kernel can name the address in an ARP request of its own. The successor's next announcement, within a second,
puts that right. Without `CAP_NET_ADMIN` and `nft` there is no filter.

**Test.** `the_address_of_a_frozen_holder_lapses_by_itself`, in `crates/transport`, which failed without the lifetime. So did
`a_host_answers_no_arp_request_past_its_holders_deadline` without the ARP rules. The script is right, also with `--loss`.
`known_bug_quota_4_the_address_of_a_frozen_holder_goes_with_its_lease` is expected to fail.

**Cost.** Five netlink requests a second, which `ip monitor` shows. An active whose address thread stands still for
800 ms lacks the address until it runs again.
