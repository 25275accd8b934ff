# fence 3: an active that is cut off from all peers calls itself fit after 75 s

Rank 2. Partly fixed: not if no peer has an IP address, or the active still reaches half of them.

**Found** by an independent tester, a model.

**Showed.** All hosts lost the peers for 85 s, and only the standbys got them back. Nothing was forwarded again, and every check was green.

**Cause.** Peers that counted as away were not tested, and a test with nobody to try passed. Only the cut-off active could have marked them present.

**Fix.** Peers that count as away are still tested. See [fence 12](fence-12.md) for the comparison.

**Test.** `peers_are_still_tried_when_they_count_as_away`, `an_active_yields_when_a_long_outage_ends_only_for_the_others`.

**Cost.** A node whose peers are all really away shows `reach` as no. If no peer has an IP address there is still nothing to compare, so a cut from the peers
alone moves nothing: `a_cut_from_peers_that_cannot_be_dialled_moves_the_lease` is expected to fail.

**Why that stays.** With nobody to dial, the hosts see the same whether the active is cut off or the peers have left: its connections fall silent, and no standby has any. An idle
connection shows that only after 60 s, with a ping at 30 s, so even a handover on the off chance would miss the 10 s. It would also let a sole peer move the lease by leaving.
Trying the addresses from which peers have called gives no answer behind NAT or Tor, which is where such peers are. This is reasoning; nothing was built.

**Also open, by reading.** A standby counts as better only if it reaches over twice the active's share of the tested peers (`PEERS_ADVANTAGE`). So an active that has lost up to half of them keeps the lease, and
those channels stay down, against promise 5. No fix was tried, and no test shows it.
