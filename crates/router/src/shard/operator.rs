//! What the operator changes in a running shard.

use std::sync::Arc;

use picket_channel::{Channel, ChannelKey, CloseOrder, NodeId, PeerAddress};

use super::Shard;
use crate::doubt::Clearance;
use crate::{Bounds, InboundFee, Item, Peer, Policy, Settings};

const BY_OPERATOR: &str = "the operator closed the channel";

/// Why nothing is broadcast for a close: the channel's state may be old.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InDoubt {
    /// The channel [is open](crate::Link::is_in_doubt), and stays so.
    StaysOpen,
    /// It was force-closed before the doubt, and its commitment [waits](crate::Link::is_close_withheld).
    HeldBack,
    /// It moved in, and its peer may have proved that state revoked. Nothing ends this.
    MayBeRefuted,
}

/// What the operator changes of one channel.
#[derive(Clone, Copy)]
pub struct PolicyChange {
    /// The channel.
    pub key: ChannelKey,
    /// Its own fees from now on.
    pub fees: Option<Policy>,
    /// Its inbound fee.
    pub inbound: Option<InboundFee>,
    /// What it may forward.
    pub bounds: Option<Bounds>,
}

impl PolicyChange {
    /// A change of the fees and the bounds alone.
    pub fn new(key: ChannelKey, fees: Option<Policy>, bounds: Option<Bounds>) -> Self {
        Self { key, fees, inbound: None, bounds }
    }
}

impl Shard {
    /// Starts closing a channel, by force or by agreement, unless it is closing already.
    pub fn close_for_operator(&mut self, key: ChannelKey, force: bool) -> Result<(), InDoubt> {
        self.check_doubt(key)?;
        if force {
            self.force_close(key, BY_OPERATOR);
        } else {
            self.explaining(key, BY_OPERATOR, |shard| shard.close(key));
        }
        Ok(())
    }

    /// The same by agreement, to an address or at a rate. The inner error says why not.
    pub fn close_as_ordered(
        &mut self,
        key: ChannelKey,
        order: &CloseOrder,
    ) -> Result<Result<(), &'static str>, InDoubt> {
        self.check_doubt(key)?;
        let open = self.channel(key).filter(|it| !it.is_shutting_down() && !it.is_closed());
        if let Some((channel, script)) = open.zip(order.script.as_deref())
            && let Err(reason) = self.check_close_script(channel.peer(), script)
        {
            return Ok(Err(reason));
        }
        let is_raise = |(channel, rate): (&Channel, _)| channel.is_close_below(rate);
        if self.channel(key).zip(order.feerate).is_some_and(is_raise)
            && self.directory.has_confirmed_close(key)
        {
            return Ok(Err("its close has confirmed"));
        }
        self.choose_way_to_close(key);
        let begun = self.explaining(key, BY_OPERATOR, |shard| {
            shard.decide(key, |channel, env, fx| channel.shutdown_as(order, env, fx))
        });
        if let Some(channel) = self.channel(key).filter(|it| it.needs_connection_to_raise()) {
            self.reconnect(channel.peer());
        }
        Ok(begun.unwrap_or(Err("it is gone")))
    }

    /// Has our commitment broadcast in place of an agreed close that cannot confirm.
    pub fn force_agreed_close(&mut self, key: ChannelKey) -> Result<(), InDoubt> {
        if self.state.link(key).is_some_and(|link| link.clearance() != Clearance::Given) {
            return Err(InDoubt::HeldBack);
        }
        self.force(key, BY_OPERATOR);
        Ok(())
    }

    fn check_doubt(&self, key: ChannelKey) -> Result<(), InDoubt> {
        match self.state.link(key).map(|link| link.clearance()) {
            Some(Clearance::StaysOpen) => Err(InDoubt::StaysOpen),
            Some(Clearance::Withheld) => Err(InDoubt::HeldBack),
            Some(Clearance::Never) => Err(InDoubt::MayBeRefuted),
            Some(Clearance::Given | Clearance::NoReplacement) | None => Ok(()),
        }
    }

    /// Changes the settings. Channels announce a new default policy over the next few ticks.
    pub fn reconfigure(&mut self, change: impl FnOnce(&mut Settings)) {
        change(Arc::make_mut(&mut self.settings));
    }

    /// Gives a channel, if it is here, terms of its own.
    pub fn set_terms(&mut self, PolicyChange { key, fees: policy, inbound, bounds }: PolicyChange) {
        let Some(link) = self.state.link(key) else { return };
        // Even if nothing changes, the operator's answer waits for this turn's record.
        self.turn.record.begin();
        let policy = policy.filter(|policy| link.policy() != Some(*policy));
        let inbound = inbound.filter(|fee| link.inbound_fee() != *fee);
        if let Some(bounds) = bounds.filter(|bounds| link.bounds != *bounds) {
            self.change(Item::Bounds(key, bounds));
        }
        if let Some(fee) = inbound {
            self.change(Item::InboundFee(key, fee, self.now.unix_s()));
        }
        if let Some(policy) = policy {
            self.change(Item::Policy(key, policy, self.now.unix_s()));
        }
        self.announce(key);
    }

    /// Dials `peer`, at `address` first. If it is connected, only notes the address.
    pub fn dial(&mut self, peer: NodeId, address: PeerAddress) {
        if self.is_connected(peer) {
            let level = self.settings.level.get();
            self.learn_about(peer, |known| known.suggest(address.clone(), level));
            self.keep_connected(peer);
        } else {
            let known = self.state.peers.get(&peer).map(Peer::addresses);
            let addresses = [address].into_iter().chain(known.unwrap_or_default());
            self.turn.output.dials.push((peer, Some(addresses.collect())));
        }
    }

    /// Undoes [`Shard::dial`]. A channel's peer is still dialled where it is known to be.
    pub fn stop_dialling(&mut self, peer: NodeId) {
        if self.channels_with(peer).is_empty() {
            self.turn.output.dials.push((peer, None));
        }
        self.keep_connected(peer);
    }

    /// Whether `peer` has finished its handshake.
    pub fn is_connected(&self, peer: NodeId) -> bool {
        self.session(peer).is_some()
    }

    /// Ends the connection with `peer`, if there is one.
    pub fn hang_up(&mut self, peer: NodeId) {
        let connection = self.session(peer).map(|session| session.connection);
        self.turn.output.disconnects.extend(connection);
        self.handle_disconnected(peer, true);
        self.stop_dialling(peer);
    }

    /// Gives up on a channel that [`Shard::open`] began, unless it is funded already.
    pub fn cancel_open(&mut self, key: ChannelKey) {
        if self.channel(key).is_none() && self.open_outcome(key).is_none() {
            self.end_proposal(key, "the operator gave up on the channel");
        }
    }
}
