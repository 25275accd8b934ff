//! On the active, lets the log forget the segments of history that the hosts' disks hold.
//!
//! It waits for all three for as long as it can afford to. Then it has a store member stand in for
//! an instance that is away, and failing that, takes the word of two hosts. Arbiters stand in at once.

use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_history::deposit::Deposit;
use picket_history::{History, Saving, Tip};
use picket_log::Log;

use super::deposits;
use crate::instance::Instance;

const CHECK_EVERY: Duration = Duration::from_millis(500);
const POLL_EVERY: Duration = Duration::from_millis(20);
const MOST_UNSAVED: usize = 32;
/// A checkpoint repeats the unsaved segments in one record, and every payment waits behind it.
const MOST_IN_AN_IMAGE: usize = 2;
/// How many segments a store member is handed before the log is told.
const HANDED_AT_ONCE: usize = 8;
/// A member that takes longer over those gets fewer, and is passed over if two hosts hold them.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(5);
const COMMIT_WITHIN: Duration = Duration::from_secs(3);
/// A checkpoint goes ahead if no segment has left the log for this long.
const STUCK_AFTER: Duration = Duration::from_secs(20);

pub fn keep(instance: &Instance) {
    let journal = &instance.active.wait().journal;
    let (log, quota_mb) = (&journal.log, instance.config.store.quota_mb);
    let mut hosts = Cluster { instance, log, refusals: [None, None], first: 0 };
    loop {
        let most = most_unsaved(quota_mb, log.wants_checkpoint(), log.is_short_of_room());
        let saving = match instance.hosts.arbiters().is_empty() {
            true => saving(&mut hosts, most),
            false => saving_with_arbiters(&mut hosts, most),
        };
        if let Some(Saving::OnMajority(number)) = saving {
            tracing::error!(number, "history is on two machines only; bring back a third");
        }
        if let Some(Saving::Everywhere(number) | Saving::OnMajority(number)) = saving {
            journal.history_saved(number);
        }
        if saving.is_none() || hosts.history().unsaved_segments() <= most {
            sleep(CHECK_EVERY);
        }
    }
}

/// Gives the log time to forget what would make the history's image long.
pub fn await_short_image(instance: &Instance, log: &Log) {
    let state = &instance.history.state;
    let saved = || state.lock().as_ref().map_or(0, History::saved_segments);
    let sealed = state.lock().as_ref().map_or(0, |history| history.tip().number);
    // No peer is read while the log is pressed for room, so nothing is gained then.
    let is_over = || {
        saved() + MOST_IN_AN_IMAGE as u64 >= sealed
            || log.is_pressed_for_room()
            || !log.wants_checkpoint()
    };
    while !is_over() {
        let before = saved();
        if !within(STUCK_AFTER, || is_over() || saved() > before) {
            break;
        }
    }
}

fn within(limit: Duration, is_so: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !is_so() {
        if began.elapsed() >= limit {
            return false;
        }
        sleep(POLL_EVERY);
    }
    true
}

/// How many segments the log can afford to carry. A state of a quarter of the quota stops forwards.
fn most_unsaved(quota_mb: u64, wants_checkpoint: bool, is_short_of_room: bool) -> usize {
    let most = if wants_checkpoint { MOST_IN_AN_IMAGE } else { MOST_UNSAVED };
    if is_short_of_room { 0 } else { most.min(quota_mb as usize / 16) }
}

/// This host and the other two, which are numbered 0 and 1.
trait Hosts {
    fn history(&self) -> History;
    /// What each instance that answers holds, this one first.
    fn held(&mut self) -> [Option<Tip>; 3];
    fn rest(&mut self);
    /// Whether its store member may be handed the segments that are sealed by now.
    fn is_member_ready(&mut self, other: usize) -> bool;
    fn hand_over(&mut self, other: usize, parcel: Vec<u8>) -> bool;
    /// The one whose member is tried first.
    fn first(&mut self) -> &mut usize;
    /// How many of these segments, from the first on, each arbiter has once it has been offered them.
    fn deposit(&mut self, tips: &[Tip]) -> Vec<usize>;
}

