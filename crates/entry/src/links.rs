//! An instance's side: it greets the relays and, once active, chooses among them.

use std::array::from_fn;
use std::net::SocketAddrV4;
use std::time::Duration;

use picket_log::{Epoch, Gate, GateState, Loan, Time};
use picket_succession::Relays;
use picket_succession::timers::LOOK_EVERY;
use serde::{Deserialize, Serialize};

use crate::anycast::{self, Anycast};
use crate::link::{self, Link};
use crate::messages::Placement;
use crate::routed::Routed;
use crate::{Answer, Defect, Greeting, HOSTS, Permit, Proof};

/// One greeting in so many may ask for a knock, and each does during a move.
const KNOCK_EVERY: u64 = 2;

/// How packets find a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// One address moves between hosts. There is one path.
    Routed {
        /// Whether the network rewrites it. A host that lacks it then sends from some other address,
        /// and its peers answer with resets.
        is_translated: bool,
    },
    /// A proxy, or the peers themselves, choose a host. Each host is a path.
    Fixed,
    /// One address is at all sound hosts. There is one path, with a lane for each host.
    Anycast,
}

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// Anyone. Its packets may have come by a way that no channel peer has.
    Stranger,
    /// A channel peer that called, or the proxy that it called.
    Caller,
    /// One that called while a translated address was on the move, and so perhaps called another.
    EarlyCaller,
    /// A channel peer that the node dialled.
    Dialled,
}

/// What [`Links`] start with.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How packets find a host.
    pub layout: Layout,
    /// This instance's host.
    pub own: usize,
    /// The lease's length. A relay is silent after as long.
    pub lease: Duration,
    /// A fixed path is lost once its relay has been silent for this long.
    pub lost_after: Duration,
}

/// Whether the connections on one path can be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathState {
    /// Not now. They should be kept.
    Dark,
    /// Packets pass both ways.
    Carrying,
    /// They should be given up. New ones may pass later.
    Lost,
}

/// What a standby's store shows of the lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lease {
    /// Renewals have stopped, and a takeover may be on its way.
    #[default]
    MayPass,
    /// This host is renewing it.
    RenewedBy(usize),
    /// No quorum is in reach, and the arbiters and one host could make one elsewhere.
    Beyond,
}

/// What an instance can tell an operator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    /// Of each host, as seen from this one.
    pub defects: [Option<Defect>; HOSTS],
    /// The hosts that ask the network for packets.
    pub asking: [bool; HOSTS],
    /// The hosts through which packets are known to pass. This and the rest are known only to the active.
    pub carrying: [bool; HOSTS],
    /// For how long the routed address has not been where it should be.
    pub moving_for: Option<Duration>,
    /// Whether a knock has arrived in this epoch.
    pub hears_knocks: bool,
    /// The moves in this epoch that took over ten seconds.
    pub slow_moves: u64,
}

/// One instance's links to the relays.
pub struct Links {
    options: Options,
    links: [Link; HOSTS],
    /// Counts the regular greetings.
    number: u64,
    greet_at: Time,
    /// Whether the relays should be greeted ahead of that.
    has_news: bool,
    lease: Lease,
    judged: picket_succession::Placement,
    /// Whether this instance is about to end with its host's service.
    is_stopping: bool,
    tenure: Option<Tenure>,
}

struct Tenure {
    epoch: Epoch,
    gate: Gate,
    loans: [Loan; HOSTS],
    is_leaving: bool,
    placement: Option<Placement>,
    routed: Option<Routed>,
    anycast: Anycast,
    /// There while the one address fails its trials, with the hosts at which a routed one has.
    failed: Option<[bool; HOSTS]>,
}

impl Links {
    /// The links of a standby.
    pub fn new(options: Options) -> Self {
        let (links, number, greet_at, has_news, lease, judged, is_stopping) = Default::default();
        Self {
            options,
            links,
            number,
            greet_at,
            has_news,
            lease,
            judged,
            is_stopping,
            tenure: None,
        }
    }

