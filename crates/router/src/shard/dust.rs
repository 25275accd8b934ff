//! The bound on a channel's dust, which both directions share.
//!
//! There is one rule: dust takes its room on both of its channels in the step that offers it, or on
//! neither. What waits holds nothing, so room is only ever held by HTLCs that need no more of it,
//! and no ring of channels can block itself. Room that comes free is kept for the oldest that lack it.
//!
//! Nothing here is logged. Each shard counts what its channels hold before it routes anything.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use picket_channel::{Channel, ChannelKey, Direction, HtlcId, IncomingHtlc, Msat, Source};

use super::Shard;
use super::exposure::is_at_stake;
use crate::mail::Letter;

/// A line is tried at every tick. Room is not kept for one that no longer asks for it.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// What an HTLC takes up on a channel where it is dust.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Need {
    channel: ChannelKey,
    amount: Msat,
    /// The channel's bound.
    most: Msat,
}

impl Need {
    pub(super) fn of(channel: &Channel, amount: Msat, most: Msat) -> Option<Self> {
        is_dust(channel, amount).then_some(Self { channel: channel.key(), amount, most })
    }
}

/// An HTLC that is about to be offered, or to be taken as a payment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub(super) source: Source,
    /// The channel in whose line it waits, and since when.
    pub(super) line: (ChannelKey, Duration),
    pub(super) incoming: Option<Need>,
    pub(super) outgoing: Option<Need>,
}

impl Request {
    pub(super) fn is_dust(&self) -> bool {
        self.incoming.is_some() || self.outgoing.is_some()
    }

    /// Whether it would fit if its channels held nothing.
    pub(super) fn can_fit(&self) -> bool {
        self.needs().all(|need| need.amount <= need.most)
    }

    /// One for each channel. A forward may leave by the one that it came over.
    fn needs(&self) -> impl Iterator<Item = Need> + use<> {
        let needs = match (self.incoming, self.outgoing) {
            (Some(one), Some(other)) if one.channel == other.channel => {
                [Some(Need { amount: one.amount + other.amount, ..other }), None]
            }
            (one, other) => [one, other],
        };
        needs.into_iter().flatten()
    }

    fn place(&self) -> (Duration, Source) {
        (self.line.1, self.source)
    }
}

/// What bears on the wait of one that found no room.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shortage {
    /// When an outage last kept the HTLCs in its way from ending.
    pub(super) outage_at: Duration,
    /// When one of them last ended.
    pub(super) moved_at: Duration,
}

/// The dust of every channel that holds some or lacks room.
#[derive(Debug, Default)]
pub(crate) struct Rooms(HashMap<ChannelKey, Room>);

#[derive(Debug, Default)]
struct Room {
    held: Msat,
    /// The incoming HTLCs that have been given a part of that.
    incoming: BTreeSet<HtlcId>,
    /// Those that lack room here, oldest first.
    wishes: BTreeMap<(Duration, Source), Wish>,
    shortage: Shortage,
}

#[derive(Debug)]
struct Wish {
    amount: Msat,
    line: ChannelKey,
    made_at: Duration,
}

impl Room {
    /// Whether `need` fits beside what is held, and what is kept for older ones.
    fn ask(&mut self, request: &Request, need: Need, now: Duration) -> bool {
        let wish = |amount| Wish { amount, line: request.line.0, made_at: now };
        let (place, mut sum) = (request.place(), self.held + need.amount);
        if sum > need.most {
            self.wishes.insert(place, wish(need.amount));
            return false;
        }
        // On its incoming channel it stays first for a moment, so that it can meet room on both.
        if need.channel == request.line.0 {
            self.wishes.remove(&place);
        }
        let fits = self.wishes.range(..place).all(|(_, older)| {
            sum += older.amount;
            sum <= need.most
        });
        // It asks only to be woken. Wishes that kept each other alive would idle an empty room.
        if !fits {
            self.wishes.entry(place).or_insert(wish(Msat::ZERO));
        }
        fits
    }
}

impl Rooms {
    /// If there is room for all that the request needs, calls `go`, and takes it if that succeeds.
    pub(super) fn take<E>(
        &mut self,
        request: &Request,
        now: Duration,
        go: impl FnOnce() -> Result<(), E>,
    ) -> Result<Result<(), E>, Shortage> {
        let mut shortage = None;
        for need in request.needs() {
            let room = self.0.entry(need.channel).or_default();
            if !room.ask(request, need, now) {
                let Shortage { outage_at, moved_at } = shortage.get_or_insert(room.shortage);
                *outage_at = room.shortage.outage_at.max(*outage_at);
                *moved_at = room.shortage.moved_at.max(*moved_at);
            }
        }
        shortage.map_or(Ok(()), Err)?;
        let verdict = go();
        for need in request.needs() {
            let room = self.0.entry(need.channel).or_default();
            room.wishes.remove(&request.place());
            if verdict.is_ok() {
                room.held += need.amount;
                if request.incoming.is_some_and(|it| it.channel == need.channel) {
                    room.incoming.insert(request.source.htlc);
                }
            }
        }
        Ok(verdict)
    }

