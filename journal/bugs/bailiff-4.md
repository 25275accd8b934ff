# bailiff 4: a stranger's late funding raises an alert for good

Rank 3. Fixed, and never released. It came with the fix of [relic 3](relic-3.md).

**Found** by a tester, a model, on the real programs.

**Showed.** A stranger's channel with no push confirmed after 2,016 blocks. Each later active named it as one that the store lacks.

**Cause.** The list keeps channels that were dropped for want of their funding, and each funded one counted.

**Fix.** One that began with nothing of ours, and confirmed after it was given up, does not count. Its close is still followed.

**Test.** `a_stray_that_was_funded_after_it_was_given_up_is_named_only_if_it_has_a_push`.

**Cost.** One more call for each such channel.
