# Macaroons

## The problem

`lncli` parses its macaroon file and adds a timeout to it before each call, so it could not read a token, which is 64 hex digits. There were
only three kinds of token, so a shop that makes invoices had to hold the admin's, and the record of actions could not tell two people apart.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The library | `libmacaroon` 0.3, a fork with releases in 2026, on RustCrypto. It adds 8 crates with itself | `macaroon` 0.3: last released in 2022, and it binds libsodium through `sodiumoxide` |
| The signing key | One, from the seed. A macaroon's signed identifier names the random salts of its root keys, and the log lists the valid ones | A secret for each root key, as in LND: the log would hold credentials, where it now holds only hashes |
| The first macaroon | `picket macaroon bake`, with the admin token | Making the token files macaroons: 0.6.0 and users' scripts read them as text, and an upgraded cluster would need the command anyway |
| A stolen admin token | A root key belongs to the token that it descends from, and goes with it | Independent macaroons: the thief would bake one and survive the rotation, which 0.6.0 promised could not happen. The price is that a rotation means baking again |
| An address lock behind a standby | The first host signs the address that it saw, under a key from the seed | Trusting a plain header from a host's address: a tool that runs on a host could then claim any address |
| The format level | Baking needs level 2 | 0.6.0 keeps unknown JSON keys, but would refuse every macaroon after a takeover, and would not drop root keys with a revoked token |

## The timeout that cannot be told apart

"No caller bakes more than it has" includes time, so the first design copied the baker's caveats. But `lncli` adds `time-before` 60 s to every call,
so all that it baked would have lived for a minute, and every stream would have ended after one. That caveat has the same form as an expiry from
`bakemacaroon --timeout`, which the client also adds, after the server has answered. In an expiring macaroon's last minute no rule can separate them.

So the last timeout is dropped if it ends within 90 s, and the rest are kept. The gap is closed from the other side: `--expires` is stored with the root key, where it binds all
descendants, and a macaroon cannot pass on `macaroon:generate`, so `lncli bakemacaroon --timeout` never yields a baker. What remains is a baker that
someone has limited with `constrainmacaroon --timeout`. In its last 90 s it can bake a macaroon that lasts as long as its root key. The manual says so.

A second look narrowed the rule, and could not close it. `lncli` puts at most one `ipaddr` after a call's timeout, so a timeout with anything else after it is now kept.
A timeout that is added twice binds too. For the rest, the limited holder and the unlimited holder's `lncli` send the same bytes:

| Idea | Why not |
|---|---|
| Pass the timeout on, or refuse to bake with it | Sound, but then plain `lncli bakemacaroon` makes a macaroon of 60 s, or fails. `lncli` cannot leave its timeout out |
| Trust only `lncli`'s user agent, or only a timeout with 55 to 60 s left | The holder chooses both the header and the moment |
| Remember timeouts that were seen while they were long | The holder makes no call until the last minute |
| Confirm the new macaroon once its baker calls again with another timeout | That shows that somebody has the unlimited macaroon, and not that this caller has |

## Ids that came back

A named macaroon got the lowest free id, so a repeated `deletemacaroonid` revoked the next one that had been baked. No revoked macaroon came back, as salts are random.
The log now keeps the last id, as `last_root_key_id`. Random ids would need nothing stored, but must be long to be safe, and people type them.
