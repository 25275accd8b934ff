# setup 8: `picket seed check` takes any machine with the package for a host

Rank 3. Fixed.

**Found** by a tester, a model, on 0.7.0. An ordinary user may not look into `/var/lib/picket`, and the check takes that for a store.

**Fix.** A `data_dir` whose link count or size shows that it has no folder holds no store. Any other that cannot be read gets the advice to use `sudo`.

**Test.** `an_ordinary_user_checks_a_copy_beside_the_packages_empty_folder`.
