# listed 41: two starved runs counted over 11,000 payments as lost

No loss was found.

**Found** by the models that measured 0.7.0. Their records are gone.

**Cause.** `accepted_lost` also counts each payment that is still pending when the drain ends. That stays, since a stuck payment looks the same.

**Evidence.** With lab and hosts on one core, 500 payments a second and two takeovers, 18,700 of 19,886 were pending at once. All ended within 75 s of the load, none was lost or failed
by the node, and the balances agreed. A tester, a model, also lost none of 33,240 pending ones.
