# stale 4: a loading host calls a valid macaroon revoked

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** Calls got `UNAUTHENTICATED` from a host that could not load the log, and streams ended with it when a host loaded the log again.

**Cause.** It judged by its files, which have no root keys.

**Fix.** A host that is loading, or a standby that has lost the store, answers an unknown credential with `UNAVAILABLE`. The last logged choices go on
judging credentials, and nothing else, across a reset. Going by the role alone would not do for that, since the role is published after the reset.

**Test.** `a_host_that_may_lack_a_macaroons_key_does_not_call_it_revoked`, and
`while_the_log_is_loaded_again_its_last_tokens_count_and_not_those_of_the_files`.

**Cost.** A wrong token gets `UNAVAILABLE` there too.
