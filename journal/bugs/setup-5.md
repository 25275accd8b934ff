# A replaced host lost the command that unseals

Rank 3. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** `picket members replace` shut out a working host for one that could not open the seed.

**Cause.** The newcomer's settings dropped all of `[files]`, to reset its paths.

**Fix.** They keep `files.unseal_command`.

**Test.** `a_new_host_gets_the_sealed_seed_and_the_imported_keys`.
