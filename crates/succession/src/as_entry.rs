//! Whether peers' packets should enter at a host. What all hosts share says nothing of any.

use std::array::from_fn;
use std::time::Duration;

use picket_log::Time;
use serde::{Deserialize, Serialize};

use crate::judge::lately;
use crate::seen::CONVINCING_TESTS;
use crate::stalls::{MOST_PEERS, SOME_PEERS, share};
use crate::timers::*;
use crate::{Connection, Flow, HOSTS, Hearing, HostVerdict, Judge, Seen, Stalls};

/// A link is clean up to so many lost greetings, and lossy from so many on.
const CLEAN: u8 = 1;
const LOSSY: u8 = 6;

/// Why packets should not enter at a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Defect {
    /// Its relay has not answered for a lease, or keeps taking longer.
    Silent,
    /// Only small datagrams reach its relay, or come back.
    Narrow,
    /// It reaches no peer, though another host does.
    NoUplink,
    /// Its service is about to stop.
    Stopping,
    /// Packets, or the large ones, were lately lost between it and most of its peers.
    Stalled,
    /// Its dials reach no peer, though callers get through, as from a proxy.
    CallersOnly,
    /// It lately lost many packets to or from peers, where another host lost none.
    Lossy,
    /// Its link to this host loses many, or both of its links do.
    LossyLink,
}

impl Defect {
    /// Otherwise the host still serves some, and so is better than none.
    pub(crate) fn is_sure(self) -> bool {
        !matches!(self, Self::Stalled | Self::Lossy | Self::LossyLink)
    }
}

/// What an instance's tunnel has measured.
#[derive(Clone, Debug, Default)]
pub struct Relays {
    /// Whether a connection ends with its entry.
    pub are_fixed: bool,
    /// Whether the routed address is on the move, or has only just arrived.
    pub is_moving: bool,
    /// Whether that takes so long that payments depend on the active's own uplink.
    pub is_stuck: bool,
    /// The relays that are silent, narrow or stopping.
    pub lacking: [bool; HOSTS],
    /// Of each host.
    pub flows: [Flow; HOSTS],
    /// How many of the last second's greetings from each host to each relay were lost.
    pub lost: [[u8; HOSTS]; HOSTS],
}

/// Something that comes and goes: when it began, and when it last showed.
#[derive(Clone, Copy, Default)]
struct Spell(Option<(Time, Time)>);

impl Spell {
    fn note(&mut self, now: Time, shows: bool, ends_after: Duration) {
        let since = self.since(now, ends_after);
        self.0 = if shows { Some((since.unwrap_or(now), now)) } else { self.0 };
    }

    fn since(self, now: Time, ends_after: Duration) -> Option<Time> {
        self.0.filter(|(_, last)| now <= *last + ends_after).map(|(first, _)| first)
    }
}

#[derive(Default)]
struct Entry {
    /// Its tests that reach no peer. They stand while its instance restarts.
    failing: Spell,
    lacking_since: Option<Time>,
    stalled_since: Option<Time>,
    losing: Spell,
    lossy_link: Spell,
    /// Why it was last avoided, until when, and how often in a row before.
    sentence: Option<(Defect, Time, usize)>,
}

impl Entry {
    fn avoided(&self, now: Time) -> Option<Defect> {
        self.sentence.filter(|(_, until, _)| now < *until).map(|(defect, ..)| defect)
    }

    fn note_tests(&mut self, now: Time, seen: &Seen, is_any_up: bool) {
        if !seen.tests.is_empty() {
            let (run, since) =
                (seen.run(|it| it.peers == Some(0.0)), self.failing.since(now, KEPT_FOR));
            self.failing.0 = run.map(|run| (since.unwrap_or(now - run.first), now - run.last));
        }
        let is_failing = self.failing.since(now, KEPT_FOR).is_some_and(|at| now >= at + CONVINCING);
        self.lacking_since = (is_failing && is_any_up).then(|| self.lacking_since.unwrap_or(now));
    }
}

/// What the judge remembers of the hosts as entries.
#[derive(Default)]
pub(crate) struct Entries {
    hosts: [Entry; HOSTS],
    /// How many have been avoided since most connections last moved.
    tried: usize,
    /// When a host was last left for its stalls. They take a while to end at the next.
    left_stalled: Option<Time>,
}

