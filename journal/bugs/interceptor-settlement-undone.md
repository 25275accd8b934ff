# A limit undoes an interceptor's settlement

Rank 1 for a tool that pays out on the question, as a swap service does. Fixed before any release had it, but for what stays.

**Found** by an independent tester, a model, with LND at both ends and a Python client of `HtlcInterceptor`.

**Showed.** At two forwards a minute, the tool was asked about six and settled all, and four were failed back. A stop of the peer did the same.
With at most two pending, six were held and paid. In the router, ten of 25 settlements of dust were failed for want of room. So was one whose payer
closed the channel first, and one that met a stale chain for 90 s. Two kinds of the tool's failure were listed as `downstream` and `bad-onion`.

**Cause.** The tool was asked before the forward was admitted, and the limits were checked again at every try.

**Fix.** A forward is admitted once, and then the tool is asked. Only the expiry ends a settlement.

**Tests.** The last six in the router's `interceptor.rs`, each seen to fail.

**Cost.** Forwards that wait for a slow or absent tool hold their incoming room, so those behind them can fail for want of it.

**What stays.** Questions are not logged. A successor admits afresh, and where a tool is required it spares inherited forwards the limits on their peer.
A takeover together with a close, or with less room on the channel, still fails a forward that the tool was asked about. Asking again could have the tool pay for an HTLC that the node cannot collect.
`a_close_and_a_takeover_together_spare_what_the_tool_was_asked_about` is expected to fail.
