//! One connection's entry in the log, for as long as the connection lasts.

use std::io;
use std::net::{Ipv6Addr, SocketAddrV4};
use std::sync::{Arc, Weak};
use std::time::Duration;

use picket_log::{Gate, Pass, Position};

use super::Floating;
use super::hurrying::Errors;
use super::keeper::Notice;
use super::repair::{Clock, Negotiated, Timestamps};
use super::routes::{Record, Route, RouteId, Saved};
use crate::backoff::doublings;
use crate::socket::Offsets;
use crate::tunnel::{Detour, Hold, Start, Voucher};

/// A stateful firewall passes only segments within about a window of the last that it saw, so the
/// logged sequence numbers are kept this near to the true ones.
const MOST_DRIFT_BYTES: u32 = 16 << 10;

/// Dropping it has the peer's end reset, then removes the entry.
pub(crate) struct LoggedRoute {
    pub(super) floating: Floating,
    pub(super) id: RouteId,
    position: Position,
    pub(super) route: Route,
    pub(super) tcp: Negotiated,
    pub(super) timestamps: Timestamps,
    /// As last logged.
    pub(super) offsets: Offsets,
    pub(super) saved: Option<Saved>,
    closed_by_peer: bool,
    voucher: Option<Voucher>,
    /// Its trial ends with this.
    life: Arc<()>,
}

impl LoggedRoute {
    pub(super) fn open(
        floating: &Floating,
        (route, real): (Route, Option<Ipv6Addr>),
        (offsets, tcp, timestamps): (Offsets, Negotiated, Timestamps),
    ) -> Self {
        let shared = &floating.0.shared;
        let mut routes = shared.routes.lock();
        let id = routes.unused_id();
        if let Some((real, tunnelled)) = real.zip(shared.tunnelled.as_ref()) {
            tunnelled.stand_ins().pin(*route.remote.ip(), real);
            shared.record(&mut routes, Record::OverIpv6(vec![(id, real)]));
        }
        let position = shared.record(&mut routes, Record::opened(id, route, offsets));
        drop(routes);
        shared.log.hurry();
        let (floating, (saved, closed_by_peer, voucher)) = (floating.clone(), Default::default());
        Self {
            floating,
            id,
            position,
            route,
            tcp,
            timestamps,
            offsets,
            saved,
            closed_by_peer,
            voucher,
            life: Arc::default(),
        }
    }

    /// The entry of a session that was offered when the predecessor ended.
    pub(super) fn inherit(
        floating: &Floating,
        (id, route): (RouteId, Route),
        (saved, offsets, clock): (&Saved, Offsets, Clock),
    ) -> Self {
        Self {
            floating: floating.clone(),
            id,
            position: Position::default(),
            route,
            tcp: saved.tcp,
            timestamps: Timestamps::starting_at(clock),
            offsets,
            saved: Some(saved.clone()),
            closed_by_peer: false,
            voucher: None,
            life: Arc::default(),
        }
    }

    pub fn life(&self) -> Weak<()> {
        Arc::downgrade(&self.life)
    }

    pub fn id(&self) -> RouteId {
        self.id
    }

    /// Our port, and the peer's end.
    pub fn ends(&self) -> (u16, SocketAddrV4) {
        (self.route.local_port, self.route.remote)
    }

    pub fn clock(&self) -> Clock {
        self.timestamps.clock()
    }

    /// Has the tunnel or the detour acknowledge nothing past these `offsets` for now.
    pub fn hold(&self, Offsets { sent, received }: Offsets) -> io::Result<Hold> {
        let (shared, Route { local_port, remote, .. }) = (&self.floating.0.shared, self.route);
        let ours = SocketAddrV4::new(shared.packets.local(self.route), local_port);
        let start = Start { sent, received, window_scale: self.tcp.our_window_scale() };
        if let Some(detour) = &shared.detour {
            // Our own segments must keep their order with the kernel's.
            return shared.packets.take_detour().map(|()| detour.hold(ours, remote, start));
        }
        let tunnelled = shared.tunnelled.as_ref().expect("only resumed sessions are held");
        Ok(tunnelled.carrier.tunnel.hold(ours, remote, start))
    }

