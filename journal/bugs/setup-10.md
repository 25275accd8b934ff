# `picket upgrade check` passed files that the services could not use

Rank 3. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** Root moved an edited `picket.toml` into place, or gave bitcoind's credentials mode 0644. The check passed, and the host did not come back.

**Cause.** The check runs as root, and never opened the credentials.

**Fix.** It reads the credentials, and opens each file as the owner of the store's folder.

**Test.** `a_file_that_only_root_can_read_is_named`, which needs root. Only the tester's script tries the credentials.
