# teller 4: an unused zero-conf channel that confirms after 2,016 blocks raises an alert for good

Rank 3. Fixed. It is what the fix of [bailiff 4](bailiff-4.md) left.

**Found** by a tester, a model, with LND, in 2 of 2 runs. The alert said that the store lacks a funded channel, and lasted until the peer closed it.

**Cause.** The node dropped the channel without a trace, and `channels.json` kept it. From the list and the chain, it looks just like one that a lost state was paid over, for which the alert is right.

**Fix.** A zero-conf channel that is given up now leaves a final close in the history, as one that was used already did. Each host drops such channels from its list, also a host that was down.
Only trusted peers can open one, so strangers still leave no trace. A zero-conf channel in doubt is not given up, so no lost payment is forgotten that way.

**Test.** `an_unused_channel_whose_funding_is_given_up_leaves_a_final_close_only_if_it_was_trusted`. The test that was expected to fail asked the list alone to tell the two apart, which it cannot.
It now requires the alert, as `a_zero_conf_stray_is_named_however_late_it_was_funded`.

**Cost.** `ClosedChannels` lists such a channel as `FUNDING_CANCELED`. A host prunes its list hourly, so a takeover in that hour can still raise the alert until then.
A channel that an earlier release gave up stays in the list.
