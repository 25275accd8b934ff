# One node's gossip cuts the node off from every LND that subscribes

Rank 2. Fixed.

**Found** by a tester, a model, by reading LND's parsers, and then with a scripted peer beside LND 0.21.2, Core Lightning and ldk-node.

**Showed.** The peer signed a `node_announcement` or a `channel_update` with one more byte at its end. The node passed it on, and LND hung up on the node. An inbound
fee of the wrong length did the same, and so did an address of type 0 before a short one. Core Lightning and ldk-node stayed. Its author can send another for each edition.

**Cause.** Gossip was passed on if LDK could read it, and LDK keeps any bytes that follow the known fields. LND wants a valid TLV stream there, and takes
an error in parsing for the sender's. Since 0.6.0 a channel peer's own update went out unchecked too. Relaying opened the way to any node whose gossip a source passes on.

**Fix.** `crates/gossip/src/fitness.rs` says what is fit to be passed on, for the relay and for the node's own channels. The rest is still used for the node's own routes.
It also keeps back an update with a timestamp of zero, which by its source LND counts towards a ban.

**Test.** `nothing_is_passed_on_over_which_lnd_would_hang_up` and `a_peers_update_that_lnd_would_hold_against_us_is_not_passed_on`, both seen to fail. With the fix, LND kept its connection in all four cases.

**Cost.** Gossip with an unknown even record is not passed on either, since LDK's reader of streams refuses it. No such record is defined.