    /// The instance has won `epoch`.
    pub fn open(&mut self, epoch: Epoch, gate: Gate) {
        let (loans, (is_leaving, placement, routed, anycast, failed)) =
            (from_fn(|_| gate.loan()), Default::default());
        self.tenure =
            Some(Tenure { epoch, gate, loans, is_leaving, placement, routed, anycast, failed });
        self.has_news = true;
    }

    /// Takes in the answer of the relay of `host`.
    pub fn handle_answer(&mut self, now: Time, host: usize, answer: Answer) {
        let link = &mut self.links[host];
        let (is_known, is_recalled) =
            (link.says(|it| it.relay == answer.relay), answer.is_recalled);
        if !link.handle_answer(now, answer) {
            return;
        }
        link.note_heard(self.number, greetings_in(self.options.lease));
        if let Some(tenure) = &self.tenure {
            self.has_news |= !is_known;
            if is_recalled {
                tenure.loans[host].end();
            }
        }
    }

    /// A packet has entered at `host`, whose relay takes it for this `proof`. Returns its path, if it
    /// may pass.
    pub fn handle_arrival(
        &mut self,
        now: Time,
        host: usize,
        sender: Sender,
        proof: Option<Proof>,
    ) -> Option<usize> {
        let Layout::Routed { is_translated } = self.options.layout else {
            return Some(host % self.paths());
        };
        // A stranger may be on that very host. With translation, a packet may have been for the host's
        // own address.
        let is_sure = match sender {
            Sender::Stranger => !is_translated && !self.expects_knock(),
            Sender::EarlyCaller => !self.expects_knock(),
            Sender::Caller | Sender::Dialled => true,
        };
        let routed = self.tenure.as_mut()?.routed.as_mut()?;
        let is_knock = proof == Some(Proof::Knock);
        if is_knock || is_sure {
            routed.handle_arrival(now, host, proof);
        }
        (!is_knock && (!is_translated || routed.carrier == Some(host))).then_some(0)
    }

    /// Whether a knock would prove a move at once.
    fn expects_knock(&self) -> bool {
        self.routed().is_some_and(|routed| {
            let can_knock = |host| routed.wanted != Some(host) && !self.is_silent(host);
            routed.passes_knocks() && (0..HOSTS).any(can_knock)
        })
    }

    /// The host through which a keepalive may leave, though the translated address is not known to
    /// have come. If no knock can, its answer proves the move. It carries no data, and so loses none.
    pub fn exit_for_keepalive(&mut self, now: Time) -> Option<usize> {
        let host = self.routed()?.wanted.filter(|&it| self.takes_early_calls(it))?;
        if self.expects_knock() || self.permit(now, 0).is_some_and(|(exit, _)| exit == host) {
            return None;
        }
        self.tenure.as_mut()?.routed.as_mut()?.spoke_first = Some(now);
        Some(host)
    }

    /// Whether a call that enters at `host` is answered there, though the translated address is not
    /// known to have come. The answer leaves from whichever address was called.
    pub fn takes_early_calls(&self, host: usize) -> bool {
        self.options.layout == Layout::Routed { is_translated: true }
            && self.routed().is_some_and(|it| it.wanted == Some(host) && it.present() != it.wanted)
    }

    /// Whether packets may be leaving from a host's own address, since the translated one is on the
    /// move. Peers answer those with resets, which say nothing of their real connections.
    pub fn may_draw_false_resets(&self, now: Time) -> bool {
        self.options.layout == Layout::Routed { is_translated: true }
            && self.routed().is_some_and(|it| it.may_have_spoken_early(now))
    }

    /// A peer has acknowledged something new that left through `host`.
    pub fn handle_receipt(&mut self, now: Time, host: usize, sender: Sender) {
        if sender != Sender::Stranger {
            self.links[host].flow.handle_receipt(now, sender == Sender::Dialled);
        }
    }

