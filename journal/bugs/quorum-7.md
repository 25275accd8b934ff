# The last host read its disk slowly while the node waited

Rank 2. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** With two hosts lost, a reboot of the third cost 13 s, where a cold start on the same disks took 4 s.

**Cause.** A member reads at a fifth of its speed while another has the state. Arbiters counted for that, although no instance calls them.

**Fix.** Only hosts count.

**Test.** `a_host_hurries_to_load_unless_another_host_has_the_state`.

**Cost.** None.
