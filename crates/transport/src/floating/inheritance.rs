//! The sessions that were offered when the predecessor ended, on their way to the workers.

use std::io;
use std::net::SocketAddrV4;
use std::sync::atomic::Ordering::SeqCst;

use bitcoin::secp256k1::PublicKey;
use picket_log::Gate;
use picket_sabotage::sabotaged;

use super::keeper::Notice;
use super::repair::Clock;
use super::routes::{Entry, Rest, Route, RouteId, Saved};
use super::streams::Stream;
use super::transcript::Transcript;
use super::trials::{SessionTrial, Subject};
use super::{Floating, LoggedRoute, repair};
use crate::control::Offer;
use crate::noise::{KeyUses, Session};
use crate::socket::{GatedSocket, Offsets};
use crate::tunnel::Hold;

pub(crate) struct Heirloom {
    id: RouteId,
    route: Route,
    offsets: Offsets,
    pub saved: Box<Saved>,
    pub legacy: Legacy,
}

/// What the log has of a session.
pub(crate) enum Legacy {
    Rest(Rest),
    Stream(Box<Stream>),
}

impl Legacy {
    fn uses(&self) -> [KeyUses; 2] {
        match self {
            Self::Rest(rest) => rest.uses,
            Self::Stream(stream) => stream.place.uses,
        }
    }

    fn clock(&self) -> Clock {
        match self {
            Self::Rest(rest) => rest.clock,
            Self::Stream(stream) => stream.place.clock,
        }
    }
}

/// A session's entry in the log and its socket, under this epoch.
pub(crate) struct Restored {
    pub route: LoggedRoute,
    pub socket: GatedSocket,
    pub subject: Subject,
    /// For a stream.
    pub output: Option<(Retold, Hold)>,
}

/// The output that the log has of a stream.
pub(crate) struct Retold {
    pub transcript: Transcript,
    /// What the predecessor may have sent, and the peer may lack.
    pub cleared: Vec<u8>,
    /// What no instance has sent, as far as the log knows.
    pub unproven: Vec<u8>,
}

impl Retold {
    /// What a trial sends again. Only data both sets the timestamp that the peer echoes and obliges it to
    /// answer, so one that lacks nothing gets the last byte.
    pub fn for_trial(&self) -> Vec<u8> {
        let is_all_acknowledged = self.cleared.is_empty() && self.unproven.is_empty();
        let last = self.transcript.last_byte.filter(|_| is_all_acknowledged);
        self.cleared.iter().copied().chain(last).collect()
    }
}

impl Heirloom {
    pub(super) fn of(id: RouteId, entry: &Entry) -> Option<Self> {
        let Entry { route, offsets, saved, rest, stream, .. } = entry.clone();
        let (mut offsets, legacy) = match stream {
            Some(stream) => {
                let sent = stream.cleared_until();
                (Offsets { sent, ..stream.place.offsets }, Legacy::Stream(stream))
            }
            None => (offsets?, Legacy::Rest(rest?)),
        };
        offsets.sent = offsets.sent.wrapping_sub(sabotaged("resume_a_byte_early").into());
        Some(Self { id, route, offsets, saved: saved?, legacy })
    }

    pub fn remote(&self) -> SocketAddrV4 {
        self.route.remote
    }

    pub fn session(&self) -> Session {
        let mut uses = self.legacy.uses();
        if sabotaged("resume_with_spent_nonce") {
            uses[0] = KeyUses::default();
        }
        Session::at(self.saved.keys, uses)
    }

    fn retell(&self, updates: impl FnOnce() -> Vec<Vec<u8>>) -> io::Result<Option<Retold>> {
        let Legacy::Stream(stream) = &self.legacy else { return Ok(None) };
        let (mut transcript, mut cleared) =
            Transcript::retell(self.session().encryptor, &stream.output, updates);
        transcript.last_byte = transcript.last_byte.or(stream.place.last_byte);
        let end = cleared.len().checked_sub(stream.unproven_bytes());
        let unproven = cleared.split_off(end.ok_or(io::Error::other("unsent output is lost"))?);
        Ok(Some(Retold { transcript, cleared, unproven }))
    }
}

impl Floating {
    /// Takes the sessions of the peers that a worker owns. It must [restore](Self::restore) each,
    /// and then call [`put_on_trial`](Self::put_on_trial).
    pub(crate) fn inherit(&self, is_ours: impl Fn(&PublicKey) -> bool) -> Vec<Heirloom> {
        let mut heirlooms = self.0.shared.heirlooms.lock();
        heirlooms.extract_if(.., |heirloom| is_ours(&heirloom.saved.peer)).collect()
    }

    /// On an error the session has ended, in the log too, and its peer will be reset.
    pub(crate) fn restore(
        &self,
        heirloom: &Heirloom,
        updates: impl FnOnce() -> Vec<Vec<u8>>,
        offer: &Offer,
        gate: &Gate,
    ) -> io::Result<Restored> {
        let Heirloom { id, route, offsets, saved, legacy } = heirloom;
        let logged = LoggedRoute::inherit(self, (*id, *route), (saved, *offsets, legacy.clock()));
        if !offer.honours(&saved.our_init) {
            return Err(io::Error::other(
                "the peer was offered a feature that this instance lacks",
            ));
        }
        let output = heirloom.retell(updates)?;
        let local = SocketAddrV4::new(self.0.shared.packets.local(*route), route.local_port);
        let (tcp, timestamps) = (logged.tcp, logged.timestamps);
        let mut socket =
            GatedSocket::restore((route.inner, route.remote), *offsets, gate, |socket| {
                // Connecting sizes the segments for the route. One that is too large for the detour
                // would wait 3 s for its next try.
                if output.is_some() && route.inner.is_none() {
                    socket.set_mark(crate::tunnel::MARK)?;
                }
                let streams = (*offsets, output.as_ref().map_or(&[][..], |it| &it.cleared));
                repair::restore(socket, (local, route.remote), streams, (tcp, timestamps))
            })?;
        socket.set_held(output.is_some())?;
        let output = output.map(|it| logged.hold(*offsets).map(|hold| (it, hold))).transpose()?;
        let subject = Subject { route: logged.route, offsets: *offsets, tcp, timestamps };
        Ok(Restored { route: logged, socket, subject, output })
    }

    /// Of so many `inherited` sessions, these have a socket. The address is claimed once all have
    /// been dealt with: the kernel would reset a peer that spoke sooner.
    pub(crate) fn put_on_trial(&self, inherited: usize, trials: Vec<SessionTrial>) {
        let shared = &self.0.shared;
        shared.reset.fetch_add((inherited - trials.len()) as u64, SeqCst);
        shared.phases.note(super::Phase::Restored, trials.len());
        shared.phases.note(super::Phase::Reset, inherited - trials.len());
        shared.trials.lock().extend(trials.into_iter().filter(|_| !sabotaged("resume_untried")));
        shared.unrestored.fetch_sub(inherited, SeqCst);
        drop(self.0.notices.send(Notice::Changed));
    }
}