    /// Takes what a channel holds: `incoming` dust, which counts if it has been given room, and
    /// `other` dust. Returns the lines to try again.
    fn recount(
        &mut self,
        key: ChannelKey,
        (incoming, other): (&[(HtlcId, Msat)], Msat),
        now: Duration,
    ) -> BTreeSet<ChannelKey> {
        if other == Msat::ZERO && !self.0.contains_key(&key) {
            return BTreeSet::new();
        }
        let room = self.0.entry(key).or_default();
        let counted = Vec::from_iter(incoming.iter().filter(|(id, _)| room.incoming.contains(id)));
        room.incoming = counted.iter().map(|(id, _)| *id).collect();
        let held = other + counted.iter().map(|(_, amount)| *amount).sum();
        if held >= std::mem::replace(&mut room.held, held) {
            return BTreeSet::new();
        }
        room.shortage.moved_at = now;
        room.wishes.values().map(|wish| wish.line).collect()
    }

    /// Forgets old wishes and empty rooms. Returns the channels that still lack room.
    fn review(&mut self, now: Duration) -> Vec<ChannelKey> {
        self.0.retain(|_, room| {
            room.wishes.retain(|_, wish| now < wish.made_at + KEPT_FOR);
            room.held > Msat::ZERO || !room.incoming.is_empty() || !room.wishes.is_empty()
        });
        self.0.iter().filter(|(_, room)| !room.wishes.is_empty()).map(|(key, _)| *key).collect()
    }
}

impl Shard {
    pub(super) fn dust_need(&self, channel: &Channel, amount: Msat) -> Option<Need> {
        Need::of(channel, amount, self.settings.limits.dust_for(channel.terms().capacity))
    }

    /// After a takeover: what has been `forwarded` or paid holds its room again.
    pub(super) fn resume_dust(&mut self, forwarded: &HashSet<Source>) {
        for &key in &self.deadlines.busy {
            let channel = &self.state.links[&key].channel;
            let has_gone = |it: &&IncomingHtlc| {
                it.is_settled() || forwarded.contains(&Source { channel: key, htlc: it.id })
            };
            let ids = incoming_dust(channel).filter(has_gone).map(|it| it.id).collect();
            self.directory.dust.lock().0.entry(key).or_default().incoming = ids;
            self.count_dust(key);
        }
    }

    /// Frees the room of dust that has ended. The log must have that first, or a successor could
    /// find both that dust and what another shard has offered in its place.
    pub(super) fn free_dust(&mut self) {
        let changed = std::mem::take(&mut self.turn.weighed);
        let woken = BTreeSet::from_iter(changed.into_iter().flat_map(|key| self.count_dust(key)));
        woken.into_iter().for_each(|key| self.wake(key));
    }

    fn count_dust(&self, key: ChannelKey) -> BTreeSet<ChannelKey> {
        let (mut incoming, mut other) = (Vec::new(), Msat::ZERO);
        if let Some(channel) = self.channel(key) {
            let offered = channel.outgoing().filter(|it| !it.is_resolved()).map(|it| it.amount);
            other = offered.filter(|amount| is_dust(channel, *amount)).sum();
            for htlc in incoming_dust(channel) {
                // A lost state may have paid for it.
                if self.is_unrouted_in_doubt(key, htlc) {
                    other += htlc.amount;
                } else if is_at_stake(htlc) {
                    incoming.push((htlc.id, htlc.amount));
                }
            }
        }
        self.directory.dust.lock().recount(key, (&incoming, other), self.now.online)
    }

    fn is_unrouted_in_doubt(&self, key: ChannelKey, htlc: &IncomingHtlc) -> bool {
        !htlc.is_settled()
            && self.is_held_by_doubt(key, htlc.id)
            && (!htlc.is_locked_in() || self.is_unrouted(Source { channel: key, htlc: htlc.id }))
    }

    /// Tells those that lack room on this shard's channels of the outages that keep it taken.
    pub(super) fn review_dust(&mut self) {
        let wanted = self.directory.dust.lock().review(self.now.online);
        for key in wanted.into_iter().filter(|key| self.state.link(*key).is_some()) {
            if self.feeds_awaited_peer(key) {
                self.scheduler.hold_up((key, Direction::Incoming));
            }
            let outage_at = self.wait(key, Direction::Incoming).resumed_at();
            let mut rooms = self.directory.dust.lock();
            rooms.0.entry(key).and_modify(|room| room.shortage.outage_at = outage_at);
        }
    }

