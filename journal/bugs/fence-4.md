# fence 4: a second `picket node` removes the floating address for good

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Run by hand for 2 s on the active's host, it failed as it should. Then no host had the address, no payment
settled, and every check was green. A switch port that dropped only that address went unnoticed too.

**Cause.** A parent took the address from any device named `picket*` when its child died. The holder trusted its own flag,
and tested its reach from the host's own address.

**Fix.** The parent locks the instance's folder. A device is named after its process, and a parent strips only its own
child's, which also protects an active of 0.5.0. The renewal of [quota 4](quota-4.md) puts the address back, and now makes a
deleted device anew. The active tests its reach to peers from the floating address.

**What stays.** A node none of whose peers has an IP address has nobody to test the address on.

**Test.** `a_second_node_on_one_data_folder_starts_no_instance`, `the_death_of_one_instance_leaves_another_its_address`,
`an_address_or_a_device_that_is_removed_comes_back` and `an_active_whose_switch_port_drops_the_floating_address_hands_over`.

**Cost.** The device is no longer `picket0`. A fault that follows the address to every host moves the lease, under the
back-off of [fence 12](fence-12.md). A parent does not find the device of an instance of 0.5.0, so restart the service to go
back to that release.
