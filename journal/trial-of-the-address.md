# An address counts as working only while it serves peers

A path "carried" if its relay answered, another host's knock arrived, or a minute had passed. The dials from the host's own address, `picket entry` and the alert
all went by that, so five ordinary faults stopped all forwarding for good, most of them in silence ([gateway-1](bugs/gateway-1.md), 2, 4, 6 and 8).

Two questions had one answer: whether packets may leave, and whether peers need another way. They are now `Links::state` and `Links::serves_peers`. The second needs a
proven address, and no failed trial.

| Evidence for the trial | Verdict |
|---|---|
| No acknowledgement for 3 s | One small peer decides it, and it cannot tell the address from the uplink |
| The largest peers' connections, by weight | It starts the trial, and ends it. Alone it says nothing at a cold start, or once all peers are on stopgaps |
| **A handshake with each tested peer, both through the tunnel and directly** | Chosen. Only a peer that answers one way counts, so a loss that all share moves nothing. It also shows the address's return |
| The same handshakes all the time | More packets for every peer, and nothing gained while connections move |

The verdict takes a second of doubt and two failed trials, so that the judge can first blame one host. A move that keeps every connection is better than stopgaps, which end them.
That has a price: in the testers' cases the first forward came after 8 to 15 s, and the promise is 10. An address whose relay is silent still takes 3 s.

**Left.** A node with no peer at an IP address has no trial. Fixed entries are still judged as before. Where no knock can come, a translated address, or one that was
never seen, is still presumed, since only dials can prove it. The trial then decides.
