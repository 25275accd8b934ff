# Offering new features

A peer hears the node's features once, in `init`. 0.6.0 resumes a session only if it would have sent the same `init`. So a release with
one more bit would have reset every connection at each takeover between the two releases, and a peer could have relied on a
feature that a standby of 0.6.0 lacks.

| Option | Verdict |
|---|---|
| Offer the bits as soon as the program has them | Both faults above |
| From format level 2, and resume only an equal `init` | The first takeover after the raise resets all that have not reconnected, and until one comes no peer hears of the bits |
| From level 2, and hang up on all at the raise | An outage for every channel, caused by a command that should be harmless |
| From level 2; resume a session that was offered a subset; replace those one at a time | Chosen |

Each session's `init` was already in the log, so nothing new is stored, and a successor knows which are left. A worker replaces one
a second, so 4,000 peers on 8 workers take about eight minutes if each is back within its second.

The first idea was to reuse the rule by which an LDK source is reconnected: no HTLC, and an address to dial. A busy hub always has
an HTLC, and the wallets that need blinded paths have no address, so neither would ever have been replaced. A session at rest is
enough, since a takeover may end it at any moment too. The price is that a peer which never dials again stays away.
