# `picket tower add` takes plain HTTP to a remote bitcoind on mainnet

Open, with no test. It is what [noted-20](noted-20.md), of rank 1, leaves.

**Cause.** Mainnet's risks are checked for hosts, and not for a tower's sources. Anyone on that path can read the password, and hide a cheat from the tower.

Give a tower a bitcoind on its own machine, or an `https://` URL.