/// Any three machines are as good as the three hosts. Two are enough only past `most`.
fn saving_with_arbiters(hosts: &mut impl Hosts, most: usize) -> Option<Saving> {
    let mut numbers = match saving(hosts, 0) {
        Some(Saving::OnMajority(number)) => vec![number; 2],
        None if hosts.history().unsaved_segments() > 0 => {
            let (held, history) = (hosts.held().into_iter().flatten(), hosts.history());
            vec![held.filter(|tip| history.carries(tip)).map(|tip| tip.number).max()?]
        }
        settled => return settled,
    };
    let history = hosts.history();
    let tips = Vec::from_iter(history.unsaved_tips().filter(|tip| tip.number <= numbers[0]));
    let last = |count| tips[..count].last().map(|tip: &Tip| tip.number);
    numbers.extend(hosts.deposit(&tips).into_iter().filter_map(last));
    numbers.sort_unstable_by(|a, b| b.cmp(a));
    let can_wait = |saved| history.tip().number - saved <= most as u64;
    match numbers[..] {
        [_, two, three, ..] if three == two || can_wait(three) => Some(Saving::Everywhere(three)),
        [_, two, ..] if !can_wait(history.saved_segments()) => Some(Saving::OnMajority(two)),
        _ => None,
    }
}

fn saving(hosts: &mut impl Hosts, most: usize) -> Option<Saving> {
    let mut held = (hosts.history().unsaved_segments() > 0).then(|| hosts.held())?;
    // A silent host makes `held` slow, and the others' answers may name segments sealed meanwhile.
    let history = hosts.history();
    let saving = history.saving(&held, most);
    if matches!(saving, Some(Saving::Everywhere(_))) || history.unsaved_segments() <= most {
        return saving;
    }
    if held.iter().all(Option::is_some) {
        // The third may be only a moment behind.
        hosts.rest();
        return by_instances(hosts, most);
    }
    let holds_any = |held: &Option<Tip>| held.is_some_and(|tip| history.carries(&tip));
    let (needs_both, first) = (!held.iter().any(holds_any), *hosts.first());
    for other in [first, 1 - first] {
        let held = &mut held[1 + other];
        if held.is_none() && hosts.is_member_ready(other) {
            let began = Instant::now();
            for (tip, parcel) in history.parcels().take(HANDED_AT_ONCE) {
                if !hosts.hand_over(other, parcel) {
                    break;
                }
                *held = Some(tip);
                match began.elapsed() >= HAND_OVER_WITHIN {
                    true if saving.is_some() => return by_instances(hosts, most),
                    true => break,
                    false => {}
                }
            }
        }
        if needs_both && !holds_any(held) {
            // Until this one takes some, the other would be handed the same ones in vain.
            *hosts.first() = other;
            return None;
        }
    }
    history.saving(&held, most)
}

fn by_instances(hosts: &mut impl Hosts, most: usize) -> Option<Saving> {
    let held = hosts.held();
    hosts.history().saving(&held, most)
}

struct Cluster<'a> {
    instance: &'a Instance,
    log: &'a Log,
    refusals: [Option<String>; 2],
    first: usize,
}

