# With a credential, `picket upgrade check` failed in both documented forms

Rank 3. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** Under `sudo` it could not unseal the seed. Under the manual's `systemd-run --uid=picket`, it asked for root.

**Cause.** The check needs both the seed and the packet filter.

**Fix.** The manual and the first error give the form that has both.

**Test.** `a_seed_that_only_a_credential_opens_gets_the_manuals_command`. Only the tester's script, which needs systemd, runs that command.