impl Entries {
    /// For how long a host has been losing peers' packets, if one is that is not yet avoided.
    pub fn suspected_for(&self, now: Time) -> Option<Duration> {
        let is_suspect = |it: &&Entry| {
            it.losing.since(now, 4 * LOOK_EVERY).is_some() && it.avoided(now).is_none()
        };
        self.hosts.iter().filter(is_suspect).filter_map(|it| Some(now.since(it.losing.0?.0))).min()
    }

    /// For how long `host` has been at fault for lost greetings or knocks, if it lately was.
    pub fn lossy_for(&self, now: Time, host: usize) -> Option<Duration> {
        let spell = self.hosts[host].lossy_link;
        Some(spell.0?.1.since(spell.since(now, WELL_FOR)?))
    }

    pub fn note_lossy(&mut self, now: Time, host: usize, shows: bool) {
        self.hosts[host].lossy_link.note(now, shows, WELL_FOR);
    }

    pub fn note_losing(&mut self, now: Time, host: usize, shows: bool) {
        self.hosts[host].losing.note(now, shows, LOSS_RETURNS);
    }

    /// A host where packets no longer enter shows nothing, so it is tried again, ever more rarely.
    fn avoid(&mut self, now: Time, host: usize, defect: Defect, first: Duration) {
        let is_untried = |it: &Entry| it.avoided(now).is_none() && it.stalled_since.is_none();
        let has_choice = (0..HOSTS).any(|it| it != host && is_untried(&self.hosts[it]));
        let entry = &mut self.hosts[host];
        if has_choice && entry.avoided(now).is_none() {
            let last = entry.sentence.filter(|(_, until, _)| now < *until + APART);
            let repeats = last.map_or(0, |(.., repeats)| repeats + 1);
            entry.sentence = Some((defect, now + backed_off(first, repeats), repeats));
            self.tried += 1;
            self.left_stalled = (defect == Defect::Stalled).then_some(now).or(self.left_stalled);
        }
    }
}

impl Judge {
    pub(crate) fn judge_as_entries(
        &mut self,
        now: Time,
        seen: &[Seen; HOSTS],
        verdicts: &mut [HostVerdict; HOSTS],
    ) {
        let Some(relays) = self.relays.clone() else { return self.judge_on_segment(now, seen) };
        self.judge_stalls(now, seen, &relays);
        let is_up = |seen: &Seen| {
            let reached = seen.tests.iter().take_while(|(_, test)| test.peers > Some(0.0));
            reached.count() >= CONVINCING_TESTS
        };
        for (host, verdict) in verdicts.iter_mut().enumerate() {
            self.judge_loss(now, host, &relays);
            self.entries.hosts[host].note_tests(now, &seen[host], seen.iter().any(is_up));
            let entry = &self.entries.hosts[host];
            // Only a receipt excuses failed tests: any, or for dials a dialled peer's.
            let out_since = |receipt: Time| Some(entry.lacking_since?.max(receipt + EXCUSED_FOR));
            let [out, dials_out] = relays.flows[host].receipts.map(out_since);
            let outlasted = if relays.are_fixed { CUT_OUTLASTED } else { Duration::ZERO };
            let is_past = |since: Option<Time>, wait| since.is_some_and(|at| now >= at + wait);
            let has_lossy_link = !relays.are_fixed && self.entries.lossy_for(now, host).is_some();
            verdict.lacks_relay = relays.lacking[host];
            verdict.defect = (is_past(out, outlasted).then_some(Defect::NoUplink))
                .or(entry.avoided(now))
                .or(has_lossy_link.then_some(Defect::LossyLink))
                .or((relays.are_fixed && is_past(dials_out, outlasted))
                    .then_some(Defect::CallersOnly));
            verdict.is_mending =
                is_past(dials_out, Duration::ZERO) && !is_past(dials_out, outlasted);
        }
        let without_source = seen[self.own].run(|test| !test.has_source);
        verdicts[self.own].is_mending = (relays.is_moving
            || verdicts.iter().any(|it| it.is_mending))
            && !relays.is_stuck
            && without_source.is_none_or(|run| run.first < LONGEST_WITHOUT_SOURCE);
    }

