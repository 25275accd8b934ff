# mixed-7: `SendToRouteV2` over HTTP/1 ends at a takeover

Rank 3. Fixed. A tester, a model, found it. [mixed-2](mixed-2.md) has the cause, the fix and the test.
