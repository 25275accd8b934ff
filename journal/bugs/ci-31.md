# ci 31: a test of held payments called a host that it had just killed

Rank 3. Fixed. The fault was the test's.

**Found** by a model that ran the cluster tests again and again, in `a_held_payment_is_claimed_on_chain_or_given_back_in_time_and_the_books_add_up`.

**Showed.** "Connection refused" at its last call, in 14 of 30 runs on a busy machine.

**Cause.** That call goes through a standby. After two takeovers both standbys are hosts whose instances were killed, and the call raced the restart.

**Fix.** The tests of payments wait until a standby is ready before they call it. The assertions are the same.