    /// A segment for a channel `peer` has had to leave through `host` again.
    pub fn handle_loss(&mut self, now: Time, host: usize, peer: SocketAddrV4) {
        self.links[host].flow.handle_loss(now, peer);
    }

    /// Says whether channel peers are served at the node's one address, as its latest trials show.
    pub fn handle_trial(&mut self, now: Time, has_passed: bool) {
        let host = self.routed().and_then(|_| self.carrier(now, 0));
        let Some(Tenure { failed, .. }) = &mut self.tenure else { return };
        if has_passed {
            *failed = None;
        } else if let (hosts, Some(host)) = (failed.get_or_insert_default(), host) {
            hosts[host] = true;
        }
    }

    fn has_failed(&self) -> bool {
        self.tenure.as_ref().is_some_and(|it| it.failed.is_some())
    }

    /// Whether peers need no other way than `path`. That packets may leave by it does not show that.
    pub fn serves_peers(&self, now: Time, path: usize) -> bool {
        // Only dials can prove an address that no knock reaches. They work wherever a translated one
        // is, and one that was never seen has no connections that wait for it.
        let is_tried_by_dials = |it: &Routed| {
            let is_translated = self.options.layout == Layout::Routed { is_translated: true };
            !self.expects_knock() && (is_translated || it.carrier.is_none())
        };
        let carrier = self.carrier(now, path);
        carrier.is_some()
            && !self.has_failed()
            && self.routed().is_none_or(|it| it.present() == carrier || is_tried_by_dials(it))
    }

    /// What the judge must know.
    pub fn measures(&self, now: Time) -> Relays {
        let mut lost =
            self.links.each_ref().map(|it| it.answer.as_ref().map_or([0; HOSTS], |it| it.lost));
        lost[self.options.own] = self.lost();
        Relays {
            are_fixed: self.options.layout == Layout::Fixed,
            is_moving: self.routed().is_some_and(|it| it.is_unsettled(now)),
            is_stuck: self.routed().is_some_and(|it| it.is_stuck(now)),
            lacking: from_fn(|host| self.relays_defect(host).is_some()),
            flows: self.links.each_ref().map(|link| link.flow.clone()),
            lost,
        }
    }

    fn lost(&self) -> [u8; HOSTS] {
        self.links.each_ref().map(|link| link.lost(self.number))
    }

    /// How often each packet goes to the relay of `host`.
    pub fn copies(&self, host: usize) -> usize {
        link::copies(
            self.links[host].lost(self.number),
            self.tenure.as_ref().and_then(|it| it.placement),
        )
    }

    /// Whether packets for it may share a datagram. A narrow link would lose the small ones too.
    pub fn takes_bundles(&self, host: usize) -> bool {
        self.links[host].says(|it| it.takes_bundles) && !self.links[host].is_narrow()
    }

    /// Takes in what the judge has decided.
    pub fn handle_placement(&mut self, placement: picket_succession::Placement) {
        self.judged = placement;
    }

    /// Says what this standby's store shows.
    pub fn handle_lease(&mut self, lease: Lease) {
        self.lease = lease;
    }

    /// Has the routed address move to `host`, unless that could not serve. An anycast one is only
    /// there for half a minute, or until it is [spread](Self::spread).
    pub fn move_to(&mut self, now: Time, host: usize) -> Result<(), Defect> {
        self.defect(host).map_or(Ok(()), Err)?;
        self.tenure.iter_mut().flat_map(|it| &mut it.routed).for_each(|it| it.want(now, host));
        self.tenure.iter_mut().for_each(|it| it.anycast.single_out(now, Some(host)));
        self.decide(now);
        Ok(())
    }

    /// Has all sound hosts ask for the anycast address again.
    pub fn spread(&mut self, now: Time) {
        self.tenure.iter_mut().for_each(|it| it.anycast.single_out(now, None));
    }

