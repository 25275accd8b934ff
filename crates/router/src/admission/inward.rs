//! The first step: an incoming HTLC waits until its own channel has room, and is then routed.
//!
//! It cannot be declined, but nothing is at stake until the node has given something for it.

use std::time::Duration;

use picket_channel::{
    Channel, ChannelKey, Direction, Failure, FailureCode, HtlcId, IncomingHtlc, Preimage, Route,
    Source,
};
use picket_history::Reason;

use super::gauge::{Gauge, is_at_stake};
use super::interceptor::{Hearing, Interception};
use super::peers::Quota;
use super::verdict::Verdict;
use super::{Admission, Cause, Context, Grounds, Limit, longest_wait};
use crate::{Directory, State};

/// One channel's unrouted HTLCs, in order of id.
#[derive(Default)]
pub(super) struct Line(Vec<Unrouted>);

pub(super) struct Unrouted {
    id: HtlcId,
    pub since: Duration,
    pub origin: Origin,
    /// A doubt holds it, and no tool can be asked about it.
    pub is_in_doubt: bool,
    /// It has its room, and waits only for the interceptor.
    pub is_admitted: bool,
    pub hearing: Hearing,
    /// Until when the tip at the question is enough to collect it on. Parked time counts.
    pub tip_holds_until: Duration,
    /// What held it up at its last try.
    limit: Option<Limit>,
}

/// How an HTLC comes into the line.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// It has just been locked in.
    New,
    /// That was before the takeover.
    Inherited,
    /// A predecessor has also admitted it, and asked a tool about it.
    Asked,
}

impl Line {
    pub fn find(&self, id: HtlcId) -> Option<&Unrouted> {
        self.0.binary_search_by_key(&id, |it| it.id).ok().map(|at| &self.0[at])
    }

    /// When each came that waits for room.
    pub fn held_up_since(&self) -> impl Iterator<Item = Duration> {
        self.0.iter().filter(|it| !it.is_admitted && !it.is_in_doubt).map(|it| it.since)
    }

    pub fn find_mut(&mut self, id: HtlcId) -> Option<&mut Unrouted> {
        self.0.binary_search_by_key(&id, |it| it.id).ok().map(|at| &mut self.0[at])
    }
}

/// What to do with an HTLC that has left the line.
pub(crate) enum Decision {
    /// Act on its onion. It has waited so long.
    Route(Duration),
    /// Collect it with the interceptor's preimage.
    Settle(Preimage),
    Fail(Failure, Cause),
}

impl Admission {
    /// Takes an HTLC that is locked in.
    pub fn receive(&mut self, source: Source, now: Duration, origin: Origin) {
        let htlc = Unrouted {
            id: source.htlc,
            since: now,
            origin,
            is_in_doubt: false,
            is_admitted: origin == Origin::Asked,
            hearing: Hearing::default(),
            tip_holds_until: Duration::ZERO,
            limit: None,
        };
        self.inward.entry(source.channel).or_default().0.push(htlc);
        self.note_changed(source.channel);
    }

    pub fn unrouted(&self, key: ChannelKey) -> impl Iterator<Item = HtlcId> {
        self.inward.get(&key).into_iter().flat_map(|line| &line.0).map(|it| it.id)
    }

    /// Those of them that a tool has been asked about since the takeover.
    pub fn asked(&self, key: ChannelKey) -> impl Iterator<Item = HtlcId> {
        let line = self.inward.get(&key).into_iter().flat_map(|line| &line.0);
        line.filter(|it| matches!(it.hearing, Hearing::Asked(_))).map(|it| it.id)
    }

    pub fn is_unrouted(&self, source: Source) -> bool {
        self.inward.get(&source.channel).and_then(|line| line.find(source.htlc)).is_some()
    }

