# tenant 7: `--chain-ca` copies a private key to every host

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** Given a proxy's own file, `picket init` wrote its key into each `chain-1.ca.pem`.

**Cause.** The file's text was copied.

**Fix.** Only the certificates that were parsed are written, for a tower too.

**Test.** `a_key_in_the_file_of_the_chains_authority_is_not_copied`.

**Cost.** None.
