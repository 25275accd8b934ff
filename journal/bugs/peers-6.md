# peers 6: a closing channel is not announced as disabled

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** as no disabled update in 30 s after `picket close`, by force or by agreement.

**Cause.** A closed channel had no update and no listing, and an idle channel closes before the next tick.

**Fix.** The turn that closes a channel logs a last, disabled update, and it stays listed for ten minutes. A channel whose funding is
already spent or gone gets none.

**Test.** `a_force_closed_channel_is_announced_as_disabled`, seen to fail. The script is right in both forms.

**Cost.** One more record for each close of a public channel.
