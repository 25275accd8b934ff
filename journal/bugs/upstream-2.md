# upstream 2: dead DNS names delay sound peers after a takeover

Rank 2. Fixed.

**Found** by a tester, a model, from a report about Core Lightning.

**Showed.** Beside 64 absent peers whose name servers were silent, five to seven of eight sound peers waited 10 to 30 s.

**Cause.** Sixteen threads served one queue, and each dead name held one for 10 s.

**Fix.** Each lookup has a thread, and each peer one lookup at a time. A lookup counts against the peers' open files.

Logging a name's last address was rejected: it needs a new record, and a peer that has moved would still queue. So was putting absent peers last, since a peer that
has just gone is not yet absent. An asynchronous resolver would ignore `nsswitch.conf`.

**Test.** `silent_name_servers_delay_no_other_peer_and_get_one_lookup_each`.

**Cost.** A thread is started for each dial of a name. Past 2,048 lookups at once, each for a peer with a funded channel, a dial is tried again later.
