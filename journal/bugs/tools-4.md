# tools 4: `picket init` takes some passwords for part of the URL, which the status page shows

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** `--chain http://picket:2024#Kestrel@host` was accepted, and the password was in the log and in `/status.json`.

**Cause.** The URL's parser reads `user:digits` as a host and a port, and the rest as a fragment, path or query.

**Fix.** A chain URL with an `@` left in it is refused, without being quoted.

**Test.** Two cases of `an_error_names_the_key_and_the_cause_and_quotes_no_password`, which failed without the fix. The script is right.

**Cost.** None.
