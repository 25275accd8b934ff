# setup 1: on a new machine, recovery dialled nobody

Rank 2. Fixed, with [keeper 5](keeper-5.md).

**Found** by a tester, a model, on 0.7.0. On a machine with another address, `picket recover close-all` waited for ever for peers that were up.

**Cause.** It listened on the lost host's address, which `IP_FREEBIND` allows, and then failed to bind each dial to it.

**Fix.** It takes the host's address only if this machine has it, and otherwise every address. A `--listen` that is not this machine's is refused.

**Test.** `it_listens_and_dials_at_an_address_that_this_machine_has`.

**Left.** Why a dial fails still shows only with `PICKET_LOG=debug`. With `ip_nonlocal_bind`, every address passes for this machine's, so give `--listen` there.
