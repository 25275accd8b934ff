# teller 4: an unused zero-conf channel that confirms after 2,016 blocks raises an alert for good

Rank 3. Open. It is what the fix of [bailiff 4](bailiff-4.md) left.

**Found** by a tester, a model, with LND, in 2 of 2 runs. The alert says that the store lacks a funded channel, and lasts until the peer closes it.

**Cause.** The node dropped the channel, and `channels.json` keeps it.

**Why it stays.** A zero-conf channel can be paid over before it confirms. From the list and the chain, this one looks just like one that a lost state was paid over, for which the alert is right.
A fix needs a lasting record of each channel that was dropped, or its removal from every host's list, also of a host that was down. Neither was tried.

**Test.** `known_bug_an_unused_zero_conf_channel_that_is_funded_after_it_was_given_up_is_named` is expected to fail.
