# gateway-15: the routed address once stayed at a host with a wrong MTU

Rank 2. Open, with no test.

**Showed** on 0.9.0, in one run of 14 of the control for [gateway-12](gateway-12.md). Nothing was forwarded for all of its 41 s, and the narrow host was shown with no defect.

**Cause.** Untraced. Whether [the trial of the address](../trial-of-the-address.md) ends it is not known.
