# edge 3: after a full restart, the node lets an absent peer's HTLCs expire

Rank 1. Open: no fix is possible. Narrowed.

**Found** by a model that read the project's own documents.

**Showed.** Every channel is in doubt, and is not closed at an HTLC's deadline until its peer reconnects or an operator vouches.

**Why no fix is possible.** Take two runs in which a channel reaches state n, with an HTLC whose preimage the node has.

1. All hosts lose power, and start again from their disks.
2. The disks are copied at that moment. The node goes on, revokes n, and loses power. The copies are put back.

In both the peer then stays away, and the channel's funding is unspent. Memory is empty, and the disks and the chain are the same, so the node does the
same in both. If it broadcasts n, the second run loses the channel, against "no revoked state is ever broadcast". If it does not, the first loses the HTLC.

**Checked.** A clock does not separate the runs: the first can be off for as long as the second ran. Nor does a mark of a clean shutdown, since the copy
may be of a stopped host. The proof assumes that all that outlasts a power loss can be put back. A counter outside the hosts that cannot, such as a
fourth party that is written to before every revocation, would break it; the brief has none. Other peers cannot stand in: the second run may have touched
this channel alone.

**Looked at again** with [reign 3](reign-3.md), and no fix is left to try. Asking the peer to close needs the peer. A watchtower that holds our
commitment is one more disk that can be old. Broadcasting only when the HTLC is worth more than our balance still broadcasts a revoked state in the second run.

**An active that stays alive proves nothing either.** Cut it off, and copy the standbys' disks. The standbys take over, revoke n, lose power, and return from the copies.
The active then sees just what it sees if they only lost power at the cut. That is [quota 2](quota-2.md), which lost a channel. Trusting a short gap would rest money on a clock.
A shorter wait for a pact is sound, but helps only if the losses are staggered, and makes a lost witness stop the store more often.

**Narrowed** by [record 11](record-11.md): restarting all three instances no longer raises doubt, only two or three store members that start together.

**Narrowed again** by [the planned stop](../planned-stop.md). The operator is the party outside the hosts, for the one time in which nothing is revoked.
A stop of all hosts without `picket stop` is as before. `a_planned_stop_of_all_hosts_keeps_the_htlc_of_an_absent_payer` shows it.

**Narrowed to three failures** by [arbiters](../five-members.md). With them, two machines that lose power raise no doubt: the tester's script, on five members, loses nothing.

**Test.** `an_expired_htlc_closes_a_channel_only_once_its_peer_or_the_operator_has_vouched` shows the choice that the node makes.
`a_paid_htlc_of_an_absent_peer_is_claimed_after_a_power_loss` says `known bug edge 3`, and is expected to fail.
