# listed-7: a handover delays the move of the routed address

Rank 2. Fixed by reading. The run was not repeated.

**Found** by the independent check of 0.7.0, whose author is a model (seed 70022).

**Showed.** The active's host had the address, lost its peers, and handed over 1.7 s later. The successor asked for the address 5.9 s after that.

**Likely cause.** A host lacked its uplink only after four failed tests in a row. An instance exits at a handover, and the next begins with no tests, and makes none until it has loaded its peers.

**Fix.** Every instance remembers that a host's last test failed. That stands for its missing tests until one passes, for up to 15 s.

**Test.** `a_failed_test_stands_while_its_host_restarts_and_until_one_passes`.

**Cost.** On a quiet node, one failed test just before a restart can move the address.
