# Pending dust is lost when a channel is closed by force

Rank 1. Open; no fix is possible while the node forwards dust.

**Found** by [the independent check](../independent-check.md), whose author is a model, and again by a model's check of 0.6.0.

**Showed.** Of 162,837 payments in the latter, 54 of dust were lost on forced closes, 5,778 sat in all.

**Cause.** An HTLC under the dust limit has no output, so a commitment gives its amount to miners. If the incoming channel closes while the
outgoing HTLC is pending, the next peer can still be paid, and there is nothing to collect. If the outgoing one closes, the amount is gone, and
the payer is refunded.

**Picket's own part** is [the bound](../../docs/internals/channels.md#what-a-channel-can-lose-to-miners), `channels.max_dust_sat`, which is 10,000 to 50,000 sat
by default. A forward that still waits when its incoming channel closes is [failed](../forwarding.md#a-forward-whose-incoming-channel-closes-while-it-waits).
Only forwarding no dust would end the loss.

**Test.** `no_dust_is_at_risk` is expected to fail. [Admission](../admission.md#dust) describes how the bound is kept.
