//! The bound on what zero-conf channels hold before they confirm, over all shards.

use std::collections::HashMap;

use bitcoin::Amount;
use parking_lot::Mutex;
use picket_channel::{Channel, ChannelKey, Limits, Violation};

/// Each channel's part of the bound. It follows from the channels, so nothing of it is logged.
#[derive(Debug, Default)]
pub(crate) struct Trust(Mutex<Parts>);

type Parts = HashMap<ChannelKey, Amount>;

impl Trust {
    /// Whether so much `more` would fit now.
    pub fn check(&self, more: Amount, limits: &Limits) -> Result<(), Violation> {
        check(&self.0.lock(), more, limits)
    }

    /// Counts a new channel if it fits, in one step, since two shards may ask at once.
    pub fn take(&self, channel: &Channel, limits: &Limits) -> Result<(), Violation> {
        let parts = &mut self.0.lock();
        check(parts, channel.on_trust(), limits).map(|()| note(parts, channel))
    }

    /// Brings a channel's part up to date.
    pub fn note(&self, channel: &Channel) {
        note(&mut self.0.lock(), channel);
    }

    /// Whether the channel is used on trust, and so known by its alias alone.
    pub fn counts(&self, key: ChannelKey) -> bool {
        self.0.lock().contains_key(&key)
    }

    pub fn release(&self, key: ChannelKey) {
        self.0.lock().remove(&key);
    }
}

fn check(parts: &Parts, more: Amount, limits: &Limits) -> Result<(), Violation> {
    let (held_sat, max_sat) =
        (parts.values().map(|it| it.to_sat()).sum(), limits.max_zero_conf_sat);
    if more.to_sat() <= max_sat.saturating_sub(held_sat) {
        return Ok(());
    }
    let sat = more.to_sat();
    tracing::warn!(sat, held_sat, max_sat, "refused a channel past `channels.max_zero_conf_sat`");
    Err(Violation::Fail(
        "unconfirmed zero-conf channels would hold more than this node allows".into(),
    ))
}

fn note(parts: &mut Parts, channel: &Channel) {
    match channel.on_trust() {
        Amount::ZERO => parts.remove(&channel.key()),
        part => parts.insert(channel.key(), part),
    };
}
