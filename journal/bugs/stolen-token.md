# Under a spending policy, a stolen admin token still costs fees and income

Rank 1. Fixed where a key can help. The rest are limits of [the design](../spending-policy.md).

**Found** by the model that wrote the policy.

**Fixed.** Up to 0.9.0 a token could loosen any policy after its delay, vouch for a channel in doubt, and remove a tower. Where the policy has a key, each now needs that key, and no delay stands in for it.
An operator who has lost the key approves with `--seed`. That takes the token that derives from the seed, which `picket token` uses, and so a host. It needs no wait: whoever has the seed can take everything anyway.

**Cost.** An urgent vouch takes two more commands. A 0.9.0 active still follows the old rule.

**Tests.** `no_delay_stands_in_for_a_key_but_the_seed_does`, and `no_method_takes_more_than_the_policy_allows_and_a_forced_close_is_never_held_back`.

| The thief still can | Why it stays |
|---|---|
| Close every channel, by force or at the estimate | A forced close must never be held back, and refusing the cheaper close would not help |
| Put the wallet, less its reserve, into channels with his own node | The coins stay ours. They come back after `channels.max_own_delay_blocks` at most. On each channel he can do what any peer can: fill its slots, for which we pay as funder, or burn its dust |
| Leave a withdrawal or a funding to be raised after fees have risen | It was counted at the estimate of its time |
| Forward for nothing, fail forwards, cancel invoices and held payments, and make invoices in the node's name | It is income that never arrives. A tool that has paid out for a held or intercepted payment loses that |
| Settle a hold invoice, or pay an invoice round a loop, and so learn a preimage | A later payment of that invoice through his node is his |
| With no key, vouch for a channel in doubt, and close it | A forced close may need that. It loses the channel only if the store really is old |
| With no key, remove a tower | A stolen one must be cut off at once. That matters only if all hosts are then off, which no token can cause |
| Sign messages as the node | No coin depends on one, but a service may take it as a login |
| Tighten the policy, use up its limit, hang up on peers and hand over again and again | Rotating the token ends it. The key or the seed undoes a tightening |

A store that is put back forgets what was counted since, and any tightening.
