# api 15 = ops 11: four small wrong answers

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A paid invoice was reported as expired; a repeated `AddInvoice` as existing; a channel whose close had begun as
`inactive`; and `id` printed nothing without an address.

**Cause.** Expiry was tested before the hash's past; a standby passed on its repeat's refusal; the stage had no flag; `id` printed
a row for each address.

**Fix.** The past comes first; that refusal becomes `UNAVAILABLE`; the state is `closing`; there is always a row.

**Test.** `a_channel_whose_close_has_begun_is_listed_as_closing` failed with the fix taken out. The other three have only the
scripts, which are right.

**Cost.** `ListChannels` has a new flag, `ChanStatusShuttingDown`.
