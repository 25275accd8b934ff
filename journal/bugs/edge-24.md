# edge 24: an `open` or `wallet send` that is cut off has no outcome

Fixed.

**Found** by a model that read the code.

**Showed.** The command gave a transport error, or said to look before repeating. A look could show nothing, and the call could
then still arrive and spend.

**Cause.** Only a standby's copies had a stamp, and it was made when the standby got the call, however late.

**Fix.** The command fetches a stamp first, and no host starts its call after a takeover or 15 s of the log's time. An opening
that has started ends within 30 s. So the command says "cannot tell", and that `picket transactions` has the answer once one
instance has been active for a minute. It sends again only a call that a host has refused as too late.

**Test.** `a_withdrawal_that_cannot_tell_says_how_to_find_out` and
`a_withdrawal_that_arrives_after_its_callers_stamp_has_expired_spends_nothing`.

**Cost.** One more round trip.

**LND's clients** send no stamp. Through a relay that delayed it by 8 s, a `SendCoins` from Python's gRPC reached the wallet 6 s after its client had
given up and looked. A host now starts such a call only within 5 s of sending an HTTP/2 `PING` that the caller has answered. The answer comes behind
any cancellation, so the call was still wanted then. A standby's copy has its own stamp of 2 s. `crates/mesh/src/caller.rs` puts the `PING` between
the frames of the HTTP library, which has no call for it. TCP's own probes would not do, since a tunnel answers those.
`a_withdrawal_that_arrives_after_an_lnd_client_has_given_up_spends_nothing` tests it, and the same relay now shows no late call. It costs `SendCoins`, `BatchOpenChannel` and `ConnectPeer` one
round trip, and a client that takes 5 s to answer a `PING` gets `UNAVAILABLE`.

**Left.** A proxy that speaks HTTP/2 answers for its client, and is the caller. Since [api 16](api-16.md), a cancellation that it passes on counts until the
effect is logged. A call that was delayed before it reached the proxy can still start late. A host of 0.5.0 has neither check.

No host can tell such a call from a prompt one: gRPC's timeout is a span, so the two have the same bytes. Refusing a withdrawal that equals a recent one would refuse honest
ones. `a_withdrawal_that_was_held_up_before_a_proxy_is_not_made` is expected to fail. A client can name its deadline in its macaroon, as `lncli` does, and that
now binds until the effect is logged: `a_withdrawal_does_not_start_after_the_timeout_of_its_macaroon`, seen to fail.
