# REST

## The problem

Dashboards, shops and shell scripts reach LND by REST, and Picket had only gRPC. A second interface is also a second place to forget a permission,
a fence or a limit, and a standby must never repeat a call that spends.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the calls come from | One handler, which transcodes by the descriptors that the build already makes, and calls the dispatcher as a gRPC client would | A handler for each method, or serde derives on the generated types: each new method would need code, and LND's JSON (64-bit strings, base64, enum names) is protobuf's and not serde's |
| Who transcodes | The host that takes the request. A standby passes gRPC on | The active: it would pay for all the JSON, and one that runs 0.6.0 could not answer |
| The port | The API's own, by ALPN, or by the first bytes if the client names no protocol | LND's 8080: an upgrade would open a port that nobody has firewalled, and a new key in `picket.toml` stops 0.6.0 from loading it |
| Paths | A table of all of LND's. A test fails for a method of LND's without one | Annotations in the definitions: they need Google's `annotations.proto`, and a method that Picket lacks would get 404 and not its reason |
| Large messages | Over 16 KiB, one at a time and off the API's two threads | Inline: a large graph would stall every other call on that thread |

## A caller that has left

A call that spends first asks its caller for an HTTP/2 `PING` (`bugs/edge-24.md`), so that it cannot start after the caller has given up and looked. HTTP/1.1 has no
such question. Refusing to spend over it would shut out most REST clients, and skipping the check would bring that bug back.

But a request follows its TLS handshake, so the caller was still there when we accepted the connection. With one request for each connection, the connection's age bounds
the request's. The price is a handshake for each call, and that a spend waits only 5 s for a takeover, where gRPC's waits 10 s.

## Times

The shipped build of `e8ba434b`, three hosts in namespaces on 16 cores of a loaded machine, no channels, calling the active. Each cell is the range of three runs' medians, in ms.
The clients differ, and their time is included: Python's gRPC, `curl` on one connection, Python's `http.client` with a handshake for each call, and a new `lncli` process.

| Call | gRPC, token | gRPC, macaroon | REST, HTTP/2 | REST, HTTP/1.1 | `lncli` |
|---|---|---|---|---|---|
| `GetInfo` | 0.5–0.8 | 0.5–0.9 | 0.2–0.4 | 6.7–8.0 | 43–45 |
| `AddInvoice` | 4.7–5.4 | 5.0–5.5 | 4.1–5.6 | 12–13 | 46–52 |
| `ListInvoices`, 4,000 of them, 4 MB of JSON | 297–353 | 334–366 | 366–409 | 359–405 | 542–578 |

A macaroon's check is lost in the noise. A new connection costs about 7 ms. Most of the long list's time is spent before any JSON is made. Nothing was timed with 4,000 or 50,000 channels.

## Not built

WebSockets, and so the two streams that go both ways. CORS.