    /// Has packets enter elsewhere, ahead of a stop. Says whether it is still worth waiting for that,
    /// or for the packets that the move has lost to go again.
    pub fn prepare_to_stop(&mut self, now: Time) -> bool {
        self.is_stopping = true;
        self.decide(now);
        let own = Some(self.options.own);
        self.routed()
            .is_some_and(|it| it.wanted != own && (it.present() == own || it.has_just_moved(now)))
    }

    /// The host through which a packet of `path` leaves, and its permit, if the gate lets it go.
    pub fn permit(&self, now: Time, path: usize) -> Option<(usize, Permit)> {
        let host = match self.options.layout {
            Layout::Fixed => path,
            Layout::Anycast => self.carrier(now, path)?,
            Layout::Routed { is_translated: true } if !self.must_speak_first() => {
                self.carrier(now, path)?
            }
            // The network drops what leaves too soon, and an answer to the rest proves the move.
            Layout::Routed { .. } => self.carrier(now, path).or(self.routed()?.wanted)?,
        };
        Some((host, self.permit_at(host)?))
    }

    /// Stalled peers wait for our retransmissions. Without knocks, only their answers prove a move.
    fn must_speak_first(&self) -> bool {
        let unproven = self.routed().filter(|it| !it.passes_knocks() && it.moving_since.is_some());
        unproven.and_then(|it| it.carrier).is_some_and(|host| self.judged.stalled[host])
            || unproven.is_some_and(Routed::is_asked_back)
    }

    /// The permit of a packet that must leave through `host`, if the gate lets it go.
    pub fn permit_at(&self, host: usize) -> Option<Permit> {
        let (tenure, clock) = (self.tenure.as_ref()?, self.links[host].clock?);
        // A relay that has gone silent would hold up a handover for as long as it is lent more.
        let deadline = (!self.is_silent(host)).then(|| tenure.loans[host].extend())??;
        Some(clock.permit(tenure.epoch, deadline))
    }

    /// Decides what is due, and gives a greeting for each relay if it is time.
    pub fn poll_greetings(&mut self, now: Time) -> Option<[Greeting; HOSTS]> {
        self.decide(now);
        let is_due = now >= self.greet_at;
        if is_due {
            (self.number, self.greet_at) = (self.number + 1, now + LOOK_EVERY);
        }
        (std::mem::take(&mut self.has_news) || is_due)
            .then(|| from_fn(|host| self.greeting(now, host)))
    }

    fn greeting(&self, now: Time, host: usize) -> Greeting {
        let open = self.tenure.as_ref().filter(|it| it.gate.state() == GateState::Open);
        let permit = open.zip(self.links[host].clock);
        let routed = open.and_then(|it| it.routed.as_ref());
        Greeting {
            number: self.number,
            sent_ns: now.ns,
            is_padded: link::is_padded(self.number),
            // It needs no loan, since it has nothing sent to a peer.
            permit: permit
                .map(|(tenure, clock)| clock.permit(tenure.epoch, tenure.gate.deadline())),
            placement: self.placement(),
            knock: routed.is_some_and(|it| {
                let is_due = it.moving_since.is_some() || self.number.is_multiple_of(KNOCK_EVERY);
                is_due && it.needs_knock(now) && it.wanted != Some(host)
            }),
            recall: self.tenure.as_ref().is_some_and(|it| it.is_leaving),
            expects_no_takeover: match self.lease {
                _ if self.tenure.is_some() => false,
                Lease::MayPass => false,
                Lease::RenewedBy(holder) => self.is_silent(holder),
                Lease::Beyond => true,
            },
            names_heir: self.heir() == Some(host),
            lost: self.lost(),
            takes_bundles: !self.links[host].is_narrow(),
        }
    }

