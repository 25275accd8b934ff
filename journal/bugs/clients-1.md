# clients 1: `pay` gives up when an invoice's hinted hop has changed its fee

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** The hop raised its base fee by 1 sat, and `pay` found no route. A fresh invoice was then refused too. LND paid a twin
of the first.

**Cause.** `learn_update` drops an update for a channel that is not in the graph, hints were never amended, and the pair was then
shunned for any amount.

**Fix.** An update in a failure is verified against the node that failed, and overrules hints for that channel for a minute. The
same update again is no news, and shuns the pair as before.

**Test.** `a_hinted_channel_that_has_raised_its_fee_is_used_at_the_new_fee` fails without the fix.

**Cost.** If the hop lowers its fee again within that minute, the higher one is paid, within the limit.
