# An ordinary user's `picket stop` wrote the receipt to a host's disk

Rank 3. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** Root was refused on a host, and a user who could not look into the data folder was not.

**Cause.** A folder that could not be looked at counted as absent.

**Fix.** Such a user is on a host if one of the hosts' addresses is on the machine.

**Test.** `a_user_who_cannot_look_at_the_data_tells_a_host_by_its_address`.
