# Money on the status page

## The problem

The page showed that payments failed, but not why, and neither earnings nor liquidity. Its port has no TLS and takes no credential, so it must not show those.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the credential goes | The API's port serves the page too. It has TLS and the checks, and passes calls to the active through a takeover | A form on the plain page that calls the API: whoever can alter that page reads the credential. TLS on the health port: it breaks every balancer's check and scrape |
| The hosts' status there | Needs `info:read` | Open, as on the health port: a firewall may admit more callers to the API |
| The figures | One call, `GetOverview`, over the code of `FeeReport`, `ChannelBalance` and `ListFailures` | Those calls from the browser: the fee report takes 224 bytes a channel and the list of channels 1,170, which would be 70 MB at 50,000 |
| Its cost | Kept for 10 s, or 0.5 ms for each channel, for all readers. A hidden tab does not ask for it | The view that other calls share, which is kept for 1 s and dropped at each change |
| The period of failures | An hour, with the time of each reason's latest | A day: at 180 failures a second, the 500,000 that are kept last 46 minutes. The page says when its period is shorter |
| Keeping the credential | `sessionStorage`, sent in a header | A cookie: the browser would send it with other sites' requests |

The price is that a browser must trust the cluster's authority, which has no name constraints.

## What was run

Chromium, with only `ca.crt` imported, stayed on a standby's page of a lab cluster through a crash and a handover, with no second sign-in.
At 4,000 channels it stayed through a crash and a freeze, and the node failed no payment, but the machine was too busy for a valid run.
The overview took under 3 KB in both. With a scripted node of 50,000 channels and 500,000 failures, a test holds it under 4 KB.
No real node of that size was tried, and nothing was timed with an optimised build.

The first charts scaled their text with their width, which a phone makes illegible. They now have one unit for each pixel.
