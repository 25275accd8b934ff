//! Carrying on the sessions that a predecessor has offered: its streams, and those [at rest](super::resting).

use std::collections::{HashMap, HashSet};

use bitcoin::secp256k1::PublicKey;
use crossbeam_channel::{Receiver, Sender, unbounded};
use lightning::types::features::InitFeatures;

use super::Endpoint;
use crate::connection::{Connection, Ended, Phase};
use crate::floating::{
    Demand, Floating, Heirloom, Legacy, Ruling, SessionTrial, SessionVerdict, Stage,
};
use crate::{ConnId, Event};

/// Present only if sessions are resumed.
pub(super) struct Resuming {
    pub floating: Floating,
    /// Sessions that may have come to rest.
    pub restless: HashSet<ConnId>,
    verdicts: (Sender<Ruling>, Receiver<Ruling>),
    /// For the sessions on trial that no payment has needed yet.
    demands: HashMap<ConnId, Demand>,
    pub stage: Stage,
}

impl Resuming {
    pub fn of(floating: &Floating) -> Option<Self> {
        floating.resumes().then(|| Self {
            floating: floating.clone(),
            restless: HashSet::new(),
            verdicts: unbounded(),
            demands: HashMap::new(),
            stage: Stage::Serving,
        })
    }

    pub fn has_work(&self) -> bool {
        !self.restless.is_empty() || self.stage != self.floating.stage()
    }
}

impl Endpoint {
    /// Carries on the sessions of this worker's peers that the log offers, and appends an
    /// [`Event::Resumed`] for each. Call it once, after all endpoints have been opened, and handle
    /// those before any channel changes. The floating address is not claimed until every worker has.
    ///
    /// `updates` gives each message that adds, fulfils or fails an HTLC, and that a peer may lack.
    pub fn resume(
        &mut self,
        updates: impl Fn(&PublicKey) -> Vec<Vec<u8>>,
        events: &mut Vec<Event>,
    ) {
        let Some(resuming) = &self.resuming else { return };
        let (floating, verdicts) = (resuming.floating.clone(), resuming.verdicts.0.clone());
        let heirlooms = floating.inherit(|peer| (self.shared.options.shard_of)(peer) == self.index);
        let (inherited, mut trials) = (heirlooms.len(), Vec::new());
        for heirloom in heirlooms {
            let peer = heirloom.saved.peer;
            match self.carry_on(&floating, (heirloom, || updates(&peer)), &verdicts) {
                Ok(trial) => trials.push(trial),
                Err(why) => tracing::debug!(%peer, %why, "cannot resume a session"),
            }
        }
        self.measure_streams();
        floating.put_on_trial(inherited, trials);
        events.append(&mut self.events);
    }

    fn carry_on(
        &mut self,
        floating: &Floating,
        (heirloom, updates): (Heirloom, impl FnOnce() -> Vec<Vec<u8>>),
        verdicts: &Sender<Ruling>,
    ) -> Result<SessionTrial, String> {
        let restored = floating.restore(&heirloom, updates, &self.shared.offer.read(), &self.gate);
        let restored = restored.map_err(|error| error.to_string())?;
        let (subject, address) =
            (restored.subject, floating.real_address(heirloom.remote().into()));
        let cleared = restored.output.as_ref().map(|(it, _)| it.for_trial());
        let mut connection = Connection::resumed(restored, address, &heirloom);
        connection.set_kept(true);
        let life = connection.route.as_ref().map(|it| it.life()).unwrap_or_default();
        let conn = self.insert(connection).ok_or("its socket cannot be watched")?;
        let Heirloom { saved, legacy, .. } = heirloom;
        let (notes, unread) = match &legacy {
            Legacy::Rest(rest) => (Vec::new(), &rest.unread[..]),
            Legacy::Stream(stream) => (stream.notes.clone(), &[][..]),
        };
        let (peer, inbound, memo) = (saved.peer, saved.inbound, saved.memo);
        let features = InitFeatures::from_le_bytes(saved.features);
        self.live.insert(peer, conn);
        self.events.push(Event::Resumed { conn, peer, features, address, inbound, memo, notes });
        self.report_if_outdated(conn);
        self.plan_flush(conn);
        if !unread.is_empty()
            && let Err(why) = self.take_in(conn, &mut &*unread, |_| true)
        {
            let text = why.to_string();
            self.end(conn, why);
            return Err(text);
        }
        let trial = SessionTrial::new(
            (subject, cleared.as_deref()),
            (conn, life),
            (verdicts.clone(), self.waker()),
        );
        self.resuming.iter_mut().for_each(|it| _ = it.demands.insert(conn, trial.demand.clone()));
        Ok(trial)
    }