    /// Has every line try again. One that is behind HTLCs whose next peer is awaited cannot move,
    /// so its time does not run.
    pub fn retry_incoming(&mut self, state: &State, now: Duration) {
        let is_awaited = |htlc| is_for_awaited_peer(htlc, &self.directory);
        for &key in self.inward.keys() {
            self.changed.insert(key);
            let channel = state.link(key).map(|link| &link.channel);
            if channel.into_iter().flat_map(Channel::incoming).any(is_awaited) {
                self.paces.entry((key, Direction::Incoming)).or_default().resumed_at = now;
            }
        }
    }

    /// Counts the channel's HTLCs afresh, and tries its line. Those `in_doubt`, which are in order of
    /// id, neither go nor fail, but a tool may have them collected. The channel's peer has so many forwards `pending`.
    pub fn admit_incoming(
        &mut self,
        context: &Context,
        in_doubt: &[HtlcId],
        pending: usize,
    ) -> Vec<(HtlcId, Decision)> {
        let (key, now, mut decided) = (context.key, context.now.online, Vec::new());
        let is_held = |it: &Unrouted| in_doubt.binary_search(&it.id).is_ok();
        // Collecting is safe whatever a lost state has offered, once the HTLC itself is sure.
        let is_sure = context.link.is_some_and(|link| !link.is_in_doubt());
        for it in self.inward.get_mut(&key).into_iter().flat_map(|line| &mut line.0) {
            let has_hearing = self.interception.has_tool() || it.is_admitted;
            it.is_in_doubt = is_held(it) && !(is_sure && has_hearing);
        }
        self.gauge(context, Direction::Outgoing).publish();
        let mut gauge = self.gauge(context, Direction::Incoming);
        let mut line = self.inward.remove(&key).unwrap_or_default();
        let peer = context.channel().map(Channel::peer);
        let mut quota = Quota {
            limits: peer.map(|peer| context.settings.peer_rules.of(peer)).unwrap_or_default(),
            pending,
            refilled_at: peer.and_then(|peer| self.refilled_at.remove(&peer)).unwrap_or_default(),
        };
        let waiting = Vec::from_iter(line.0.iter().filter(|it| !it.is_admitted).map(|it| it.id));
        line.0.retain_mut(|it| {
            let htlc = context.channel().and_then(|channel| channel.incoming_htlc(it.id));
            let Some(htlc) = htlc.filter(|htlc| !htlc.is_settled()) else { return false };
            if it.is_in_doubt {
                it.since = now;
                return true;
            }
            let unfunded = gauge.unfunded;
            let decision = decide(context, htlc, it, (&mut gauge, &mut quota), &self.interception)
                .filter(|decision| !is_held(it) || matches!(decision, Decision::Settle(_)));
            if is_held(it) {
                it.since = now;
                // A lost state may have routed it, room or no room.
                if !it.is_admitted {
                    gauge.count(htlc.amount);
                }
            }
            let stays = decision.is_none();
            if stays {
                gauge.unfunded = unfunded;
            }
            if stays
                && !it.is_admitted
                && gauge.may_keep_room(htlc.amount)
                && obstacle_ahead(htlc, &self.directory).is_none()
            {
                let all = context.channel().into_iter().flat_map(Channel::incoming);
                let passed = all.filter(|other| {
                    other.id > it.id
                        && is_at_stake(other)
                        && waiting.binary_search(&other.id).is_err()
                });
                gauge.keep_room(htlc.amount, passed.map(|other| other.amount));
            }
            decided.extend(decision.map(|decision| (it.id, decision)));
            stays
        });
        self.refilled_at.extend(peer.zip(Some(quota.refilled_at).filter(|at| *at > now)));
        if !line.0.is_empty() {
            self.inward.insert(key, line);
        }
        self.put_down(gauge);
        decided
    }
}