    /// See [`crate::heir`]. A holder that still renews may be serving where it cannot be heard. A move
    /// that is under way is begun afresh only for a whole lease of silence.
    fn heir(&self) -> Option<usize> {
        let wanted =
            self.placement().filter(|it| !it.is_moving)?.asking.iter().position(|&asks| asks)?;
        let first = match (&self.tenure, self.lease) {
            (Some(tenure), _) if tenure.gate.state() == GateState::Open => self.options.own,
            (None, Lease::RenewedBy(holder)) if holder != wanted => holder,
            (None, Lease::MayPass) => wanted,
            _ => return None,
        };
        let is_missed = matches!(self.options.layout, Layout::Routed { .. })
            && self.links[wanted].is_missed(self.number, greetings_in(self.options.lease));
        self.fit(first).find(|&host| is_missed && host != wanted)
    }

    /// The hosts at which packets may enter, from `first` on.
    fn fit(&self, first: usize) -> impl Iterator<Item = usize> {
        let hosts = (0..HOSTS).map(move |step| (first + step) % HOSTS);
        hosts.filter(move |&host| self.defect(host).is_none())
    }

    /// Our own, or else the latest that a relay knows.
    fn placement(&self) -> Option<Placement> {
        let answering = (0..HOSTS).filter(|&host| !self.is_silent(host));
        let heard = answering.filter_map(|host| self.links[host].answer.as_ref()?.placement);
        let own = self.tenure.as_ref().and_then(|tenure| tenure.placement);
        own.or_else(|| heard.max_by_key(|it| it.version))
    }

    fn decide(&mut self, now: Time) {
        let fit = Vec::from_iter(self.fit(self.options.own));
        let answering = (0..HOSTS).filter(|&host| !self.is_silent(host)).count();
        let has_heard_all = answering == HOSTS || self.number > greetings_in(self.options.lease);
        let known = self.placement().or(has_heard_all.then(Placement::default));
        let asking = known.map(|it| it.asking);
        let claims = |it: &Answer| it.claims && it.placement.map(|it| it.asking) == asking;
        let heir = fit.iter().copied().find(|&host| self.links[host].says(claims));
        let kept = from_fn(|host| !self.is_lost(host));
        let answers = from_fn(|host| !self.is_silent(host));

        let Some(tenure) = &mut self.tenure else { return };
        if !tenure.is_leaving && tenure.gate.is_leaving() {
            (tenure.is_leaving, self.has_news) = (true, true);
        }
        // An instance that is parked may be the one that is cut off.
        let is_parked = tenure.gate.state() != GateState::Open;
        if is_parked || answering < 2 && tenure.failed.is_none() {
            tenure.routed.iter_mut().for_each(|routed| routed.excuse(now));
        }
        let Some(known) = known.filter(|_| !is_parked) else { return };
        let version = (tenure.epoch, self.number);
        let mut placement = Placement { version, asking: kept, ..Placement::default() };
        if let Layout::Routed { is_translated } = self.options.layout {
            let routed =
                tenure.routed.get_or_insert_with(|| Routed::inherit(now, known, is_translated));
            heir.into_iter().for_each(|host| routed.want(now, host));
            // Each host gets one try, in case the fault is the last one's own.
            let untried = |host: &usize| tenure.failed.is_none_or(|hosts| !hosts[*host]);
            let untried = Vec::from_iter(fit.iter().copied().filter(untried));
            let stalled = self.judged.stalled.map(|it| it || tenure.failed.is_some());
            routed.decide(now, if untried.is_empty() { &fit } else { &untried }, stalled);
            placement.asking = from_fn(|host| routed.wanted == Some(host));
            (placement.carrier, placement.is_moving) =
                (routed.carrier, routed.moving_since.is_some());
            (placement.is_gone, placement.passes_knocks) = (routed.is_gone, routed.passes_knocks());
        }
        if self.options.layout == Layout::Anycast {
            placement.asking = tenure.anycast.decide(now, known.asking, &fit, answers);
        }
        self.has_news |= placement.asking != known.asking;
        tenure.placement = Some(placement);
    }

