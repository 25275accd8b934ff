# listed 24: an expiring macaroon bakes one that lasts

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A macaroon that was limited to 15 s baked one that withdrew coins 25 s later.

**Cause.** A last timeout of under 90 s was taken for the one that `lncli` adds to each call, and was not passed on. The two cannot be told apart.

**Fix.** Nothing is baked under such a timeout, and the error says what to do. Passing it on silently would give `lncli`'s users a macaroon that dies
in a minute. It also ends an interceptor's or an acceptor's stream, by which its holder could go on acting.

**Test.** `a_timeout_is_passed_on_or_nothing_is_baked`, and `an_expiry_ends_a_stream_and_what_was_baked_and_a_calls_timeout_a_seat_and_a_subscription`.

**Cost.** `lncli bakemacaroon` needs `--macaroontimeout`.

**Subscriptions** were at first left to outlast it, on the wrong guess that `lncli` needs that. Its source has no command for any of Picket's. So the timeout now
binds every call but those on which `lncli` waits: one payment, opening or close, and the node's state.
