# pilgrim 1: a restart was called safe while no standby reached any peer

Rank 2. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** `picket status` said "It is safe", and `picket upgrade check` passed on the active. After its stop no payment passed in 40 s.

**Cause.** Both went by whether each host is ready, and not by what it reaches.

**Fix.** While only the active reaches the peers and the chain, the status says not to restart its machine, and the check fails there. A standby may still be restarted, since that can be its cure.

**Test.** `it_is_safe_only_on_the_word_of_every_machine_and_the_fullest_disk_is_named`. The check shares that verdict.