/// Asks in turn the limits on its peer, the channel's room, and the interceptor. `None` if it waits.
/// The tool comes last because it may pay out on the question, and no limit may then undo that.
fn decide(
    context: &Context,
    htlc: &IncomingHtlc,
    it: &mut Unrouted,
    (gauge, quota): (&mut Gauge, &mut Quota),
    interception: &Interception,
) -> Option<Decision> {
    let (now, is_forward) =
        (context.now.online, matches!(htlc.route(), Some(Route::Forward { .. })));
    if !it.is_admitted {
        let may_have_been_asked = is_forward && it.may_have_been_asked(context);
        let is_spared =
            may_have_been_asked && now < it.since + longest_wait(context.settings.reconnect_wait);
        if let Some(limit) = quota.refusal(now).filter(|_| is_forward && !may_have_been_asked) {
            return Some(Decision::Fail(FailureCode::TemporaryChannelFailure.into(), limit.into()));
        }
        let verdict = match try_route(gauge, context, htlc, it.since) {
            // LDK closes a channel whose fee rate rises beside too much dust.
            Verdict::Wait(limit @ Limit::IncomingDust) => {
                Verdict::past(limit, !context.channel().is_some_and(Channel::is_rise_held))
            }
            verdict => verdict,
        };
        match verdict {
            Verdict::Wait(limit) => {
                it.limit = Some(limit);
                return None;
            }
            Verdict::Fail(_) if is_spared => return None,
            Verdict::Fail(Grounds(code, cause)) => return Some(Decision::Fail(code.into(), cause)),
            Verdict::Go => it.is_admitted = true,
        }
        if is_forward {
            gauge.note_passed(it.limit, it.since);
            quota.take(now);
        }
    }
    interception.hear(context, &gauge.directory, htlc, it)
}

fn is_for_awaited_peer(htlc: &IncomingHtlc, directory: &Directory) -> bool {
    matches!(htlc.route(), Some(Route::Forward { scid, .. }) if directory.is_awaited(*scid))
}

fn next_channel(htlc: &IncomingHtlc, directory: &Directory) -> Option<ChannelKey> {
    let Route::Forward { scid, .. } = htlc.route()? else { return None };
    directory.find(*scid).map(|(_, key)| key)
}

/// Why a forward of dust could not be offered now, if that is known.
fn obstacle_ahead(htlc: &IncomingHtlc, directory: &Directory) -> Option<Cause> {
    let Some(&Route::Forward { scid, amount, .. }) = htlc.route() else { return None };
    if directory.is_awaited(scid) {
        return Some(Reason::PeerOffline.into());
    }
    let (_, key) = directory.find(scid)?;
    let is_full = directory.burdens.lock().excludes_dust(key, amount);
    is_full.then_some(Limit::OutgoingDust.into())
}

fn try_route(
    gauge: &mut Gauge,
    context: &Context,
    htlc: &IncomingHtlc,
    since: Duration,
) -> Verdict {
    // One that its onion rejects takes no room, and routing fails it.
    let Some(code) = htlc.route().and_then(Route::refusal) else { return Verdict::Go };
    // Dust that could only wait further on leaves half of the room to dust that can move.
    if gauge.exposure.bands.crowds_dust(htlc.amount)
        && let Some(cause) = obstacle_ahead(htlc, &gauge.directory)
    {
        return match gauge.wait.for_room(since, Duration::ZERO) {
            true => Verdict::Wait(Limit::IncomingDust),
            false => Verdict::Fail(Grounds(code, cause)),
        };
    }
    let verdict = match next_channel(htlc, &gauge.directory) {
        Some(next) => gauge.admit_towards(next, htlc.amount, since),
        None => gauge.admit(htlc.amount, 100, since),
    };
    match verdict {
        Verdict::Go if context.link.is_some_and(|it| it.covers_burn(&context.settings.limits)) => {
            gauge.add(htlc.amount, since);
            Verdict::Go
        }
        Verdict::Go => Verdict::Fail(Grounds(code, Limit::Burn.into())),
        Verdict::Fail(Grounds(_, cause)) => Verdict::Fail(Grounds(code, cause)),
        wait @ Verdict::Wait(_) => wait,
    }
}