impl Hosts for Cluster<'_> {
    fn history(&self) -> History {
        self.instance.history.snapshot()
    }

    fn held(&mut self) -> [Option<Tip>; 3] {
        let [second, third] = self.instance.hosts.history_held();
        [Some(self.instance.history.archive.held()), second, third]
    }

    fn rest(&mut self) {
        sleep(CHECK_EVERY);
    }

    fn is_member_ready(&mut self, other: usize) -> bool {
        self.instance.hosts.is_member_up(&self.instance.config, other) && self.has_committed()
    }

    fn hand_over(&mut self, other: usize, parcel: Vec<u8>) -> bool {
        let Instance { config, hosts, .. } = self.instance;
        let began = Instant::now();
        let refusal = hosts.hand_over_segment(config, other, parcel).err().map(|it| it.to_string());
        // Commits need a slow link too.
        sleep(began.elapsed().min(CHECK_EVERY));
        if let Some(why) = refusal.as_ref().filter(|_| refusal != self.refusals[other]) {
            let host = config.host.others()[other];
            tracing::warn!(
                "{host}'s instance is away, and its store member keeps no history: {why}"
            );
        }
        self.refusals[other] = refusal;
        self.refusals[other].is_none()
    }

    fn first(&mut self) -> &mut usize {
        &mut self.first
    }

    fn deposit(&mut self, tips: &[Tip]) -> Vec<usize> {
        // An arbiter is asked for a segment by its number, so it must get none that never commits.
        let files = tips.iter().copied().map(Deposit::Segment);
        let files = if self.has_committed() { files.collect() } else { Vec::new() };
        let taken = |arbiter| {
            let began = Instant::now();
            let mut outcomes = deposits::supply(self.instance, arbiter, &files);
            let next = || (began.elapsed() < HAND_OVER_WITHIN).then(|| outcomes.next()?.ok())?;
            std::iter::from_fn(next).count()
        };
        self.instance.hosts.arbiters().iter().map(taken).collect()
    }
}

impl Cluster<'_> {
    /// Waits for all that is sealed by now. A successor may seal another segment in place of one that
    /// never committed.
    fn has_committed(&self) -> bool {
        let (gate, tail) = (self.log.gate(), self.log.tail());
        within(COMMIT_WITHIN, || gate.committed() >= tail)
    }
}

#[cfg(test)]
mod tests {
    use picket_history::{Change, Entry};

    use super::*;

    /// Each other host is an instance that holds everything, or else a member that takes so many
    /// segments, or else off.
    #[derive(Clone, Copy)]
    enum Host {
        Running,
        /// An instance that holds nothing until the active has rested.
        Late,
        Member(usize),
        /// A member that takes none.
        Full,
        Off,
    }

    struct Mock {
        history: Option<History>,
        others: [Host; 2],
        handed: [usize; 2],
        seals_while_asked: usize,
        own: Host,
        /// How many segments each takes.
        arbiters: [usize; 2],
        first: usize,
    }

    impl Mock {
        fn new(segments: usize, others: [Host; 2]) -> Self {
            let history = Some(History::default());
            let (own, handed) = (Host::Running, [0; 2]);
            let mut mock = Self {
                history,
                others,
                handed,
                seals_while_asked: 0,
                own,
                arbiters: [0; 2],
                first: 0,
            };
            mock.seal(segments);
            mock
        }