    fn routed(&self) -> Option<&Routed> {
        self.tenure.as_ref()?.routed.as_ref()
    }

    fn is_silent(&self, host: usize) -> bool {
        self.links[host].is_silent(self.number, greetings_in(self.options.lease))
    }

    fn defect(&self, host: usize) -> Option<Defect> {
        self.relays_defect(host).or(self.judged.barred[host])
    }

    fn relays_defect(&self, host: usize) -> Option<Defect> {
        let link = &self.links[host];
        let is_stopping =
            link.says(|it| it.is_stopping) || self.is_stopping && host == self.options.own;
        (self.is_silent(host).then_some(Defect::Silent))
            .or(link.is_narrow().then_some(Defect::Narrow))
            .or(is_stopping.then_some(Defect::Stopping))
    }

    /// A proxy cuts the connections of a host that withdraws, so a pause or a restart loses no path.
    fn is_lost(&self, host: usize) -> bool {
        self.links[host].unanswered(self.number) > greetings_in(self.options.lost_after)
            || self.links[host].says(|it| it.is_vanishing)
            || self.judged.barred[host] == Some(Defect::NoUplink)
            || matches!(self.defect(host), Some(Defect::Narrow | Defect::Stalled))
    }

    /// Whether peers should be dialled on `path`, and stay so.
    pub fn takes_dials(&self, path: usize) -> bool {
        self.options.layout != Layout::Fixed
            || !matches!(self.judged.barred[path], Some(Defect::NoUplink | Defect::CallersOnly))
    }

    /// The host through which the packets of `path` pass both ways, or those of an anycast lane leave.
    pub fn carrier(&self, now: Time, path: usize) -> Option<usize> {
        let serves =
            |&host: &usize| !self.is_silent(host) && self.links[host].says(|it| it.is_served);
        if self.options.layout == Layout::Fixed {
            return Some(path).filter(serves).filter(|_| !self.is_lost(path));
        }
        if self.options.layout == Layout::Anycast {
            let asking = self.tenure.as_ref()?.placement?.asking;
            return anycast::exit((path, self.options.own), asking, serves);
        }
        let routed = self.routed()?;
        routed.present().filter(serves).or(routed.presumed(now).filter(serves))
    }

    /// How many paths there are.
    pub fn paths(&self) -> usize {
        if self.options.layout == Layout::Fixed { HOSTS } else { 1 }
    }

    /// The state of one of them.
    pub fn state(&self, now: Time, path: usize) -> PathState {
        let placement = self.tenure.as_ref().and_then(|tenure| tenure.placement);
        let is_withdrawn = placement.is_some_and(|it| !it.asking[path]);
        match self.carrier(now, path) {
            Some(_) => PathState::Carrying,
            None if is_withdrawn && self.options.layout == Layout::Fixed => PathState::Lost,
            None => PathState::Dark,
        }
    }

    /// What to show an operator.
    pub fn view(&self, now: Time) -> View {
        let is_proven = |host| self.routed().is_none_or(|it| it.present() == Some(host));
        let carries = |host| {
            !self.has_failed()
                && is_proven(host)
                && (0..HOSTS).any(|path| self.carrier(now, path) == Some(host))
        };
        View {
            defects: from_fn(|host| self.defect(host)),
            asking: self.placement().unwrap_or_default().asking,
            carrying: from_fn(carries),
            moving_for: self.routed().and_then(|it| it.moving_since).map(|since| now.since(since)),
            slow_moves: self.routed().map_or(0, |it| it.slow_moves),
            hears_knocks: self.routed().is_some_and(|it| it.hears_knocks),
        }
    }
}

fn greetings_in(span: Duration) -> u64 {
    span.as_millis().div_ceil(LOOK_EVERY.as_millis()) as u64
}