    /// Has the HTLCs that wait on a channel try again.
    pub(super) fn wake(&mut self, key: ChannelKey) {
        let shard = self.directory.shard_of_channel(key);
        shard.into_iter().for_each(|shard| self.post(shard, Letter::Retry(key)));
    }
}

fn is_dust(channel: &Channel, amount: Msat) -> bool {
    amount.floor() < channel.dust_limit()
}

fn incoming_dust(channel: &Channel) -> impl Iterator<Item = &IncomingHtlc> {
    channel.incoming().filter(|htlc| is_dust(channel, htlc.amount))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MOST: Msat = Msat(2_000);

    fn forward(number: u64, (from, to): (u64, u64), amount: u64) -> Request {
        let need = |key| Some(Need { channel: ChannelKey(key), amount: Msat(amount), most: MOST });
        let source = Source { channel: ChannelKey(from), htlc: HtlcId(number) };
        let line = (ChannelKey(to), Duration::from_nanos(number));
        Request { source, line, incoming: need(from), outgoing: need(to) }
    }

    fn goes(rooms: &mut Rooms, request: &Request) -> bool {
        rooms.take(request, Duration::ZERO, || Ok::<_, ()>(())).is_ok()
    }

    /// What the `pending` forwards hold on a channel, each way.
    fn held(pending: &[Request], key: ChannelKey) -> (Vec<(HtlcId, Msat)>, Msat) {
        let here = |need: Option<Need>| Some(need.filter(|it| it.channel == key)?.amount);
        let incoming = pending.iter().filter_map(|it| Some((it.source.htlc, here(it.incoming)?)));
        (incoming.collect(), pending.iter().filter_map(|it| here(it.outgoing)).sum())
    }

    /// No time passes, and a line is tried only when it gets a forward or is woken.
    #[test]
    fn rings_of_any_length_drain_in_any_order_within_the_bound() {
        for seed in 0..300 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (channels, mut rooms) = (rng.random_range(1..7), Rooms::default());
            let (mut waiting, mut pending) = (Vec::<Request>::new(), Vec::<Request>::new());
            let (mut sent, mut woken) = (0, BTreeSet::new());
            while sent < 100 || !pending.is_empty() || !woken.is_empty() {
                let key = rng.random_range(0..channels);
                match rng.random_range(0..8) {
                    0..3 if sent < 100 => {
                        let hops = if seed % 2 == 0 { 1 } else { rng.random_range(0..channels) };
                        let way = (key, (key + hops) % channels);
                        waiting.push(forward(sent, way, rng.random_range(1..546)));
                        woken.insert(ChannelKey(way.1));
                        sent += 1;
                    }
                    3 if !pending.is_empty() => {
                        let ended = pending.swap_remove(rng.random_range(0..pending.len()));
                        for Need { channel, .. } in ended.needs() {
                            let (incoming, other) = held(&pending, channel);
                            let holds = (&incoming[..], other);
                            woken.extend(rooms.recount(channel, holds, Duration::ZERO));
                        }
                    }
                    _ if woken.remove(&ChannelKey(key)) => pending.extend(
                        waiting.extract_if(.., |it| it.line.0.0 == key && goes(&mut rooms, it)),
                    ),
                    _ => {}
                }
                for key in (0..channels).map(ChannelKey) {
                    let (incoming, other) = held(&pending, key);
                    assert!(other + incoming.iter().map(|it| it.1).sum() <= MOST, "seed {seed}");
                }
            }
            assert_eq!(waiting.len(), 0, "seed {seed}");
        }
    }

    #[test]
    fn freed_room_is_kept_for_the_oldest_while_it_asks() {
        let (mut rooms, key) = (Rooms::default(), ChannelKey(0));
        let [first, older, newer] = [(0, (1, 0)), (1, (0, 2)), (2, (3, 0))]
            .map(|(number, way)| forward(number, way, 1_500));
        assert!(goes(&mut rooms, &first) && !goes(&mut rooms, &older));
        assert_eq!(rooms.recount(key, (&[], Msat::ZERO), Duration::ZERO), [older.line.0].into());
        assert!(!goes(&mut rooms, &newer));
        rooms.review(KEPT_FOR);
        assert!(goes(&mut rooms, &newer));
    }

    #[test]
    fn those_that_wait_for_another_channel_keep_no_room_on_their_outgoing_one() {
        let mut rooms = Rooms::default();
        let [jam, passing, stuck, newer] = [(0, (1, 2)), (1, (3, 0)), (2, (1, 0)), (3, (3, 0))]
            .map(|(number, way)| forward(number, way, 1_500));
        assert!(goes(&mut rooms, &jam) && goes(&mut rooms, &passing) && !goes(&mut rooms, &stuck));
        for key in [0, 3] {
            rooms.recount(ChannelKey(key), (&[], Msat::ZERO), Duration::ZERO);
        }
        assert!(!goes(&mut rooms, &stuck) && goes(&mut rooms, &newer));
    }
}
