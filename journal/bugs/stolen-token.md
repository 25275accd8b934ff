# Under a spending policy, a stolen admin token still costs fees and income

Not a fault of the code. These are limits of [the design](../spending-policy.md).

**Found** by the model that wrote the policy.

| The thief can | Why it stays |
|---|---|
| Close every channel, by force or at the estimate | A forced close must never be held back, and refusing the cheaper close would not help |
| Put the wallet, less its reserve, into channels with his own node | The coins stay ours. They come back after `channels.max_own_delay_blocks` at most. On each channel he can do what any peer can: fill its slots, for which we pay as funder, or burn its dust |
| Leave a withdrawal or a funding to be raised after fees have risen | It was counted at the estimate of its time |
| Forward for nothing, fail forwards, cancel invoices and held payments, and make invoices in the node's name | It is income that never arrives. A tool that has paid out for a held or intercepted payment loses that |
| Settle a hold invoice, or pay an invoice round a loop, and so learn a preimage | A later payment of that invoice through his node is his |
| Vouch for a channel in doubt, and close it | A forced close may need that. It loses the channel only if the store really is old |
| Remove a tower | A stolen one must be cut off at once. That matters only if all hosts are then off, which no token can cause |
| Sign messages as the node | No coin depends on one, but a service may take it as a login |
| Tighten the policy, use up its limit, hang up on peers and hand over again and again | Rotating the token ends it. Without the key, undoing a tightening takes up to 2,016 blocks |

A store that is put back forgets what was counted since, and any tightening.

**Test.** None: each is a call that is meant to work.
