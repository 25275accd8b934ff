# calls 4: a tool with 4,096 streams cannot be revoked

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** `picket token rotate`, `macaroon revoke` and `handover` were refused on every host.

**Cause.** The seed's key, the admin token and strong macaroons shared one count of calls, which streams could fill.

**Fix.** The seed's key has its own budget, and streams are counted apart from other calls.

**Test.** `a_tool_that_holds_every_stream_can_be_revoked_and_then_holds_none`.

**Cost.** Each kind of token may have twice as many calls open.