        fn seal(&mut self, segments: usize) {
            for _ in 0..segments {
                let entry = Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] };
                History::apply(&mut self.history, Change::Add(entry));
            }
        }
    }

    impl Hosts for Mock {
        fn history(&self) -> History {
            self.history.clone().unwrap()
        }

        fn held(&mut self) -> [Option<Tip>; 3] {
            self.seal(self.seals_while_asked);
            [self.own, self.others[0], self.others[1]].map(|host| match host {
                Host::Running => Some(self.history().tip()),
                Host::Late => Some(Tip::default()),
                Host::Member(_) | Host::Full | Host::Off => None,
            })
        }

        fn rest(&mut self) {
            let is_late = |host: &&mut Host| matches!(host, Host::Late);
            self.others.iter_mut().filter(is_late).for_each(|host| *host = Host::Running);
        }

        fn is_member_ready(&mut self, other: usize) -> bool {
            !matches!(self.others[other], Host::Off)
        }

        fn hand_over(&mut self, other: usize, _: Vec<u8>) -> bool {
            let taken = match self.others[other] {
                Host::Member(taken) => taken,
                Host::Full => return false,
                _ => panic!("it waits for a host"),
            };
            // A member that has refused one segment would take the next.
            self.handed[other] += 1;
            self.handed[other] != taken + 1
        }

        fn first(&mut self) -> &mut usize {
            &mut self.first
        }

        fn deposit(&mut self, tips: &[Tip]) -> Vec<usize> {
            self.arbiters.map(|taken| taken.min(tips.len())).into()
        }
    }

    #[test]
    fn with_arbiters_a_segment_leaves_the_log_for_three_machines_or_if_it_must_for_two() {
        let (three, two) = (|it| Some(Saving::Everywhere(it)), |it| Some(Saving::OnMajority(it)));
        for (second, arbiters, can_wait, cannot) in [
            (Host::Running, [0, 9], three(5), three(5)),
            (Host::Running, [1, 2], three(2), two(5)),
            (Host::Running, [0, 0], None, two(5)),
            (Host::Off, [9, 9], three(5), three(5)),
            (Host::Off, [9, 0], None, two(5)),
            (Host::Off, [0, 0], None, None),
        ] {
            let mut hosts = Mock { arbiters, ..Mock::new(5, [second, Host::Off]) };
            assert_eq!(
                [5, 2].map(|most| saving_with_arbiters(&mut hosts, most)),
                [can_wait, cannot]
            );
        }
    }

    #[test]
    fn segments_that_are_sealed_while_a_host_is_silent_count() {
        let mut hosts = Mock::new(40, [Host::Running, Host::Off]);
        hosts.seals_while_asked = 1;
        assert_eq!(saving(&mut hosts, MOST_UNSAVED), Some(Saving::OnMajority(41)));
    }

    #[test]
    fn with_both_other_instances_away_the_log_forgets_only_what_their_members_have_taken() {
        for (others, expected) in [
            ([Host::Member(0), Host::Member(0)], None),
            ([Host::Member(0), Host::Member(3)], Some(Saving::OnMajority(3))),
            ([Host::Off, Host::Member(9)], Some(Saving::OnMajority(8))),
            ([Host::Member(9), Host::Member(9)], Some(Saving::Everywhere(8))),
        ] {
            assert_eq!(saving(&mut Mock::new(37, others), MOST_UNSAVED), expected);
        }
    }

    #[test]
    fn a_member_is_not_handed_the_same_segments_again_while_no_second_host_takes_any() {
        for (taker, third) in [(0, Host::Off), (0, Host::Full), (0, Host::Late), (1, Host::Full)] {
            let mut hosts = Mock { own: Host::Late, ..Mock::new(9, [third; 2]) };
            hosts.others[taker] = Host::Member(99);
            (0..3).for_each(|_| assert_eq!(saving(&mut hosts, 4), None));
            assert!(hosts.handed[taker] <= HANDED_AT_ONCE, "{:?}", hosts.handed);

            hosts.others[1 - taker] = Host::Member(99);
            assert_eq!(saving(&mut hosts, 4), Some(Saving::OnMajority(8)));
            (hosts.own, hosts.others[1 - taker]) = (Host::Running, Host::Off);
            assert_eq!(saving(&mut hosts, 4), Some(Saving::OnMajority(8)));
        }
    }

    #[test]
    fn two_hosts_are_enough_only_if_the_log_cannot_wait_and_the_third_takes_nothing() {
        for (third, most, expected) in [
            (Host::Off, 5, None),
            (Host::Off, 4, Some(Saving::OnMajority(5))),
            (Host::Member(0), 4, Some(Saving::OnMajority(5))),
            (Host::Member(9), 4, Some(Saving::Everywhere(5))),
            (Host::Late, 4, Some(Saving::Everywhere(5))),
        ] {
            assert_eq!(saving(&mut Mock::new(5, [Host::Running, third]), most), expected);
        }
    }

    #[test]
    fn the_log_carries_few_segments_in_a_small_store_or_into_a_checkpoint() {
        assert_eq!([16, 64, 2_048].map(|mb| most_unsaved(mb, false, false)), [1, 4, 32]);
        assert_eq!([16, 64, 2_048].map(|mb| most_unsaved(mb, true, false)), [1, 2, 2]);
        assert_eq!(most_unsaved(2_048, false, true), 0);
    }
}
