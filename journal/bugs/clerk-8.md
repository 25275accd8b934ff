# clerk-8: streams rename a spliced channel without a word

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** `SubscribeChannelEvents` says nothing at a splice, and later closes a channel point that it never opened. A forward that is pending at the lock is offered under the old id and ends under the new, so a tool that pairs events never sees it end.

**Cause.** Channel events go out only when the stage changes. HTLC events look their ids up as they go out.

**Suggested,** and not tried. Close the old point and open the new one. Keep an HTLC's ids as they were at its offer.