    /// Whether its ACKs can be held, and a successor would find it there.
    pub fn can_stream(&self) -> bool {
        let detour = self.floating.0.shared.detour.as_ref();
        detour.is_none_or(|it| it.leads_to(*self.route.remote.ip()))
            && !self.is_astray()
            && !self.floating.may_end_with_us()
    }

    /// As [`Detour::emptied`].
    pub fn detour_emptied(&self) -> u64 {
        self.floating.0.shared.detour.as_ref().map_or(0, Detour::emptied)
    }

    /// Whether the detour is not used for it, since packets have missed that.
    pub fn is_astray(&self) -> bool {
        self.floating.0.shared.detour.as_ref().is_some_and(|it| it.is_astray_for(self.route.remote))
    }

    /// Its packets do not reach the detour.
    pub fn find_astray(&self) {
        self.floating.0.shared.detour.iter().for_each(|it| it.find_astray(self.route.remote));
        self.floating.0.shared.wake_workers();
    }

    /// Logs that its stream is not to be carried on.
    pub fn withdraw(&self) -> Position {
        self.floating.record(Record::Stirred(self.id))
    }

    /// Where the entry begins in the log.
    pub fn position(&self) -> Position {
        self.position
    }

    pub fn tcp(&self) -> Negotiated {
        self.tcp
    }

    /// Has the peer send again at once what starts at `received`, if that was lost in the dark.
    /// One that `is_idle` waits its turn.
    pub fn hurry(&self, gate: &Gate, (received, is_idle): (u32, bool), dark_for: Duration) {
        let (shared, route, round_trip) =
            (&self.floating.0.shared, self.route, self.tcp.round_trip());
        let count = doublings(dark_for, round_trip);
        if is_idle {
            shared.hurry_idle(Errors { route, received, count, round_trip }, gate);
        } else if let Some(pass) = gate.enter() {
            _ = shared.packets.hurry(pass, route, received, count);
        }
    }

    /// Has our own kernel send again at once what starts at `sent`, after so many `doublings`.
    pub fn hurry_own(&self, pass: Pass<'_>, sent: u32, doublings: u8) {
        _ = self.floating.0.shared.packets.hurry_own(pass, self.route, sent, doublings);
    }

    /// Has both ends send small packets, from the bytes at which the streams are `stuck`.
    pub fn shrink(&self, pass: Pass<'_>, stuck: Offsets) {
        _ = self.floating.0.shared.packets.shrink(pass, self.route, stuck);
    }

    /// Says whether its peer has a channel, and so whether its packets count as evidence.
    pub fn set_kept(&mut self, is_kept: bool) {
        let tunnelled = self.floating.0.shared.tunnelled.as_ref().filter(|_| is_kept);
        self.voucher = tunnelled.and_then(|it| it.vouch(self.route));
    }

    /// Says how far the streams have got.
    pub fn follow(&mut self, offsets: Offsets) {
        let sent = offsets.sent.wrapping_sub(self.offsets.sent) as i32;
        let received = offsets.received.wrapping_sub(self.offsets.received) as i32;
        if sent.max(received) > MOST_DRIFT_BYTES as i32 {
            self.offsets = offsets;
            self.floating.record(Record::Moved(self.id, offsets));
        }
    }

    /// The peer's end is known to be gone, so there is nothing to reset.
    pub fn closed_by_peer(mut self) {
        self.closed_by_peer = true;
    }
}

impl Drop for LoggedRoute {
    fn drop(&mut self) {
        self.floating.record(Record::Ended(self.id));
        let notice = if self.closed_by_peer { Notice::Closed } else { Notice::Abandoned };
        drop(self.floating.0.notices.send(notice(self.id)));
    }
}
