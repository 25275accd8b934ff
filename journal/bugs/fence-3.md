# fence 3: an active that is cut off from all peers calls itself fit after 75 s

Rank 2. Partly fixed: see what is left, at the end.

**Found** by an independent tester, a model.

**Showed.** All hosts lost the peers for 85 s, and only the standbys got them back. Nothing was forwarded again, and every check was green.

**Cause.** Peers that counted as away were not tested, and a test with nobody to try passed. Only the cut-off active could have marked them present.

**Fix.** Peers that count as away are still tested. See [fence 12](fence-12.md) for the comparison.

**Test.** `peers_are_still_tried_when_they_count_as_away`, `an_active_yields_when_a_long_outage_ends_only_for_the_others`.

**Cost.** A node whose peers are all really away shows `reach` as no. If no peer had an IP address there was still nothing to compare, so a cut from the peers
alone moved nothing.

**Why that stayed.** With nobody to dial, the hosts see the same whether the active is cut off or the peers have left: its connections fall silent, and no standby has any. An idle
connection shows that only after 60 s, with a ping at 30 s, so even a handover on the off chance would miss the 10 s. It would also let a sole peer move the lease by leaving.
Trying the addresses from which peers have called gives no answer behind NAT or Tor, which is where such peers are. This is reasoning; nothing was built.

**Also open then.** A standby counted as better only if it reaches over twice the active's share of the tested peers (`PEERS_ADVANTAGE`). So an active that has lost up to half of them keeps the lease, and
those channels stay down, against promise 5.

**Attempt.** Smaller advantages were tried in virtual time, with 16 peers of one size and standbys that reach them all.

| Advantage | Peers that the active must lose for a handover | Peers that can cause handovers by shutting out whichever host is active |
|---|---|---|
| 2 | 9 | 9 |
| 1.5 | 6 | 6 |
| 1.25 | 4 | 4 |
| 1.1 | 2 | 2 |

A real cut then moved the lease in 3.5 s, and the other tests passed. But the same number of peers moved it 8 times in an hour by refusing the active for good, and 10 times in 10 minutes by refusing it for 5 s in every 30.
The columns are equal because the hosts see the same in both cases until the lease has moved. Each handover stops all channels for a moment and resets some peers, and a run of them brings the back-off, which a real fault may then have to wait out.
Asking that the standby reach every peer changes nothing, since here it does. So the advantage stays, and `a_few_peers_that_shut_out_whichever_host_is_active_move_nothing` fails with each smaller one.
Peers weigh by capacity, so two that hold most of it can move the lease even now.

**Second fix.** [Stalled connections](../health-by-progress.md#the-second-version) show that channels are really down. With nobody to dial, the active hands over on trial if two or more peers with
most of the weight are dark. And if two or more with over a tenth are, it yields to a standby that reaches more peers than any one could make up. Peers that only refuse the
active's new connections still move nothing. The two tests of this bug in virtual time now also say which connections are dark, and pass.

**Test.** `an_active_that_is_cut_off_from_a_third_of_its_peers_hands_over` and `an_active_that_is_cut_off_from_peers_that_cannot_be_dialled_hands_over`, which failed first.

**Cost.** A few peers that go wholly dark to whichever host is active get one handover an hour, where they got none. With nobody to dial, an outage of the whole site causes a
handover that cannot help, and may end connections that would have outlived it.

**Third fix.** An idle node noticed only at its ping, after 30 s. It now pings its largest dialable peers as soon as its own test reaches a tenth to a half fewer of them than a standby's. A first version compared with its own earlier tests, of which a new instance has none. It also pinged into a whole cut, which would have had the successor reset those sessions. `so_does_one_that_has_nothing_to_send_them` shows it.

**Fourth fix.** Those pings missed peers that cannot be dialled, for 30 s. [Keepalives](lost-address-goes-unnoticed.md) have replaced them, and leave the sessions at rest.
`so_does_an_idle_one_whose_peers_cannot_be_dialled_and_they_keep_their_connections` shows it.

**Left.** A cut from one peer, or under a tenth. A cut from under half, within an hour of another yield. As the attempt shows, the hosts cannot tell those from peers that shut out whichever host is active.
`a_cut_from_one_peer_moves_the_lease` is expected to fail.