    /// Another host is at fault for its link to this one, if ours to the third is clean. This host is
    /// at fault for both of its links, if the third link is clean. If it loses even the greetings to its
    /// own relay, it is only busy.
    fn judge_loss(
        &mut self,
        now: Time,
        host: usize,
        Relays { lost, flows, are_fixed, is_moving, .. }: &Relays,
    ) {
        let (own, [next, last]) = (self.own, self.others());
        let has_lossy_link = lost[own][own] <= CLEAN
            && match [lost[own][next], lost[own][last]] {
                [one, other] if host == own => {
                    one.min(other) >= LOSSY && lost[next][last].max(lost[last][next]) <= CLEAN
                }
                [one, other] => lost[own][host] >= LOSSY && one.min(other) <= CLEAN,
            };
        // Answers go where the address still is, and what has waited for it is then sent again.
        let loses = !are_fixed && !is_moving && flows[host].loses(now);
        self.entries.note_lossy(now, host, has_lossy_link);
        self.entries.note_losing(now, host, loses);
        let entry = &self.entries.hosts[host];
        let is_blamed = lately(now, &self.hearing).is_some_and(|it| Hearing::blames(it, host));
        if loses && is_blamed && entry.losing.0.is_some_and(|(since, _)| now >= since + LOSING) {
            self.entries.avoid(now, host, Defect::Lossy, LOSSY_HOLD);
        }
    }

    /// Dark peers may be gone for every host. They count against one only while another has reached most
    /// peers in all its tests, and most such peers are among them. With nobody to try, each other host
    /// gets one turn. A shut gate darkens every connection. Giving up a fixed entry ends its connections,
    /// so it gets no such turn, outlasts a short cut, and stays for callers that are mostly sound.
    fn judge_stalls(&mut self, now: Time, seen: &[Seen; HOSTS], relays: &Relays) {
        let (connections, entries) = (&self.connections, &mut self.entries);
        let is_any_avoided = entries.hosts.iter().any(|it| it.avoided(now).is_some());
        let (stalls, is_moving) =
            (Stalls::of(connections), connections.is_empty() && is_any_avoided);
        if !is_moving && stalls.any <= MOST_PEERS {
            entries.tried = 0;
        }
        let is_at_fault: [bool; HOSTS] = from_fn(|host| {
            let is_there = |it: &Connection| it.entry == Some(host);
            let there = Vec::from_iter(connections.iter().copied().filter(is_there));
            let dialable = Vec::from_iter(there.iter().copied().filter(|it| it.has_address));
            let is_witness = |seen: &Seen| {
                let tests = seen.tests.iter().map(|(_, test)| test);
                match tests.clone().filter_map(|test| test.peers).reduce(f32::min) {
                    Some(share) => share.min(Stalls::of(&dialable).any) > MOST_PEERS,
                    // Without a source, a host reports its tests before it has loaded its peers.
                    None if relays.are_fixed => false,
                    None => entries.tried < 2 && tests.clone().any(|test| test.has_source),
                }
            };
            let callers = Vec::from_iter(there.iter().copied().filter(|it| it.is_caller));
            let serves_callers =
                callers.iter().any(|it| !it.is_dark) && Stalls::of(&callers).any <= MOST_PEERS;
            // An anycast address that is dark at all its hosts has lost its routes.
            let mut elsewhere =
                connections.iter().filter(|it| it.entry.is_some_and(|at| at != host));
            let is_shared = elsewhere.clone().next().is_some() && elsewhere.all(|it| it.is_dark);
            let counts_dark = !(if relays.are_fixed { serves_callers } else { is_shared })
                && self.parked_since.is_none()
                && (0..HOSTS).any(|other| other != host && is_witness(&seen[other]));
            let is_stalled = |it: &Connection| it.is_narrow || it.is_dark && counts_dark;
            share(&there, is_stalled) > MOST_PEERS
                && share(connections, |it| is_stalled(it) && is_there(it)) > SOME_PEERS
        });
        for (entry, is_at_fault) in entries.hosts.iter_mut().zip(is_at_fault) {
            entry.stalled_since = is_at_fault.then(|| entry.stalled_since.unwrap_or(now));
        }
        let may_be_old = |since| entries.left_stalled.is_some_and(|at| since < at + RECOVERY);
        let patience = |since| match stalls.narrow > SOME_PEERS {
            true if may_be_old(since) => RECOVERY,
            false if relays.are_fixed => CONVINCING + CUT_OUTLASTED,
            _ => CONVINCING,
        };
        let is_lasting = |it: &Entry| it.stalled_since.is_some_and(|at| now >= at + patience(at));
        if let Some(host) =
            entries.hosts.iter().position(|it| is_lasting(it) && it.avoided(now).is_none())
        {
            entries.avoid(now, host, Defect::Stalled, FIRST_HOLD);
        }
    }
}
