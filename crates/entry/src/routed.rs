//! Where the routed address should be, and where it is.
//!
//! It stays for as long as its host can serve, since every move is an outage. Then it goes to the
//! active's host. No mover's word counts: only a packet that arrives shows where the address is.

use std::time::Duration;

use picket_log::Time;
use picket_succession::timers::{
    FIRST_PATIENCE, GONE, LONGEST_PATIENCE, PRESUMED, PRESUMED_AT_FIRST, PROMISED, QUIET,
    SETTLED_AFTER,
};

use crate::messages::Placement;
use crate::{HOSTS, Proof};

pub(crate) struct Routed {
    is_translated: bool,
    pub wanted: Option<usize>,
    pub carrier: Option<usize>,
    /// Whether the address has left the `carrier`, or may have, and arrived nowhere.
    pub is_gone: bool,
    pub moving_since: Option<Time>,
    /// Whether a knock has ever arrived.
    pub hears_knocks: bool,
    /// The predecessor's word that they pass, which holds until a packet arrives.
    expects_knocks: bool,
    pub slow_moves: u64,
    asked: Time,
    patience: Duration,
    /// When packets last left without a proof.
    pub spoke_first: Option<Time>,
    /// When a packet last arrived, or last could not be expected.
    proven: Time,
    /// When the last move ended.
    moved: Option<Time>,
}

impl Routed {
    pub fn inherit(now: Time, placement: Placement, is_translated: bool) -> Self {
        Self {
            is_translated,
            wanted: placement.asking.iter().position(|&asks| asks),
            carrier: placement.carrier.filter(|&host| host < HOSTS),
            is_gone: placement.is_gone,
            moving_since: placement.is_moving.then_some(now),
            hears_knocks: false,
            expects_knocks: placement.passes_knocks,
            slow_moves: 0,
            asked: now,
            patience: FIRST_PATIENCE,
            spoke_first: None,
            proven: now,
            moved: None,
        }
    }

    /// Only a proof shows that the address has come, but any packet that it has yet to leave.
    pub fn handle_arrival(&mut self, now: Time, host: usize, proof: Option<Proof>) {
        if proof.is_some() || self.present() == Some(host) && self.wanted != Some(host) {
            (self.carrier, self.proven) = (Some(host), now);
            (self.is_gone, self.expects_knocks) = (false, false);
        }
        self.hears_knocks |= proof == Some(Proof::Knock);
    }

    /// Nobody could knock just now, so the quiet means nothing.
    pub fn excuse(&mut self, now: Time) {
        self.proven = self.proven.max(now - QUIET);
    }

    pub fn want(&mut self, now: Time, host: usize) {
        // Another host has asked, and its move may have worked with nothing to show that.
        let is_called_off = self.moving_since.is_some() && self.carrier == Some(host);
        self.is_gone |= is_called_off && self.is_translated && !self.passes_knocks();
        (self.wanted, self.asked) = (Some(host), now);
    }

    /// `fit` are the hosts that can serve, the best first. At those that have `stalled`, most
    /// connections get nowhere.
    pub fn decide(&mut self, now: Time, fit: &[usize], stalled: [bool; HOSTS]) {
        if self.is_asked_back() {
            self.spoke_first = Some(now);
        }
        let Some(&best) = fit.first() else { return };
        let is_owed = self.passes_knocks() || self.carrier.is_some_and(|host| stalled[host]);
        self.is_gone |= is_owed && now >= self.proven + GONE;
        let present = self.present();
        match fit.iter().position(|&host| Some(host) == self.wanted) {
            None => self.want(now, present.filter(|host| fit.contains(host)).unwrap_or(best)),
            Some(_) if present == self.wanted || self.moving_since.is_none() => self.asked = now,
            Some(place) if now >= self.asked + self.patience => {
                self.want(now, fit[(place + 1) % fit.len()]);
                self.patience = LONGEST_PATIENCE.min(2 * self.patience);
            }
            Some(_) => {}
        }
        if present == self.wanted {
            self.slow_moves +=
                u64::from(self.moving_since.is_some_and(|since| now > since + PROMISED));
            self.moved = self.moving_since.map(|_| now).or(self.moved);
            (self.moving_since, self.patience) = (None, FIRST_PATIENCE);
        } else {
            self.moving_since.get_or_insert(now);
        }
    }

    /// Whether a move is under way at its first two hosts, or has only just ended. A successor
    /// would also start the patience afresh.
    pub fn is_unsettled(&self, now: Time) -> bool {
        self.moving_since.is_some_and(|since| now < since + FIRST_PATIENCE + PROMISED)
            || self.has_just_moved(now)
    }

    /// Whether the address has been nowhere for so long that peers are dialled from the active's own.
    pub fn is_stuck(&self, now: Time) -> bool {
        self.moving_since.is_some_and(|since| now >= since + GONE)
    }

    pub fn has_just_moved(&self, now: Time) -> bool {
        self.moved.is_some_and(|at| now < at + SETTLED_AFTER)
    }

    /// Whether the last carrier asks for a translated address that it may still have, with no knock to show that.
    pub fn is_asked_back(&self) -> bool {
        let is_unproven = self.is_translated && self.is_gone && !self.passes_knocks();
        is_unproven && self.carrier.is_some() && self.carrier == self.wanted
    }

    /// Whether answers to what left before a proof may still be on their way.
    pub fn may_have_spoken_early(&self, now: Time) -> bool {
        self.moving_since.is_some() || self.spoke_first.is_some_and(|at| now < at + SETTLED_AFTER)
    }

    pub fn passes_knocks(&self) -> bool {
        self.hears_knocks || self.expects_knocks
    }

    /// The host that has the address.
    pub fn present(&self) -> Option<usize> {
        self.carrier.filter(|_| !self.is_gone)
    }

    /// Whether knocks pass must be learnt while the address is still there.
    pub fn needs_knock(&self, now: Time) -> bool {
        !self.hears_knocks || self.moving_since.is_some() || now >= self.proven + QUIET
    }

    /// The host that is taken to have the address, for want of any proof.
    pub fn presumed(&self, now: Time) -> Option<usize> {
        let wait = if self.carrier.is_some() { PRESUMED } else { PRESUMED_AT_FIRST };
        self.wanted.filter(|_| self.moving_since.is_some_and(|since| now >= since + wait))
    }
}