    pub(super) fn heed_verdicts(&mut self) {
        let Some(Resuming { floating, verdicts, .. }) = &self.resuming else { return };
        if verdicts.1.is_empty() {
            return;
        }
        let (floating, verdicts) = (floating.clone(), Vec::from_iter(verdicts.1.try_iter()));
        for (conn, verdict) in verdicts {
            self.take_demand(conn);
            let is_resumed = self.heed(conn, verdict);
            match verdict {
                SessionVerdict::MaySend => floating.count_heard(),
                SessionVerdict::Slow => {}
                _ if is_resumed => floating.count_resumed(),
                _ => floating.count_reset(),
            }
        }
    }

    fn take_demand(&mut self, conn: ConnId) -> Option<Demand> {
        self.resuming.as_mut()?.demands.remove(&conn)
    }

    /// Returns whether the connection goes on.
    fn heed(&mut self, conn: ConnId, verdict: SessionVerdict) -> bool {
        let Some(connection) = self.connections.get_mut(conn) else { return false };
        let peer = connection.peer.expect("a resumed session has a peer");
        match verdict {
            SessionVerdict::MaySend => {
                connection.pass_trial();
                self.plan_flush(conn);
            }
            // The segment that showed it may have been missed.
            SessionVerdict::Slow | SessionVerdict::Lost if connection.has_spoken_both_ways() => {
                connection.is_suspect = false;
            }
            SessionVerdict::Whole => connection.find_whole(),
            SessionVerdict::Slow
                if connection.streaming().is_some() && !self.plan.can_dial(&peer) => {}
            // Each of several takeovers in a row would otherwise start the wait afresh.
            SessionVerdict::Slow if !self.plan.can_dial(&peer) => {
                connection.is_suspect = true;
                connection.stir();
            }
            SessionVerdict::Slow | SessionVerdict::Lost | SessionVerdict::Broken => {
                tracing::debug!(%peer, ?verdict, "giving up on a resumed session");
                self.end(conn, Ended::Unresumed);
                return false;
            }
        }
        true
    }

    /// Ends the rest of each of these sessions, or has the turn [advance](Self::advance) its stream.
    /// Call it before logging a change to one of a peer's channels, or a successor could resume without sending what follows from that change.
    pub fn stir(&mut self, conns: impl Iterator<Item = ConnId>) {
        if self.resuming.is_some() {
            for conn in conns {
                self.take_demand(conn).into_iter().for_each(Demand::raise);
                self.stir_one(conn);
            }
        }
    }

    pub(super) fn stir_one(&mut self, conn: ConnId) {
        let Some(connection) = self.connections.get_mut(conn) else { return };
        match connection.streaming_mut() {
            Some(streaming) => streaming.has_effects = true,
            None => connection.stir(),
        }
        self.must_advance(conn);
        self.may_rest(conn);
    }

    /// Whether a handover has stopped the reading of this connection.
    pub(super) fn is_left_unread(&self, conn: ConnId) -> bool {
        let connection = &self.connections[conn];
        match self.resuming.as_ref().map_or(Stage::Serving, |resuming| resuming.stage) {
            Stage::Serving => false,
            Stage::Finishing => connection.is_resting(),
            Stage::Draining | Stage::Gone => connection.phase == Phase::Live,
        }
    }
}
