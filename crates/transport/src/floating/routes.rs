//! The durable list of connections that a peer may still believe in, and what it takes to carry
//! each of them on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::ops::Range;

use bitcoin::secp256k1::PublicKey;
use picket_log::Epoch;
use serde::{Deserialize, Serialize};

use super::phrases::{Library, Saying, Supplement};
use super::repair::{Clock, Negotiated};
use super::streams::{Advance, Stream};
use super::transcript::Said;
use crate::noise::{KeyUses, Keys};
use crate::socket::Offsets;

const FORMAT_VERSION: u8 = 1;
/// Each moves the sessions' timestamps on, and a peer takes a leap of 24 days for a step back.
const MOST_SILENT_EPOCHS: u64 = 500;
/// At 400 payments a second, as many are logged while the kernel delays one ACK.
const LAST_INPUTS: usize = 256;

/// Tells apart two connections that used the same ports one after the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RouteId(u64);

/// The four numbers that name a TCP connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Route {
    /// Our address behind the tunnel, which names the entry, or `None` for the floating address.
    /// The records of level 2 store it beside the route.
    #[serde(skip)]
    pub inner: Option<Ipv4Addr>,
    pub local_port: u16,
    pub remote: SocketAddrV4,
}

/// What seldom changes in a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub peer: PublicKey,
    pub inbound: bool,
    pub tcp: Negotiated,
    /// For sending, then for receiving.
    pub keys: [Keys; 2],
    /// The `init` that the peer was sent. A release that would send another does not resume.
    pub our_init: Vec<u8>,
    /// The peer's features, least significant byte first.
    pub features: Vec<u8>,
    /// The worker's own notes on the session.
    pub memo: Vec<u8>,
}

/// Where a session stood when all that was read had been logged, and all output written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rest {
    /// Of each of [`Saved::keys`].
    pub uses: [KeyUses; 2],
    pub clock: Clock,
    /// Ciphertext that the kernel had acknowledged before a handover, and that nobody has read.
    pub unread: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub route: Route,
    /// Exact while it rests, and otherwise recent. 0.3.0 logged none.
    pub offsets: Option<Offsets>,
    /// False once the connection is only waiting to be reset.
    pub is_open: bool,
    pub saved: Option<Box<Saved>>,
    pub rest: Option<Rest>,
    /// In place of a rest. The images of level 4 store it beside the entry.
    #[serde(skip)]
    pub stream: Option<Box<Stream>>,
}

/// Stored by variant position: add new variants only at the end.
#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    /// Written by 0.3.0.
    OpenedWithoutOffsets(RouteId, Route),
    Forgotten(Vec<RouteId>),
    /// Written by 0.3.0.
    ImageWithoutOffsets(BTreeMap<RouteId, Route>),
    Opened(RouteId, Route, Offsets),
    Moved(RouteId, Offsets),
    Saved(RouteId, Box<Saved>),
    Rested(RouteId, Offsets, Rest),
    /// The rest is over. Nothing may be sent, and no channel changed, ahead of this record.
    Stirred(RouteId),
    Ended(RouteId),
    /// This epoch carries on the sessions that rest, if it says so, and has ended all others.
    TakenOver {
        epoch: Epoch,
        resumes: bool,
    },
    /// A part of a checkpoint.
    Image(Epoch, Vec<(RouteId, Entry)>),
    /// Of level 2, as the tunnel is.
    OpenedInTunnel(RouteId, Ipv4Addr, Route, Offsets),
    /// A part of a checkpoint in which some connection has an inner address.
    ImageInTunnel(Epoch, Vec<(RouteId, Option<Ipv4Addr>, Entry)>),
    /// Of level 4, and within a turn's own record. With `None`, no successor may carry the session on.
    Advanced(Option<Supplement>, Vec<(RouteId, Option<Advance>)>),
    /// A part of a checkpoint in which some connection has a stream.
    ImageWithStreams(Epoch, Vec<WithStream>),
    /// Of level 4. The real addresses of routes that have a stand-in, ahead of their opening or their image.
    OverIpv6(Vec<(RouteId, Ipv6Addr)>),
}

type WithStream = (RouteId, Option<Ipv4Addr>, Entry, Option<Box<Stream>>);

/// The connections made from the floating address, as the log has them.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    entries: BTreeMap<RouteId, Entry>,
    by_route: BTreeSet<(Route, RouteId)>,
    /// The peers' real addresses, of those that have a stand-in.
    over_ipv6: BTreeMap<RouteId, Ipv6Addr>,
    library: Library,
    /// Where the latest pieces of streams' input begin.
    last_inputs: VecDeque<(Route, u32)>,
    unused: RouteId,
    /// The epoch that last kept this list.
    epoch: Option<Epoch>,
    /// The epoch of the log's last record of any kind, if that is known.
    last_writer: Option<Epoch>,
}

/// A session that the log offers to a successor.
#[derive(Clone, Copy, Debug)]
pub struct Offered {
    /// Our inner address if it has one, our port, and the peer's address.
    pub ends: (Option<Ipv4Addr>, u16, SocketAddrV4),
    /// The TCP sequence number after its logged output.
    pub sent: u32,
    /// The one after its logged input.
    pub received: u32,
    /// How much of its output the log keeps, since the peer may lack it.
    pub unacknowledged: u32,
    /// Whether each of its turns is logged, and its ACKs wait for that. Otherwise it is at rest.
    pub is_stream: bool,
}

/// A record that [`Routes::apply`] cannot read.
#[derive(Debug, thiserror::Error)]
pub enum BadRecord {
    /// It was written by a later version.
    #[error("a floating-address record has format {0}; upgrade this host")]
    Version(u8),
    /// It is not a record.
    #[error("a floating-address record is damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

impl Record {
    pub fn opened(id: RouteId, route: Route, offsets: Offsets) -> Self {
        match route.inner {
            Some(inner) => Self::OpenedInTunnel(id, inner, route, offsets),
            None => Self::Opened(id, route, offsets),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT_VERSION, self)).expect("a record has no unsized part")
    }
}

impl Entry {
    fn new(route: Route, offsets: Option<Offsets>) -> Self {
        Self { route, offsets, is_open: true, saved: None, rest: None, stream: None }
    }

    fn end(&mut self) {
        (self.is_open, self.saved) = (false, None);
        self.withdraw();
    }

    fn received(&self) -> Option<u32> {
        Some(self.stream.as_ref()?.place.offsets.received)
    }

    fn withdraw(&mut self) {
        (self.rest, self.stream) = (None, None);
    }

    fn advance(&mut self, advance: Option<Advance>, read: impl Fn(Saying, &mut VecDeque<Said>)) {
        let Some(mut advance) = advance else { return self.withdraw() };
        (self.saved, self.rest) = (advance.saved.take().or(self.saved.take()), None);
        let place = advance.place;
        // A reset needs a number that the peer has passed.
        self.offsets = Some(Offsets {
            sent: place.offsets.sent.wrapping_sub(place.unacknowledged),
            ..place.offsets
        });
        self.stream.get_or_insert_with(|| Stream::at(place).into()).advance(advance, read);
    }
}

impl Routes {
    /// Applies a record that was given to [`super::RouteLog::append`].
    pub fn apply(&mut self, record: &[u8]) -> Result<(), BadRecord> {
        match postcard::take_from_bytes(record)? {
            (FORMAT_VERSION, body) => self.change(postcard::from_bytes(body)?),
            (version, _) => return Err(BadRecord::Version(version)),
        }
        Ok(())
    }

    /// Says which epoch wrote the last record that was applied, of whatever kind.
    pub fn set_last_writer(&mut self, epoch: Epoch) {
        self.last_writer = Some(epoch);
    }

    /// How many connections are listed.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether none is listed.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Each session that a successor would resume.
    pub fn offered(&self) -> impl Iterator<Item = Offered> {
        self.entries.values().filter_map(|Entry { route, offsets, rest, stream, .. }| {
            let of_rest = offsets.filter(|_| rest.is_some());
            let Offsets { sent, received } =
                stream.as_ref().map(|it| it.place.offsets).or(of_rest)?;
            let ends = (route.inner, route.local_port, route.remote);
            let unacknowledged = stream.as_ref().map_or(0, |it| it.place.unacknowledged);
            Some(Offered { ends, sent, received, unacknowledged, is_stream: stream.is_some() })
        })
    }

    pub(super) fn last_inputs(&self) -> impl Iterator<Item = (Route, u32)> {
        self.last_inputs.iter().copied()
    }

    /// The last connection that is listed with this `route`.
    pub(super) fn latest(&self, route: Route) -> Option<RouteId> {
        let all = self.by_route.range((route, RouteId(0))..=(route, RouteId(u64::MAX)));
        all.map(|(_, id)| *id).next_back()
    }

    pub(super) fn lists(&self, route: Route) -> bool {
        self.latest(route).is_some()
    }

    /// A change to a connection that is not listed is ignored, because a trimmed log starts at some
    /// point before each image.
    pub(super) fn change(&mut self, record: Record) {
        match record {
            Record::OpenedWithoutOffsets(id, route) => self.insert(id, Entry::new(route, None)),
            Record::Opened(id, route, offsets) => self.insert(id, Entry::new(route, Some(offsets))),
            Record::OpenedInTunnel(id, inner, route, offsets) => {
                self.change(Record::Opened(id, Route { inner: Some(inner), ..route }, offsets));
            }
            Record::Forgotten(ids) => {
                for (id, entry) in ids.iter().filter_map(|id| self.entries.remove_entry(id)) {
                    self.by_route.remove(&(entry.route, id));
                    self.over_ipv6.remove(&id);
                }
            }
            Record::OverIpv6(addresses) => self.over_ipv6.extend(addresses),
            Record::ImageWithoutOffsets(routes) => {
                routes.into_iter().for_each(|(id, route)| self.insert(id, Entry::new(route, None)));
            }
            Record::Image(epoch, entries) => {
                self.epoch = Some(epoch);
                entries.into_iter().for_each(|(id, entry)| self.insert(id, entry));
            }
            Record::ImageInTunnel(epoch, entries) => {
                let whole = |(id, inner, entry): (_, _, Entry)| {
                    (id, Entry { route: Route { inner, ..entry.route }, ..entry })
                };
                self.change(Record::Image(epoch, entries.into_iter().map(whole).collect()));
            }
            Record::ImageWithStreams(epoch, entries) => {
                let whole = |(id, inner, entry, stream)| (id, inner, Entry { stream, ..entry });
                self.change(Record::ImageInTunnel(epoch, entries.into_iter().map(whole).collect()));
            }
            Record::Advanced(supplement, steps) => {
                let read = self.library.read(supplement);
                for (id, step) in steps {
                    let Some(entry) = self.entries.get_mut(&id) else { continue };
                    let before = entry.received();
                    entry.advance(step, &read);
                    let start = before.filter(|_| entry.received() != before);
                    self.last_inputs.extend(start.map(|start| (entry.route, start)));
                }
                self.last_inputs.drain(..self.last_inputs.len().saturating_sub(LAST_INPUTS));
            }
            Record::Moved(id, offsets) => {
                self.edit(id, |entry| (entry.offsets, entry.rest) = (Some(offsets), None));
            }
            Record::Saved(id, saved) => {
                self.edit(id, |entry| (entry.saved, entry.rest) = (Some(saved), None));
            }
            Record::Rested(id, offsets, rest) => {
                self.edit(id, |entry| (entry.offsets, entry.rest) = (Some(offsets), Some(rest)));
            }
            Record::Stirred(id) => self.edit(id, Entry::withdraw),
            Record::Ended(id) => self.edit(id, Entry::end),
            Record::TakenOver { epoch, resumes } => {
                (self.epoch, self.library) = (Some(epoch), Library::default());
                self.over_ipv6.retain(|id, _| self.entries.contains_key(id));
                for entry in self.entries.values_mut() {
                    match (&mut entry.rest, &mut entry.stream) {
                        (Some(rest), _) if resumes => rest.clock = rest.clock.for_successor(),
                        (_, Some(stream)) if resumes => stream.take_over(),
                        _ => entry.end(),
                    }
                }
            }
        }
    }

    fn insert(&mut self, id: RouteId, entry: Entry) {
        self.by_route.insert((entry.route, id));
        self.entries.insert(id, entry);
        self.unused = self.unused.max(RouteId(id.0.saturating_add(1)));
    }

    fn edit(&mut self, id: RouteId, edit: impl FnOnce(&mut Entry)) {
        self.entries.get_mut(&id).map(edit);
    }

    /// The epochs between the last that kept this list and `epoch`, which have logged nothing.
    /// `None` if one of them may have changed channels without keeping it.
    pub(super) fn silent_epochs(&self, epoch: Epoch) -> Option<Range<u64>> {
        let between = self.epoch?.0 + 1..epoch.0;
        let most = if self.last_writer == self.epoch { MOST_SILENT_EPOCHS } else { 0 };
        (between.end.checked_sub(between.start)? <= most).then_some(between)
    }

    /// An image of up to `count` connections from `first` on, or of as many as have `stream_bytes`,
    /// and where the next one starts.
    pub(super) fn image(
        &self,
        first: RouteId,
        (count, stream_bytes): (usize, usize),
    ) -> (Record, Option<RouteId>) {
        let (mut entries, mut part, mut bytes) = (self.entries.range(first..), Vec::new(), 0);
        while part.len() < count
            && bytes < stream_bytes
            && let Some((id, entry)) = entries.next()
        {
            bytes += entry.stream.as_ref().map_or(0, |it| it.stored_bytes());
            part.push((*id, entry.clone()));
        }
        let epoch = self.epoch.expect("only the holder of an epoch makes images");
        let with_inner = |(id, entry): (_, Entry)| (id, entry.route.inner, entry);
        let with_stream = |(id, mut entry): (_, Entry)| {
            let stream = entry.stream.take();
            (id, entry.route.inner, entry, stream)
        };
        let image = if part.iter().any(|(_, entry)| entry.stream.is_some()) {
            Record::ImageWithStreams(epoch, part.into_iter().map(with_stream).collect())
        } else if part.iter().any(|(_, entry)| entry.route.inner.is_some()) {
            Record::ImageInTunnel(epoch, part.into_iter().map(with_inner).collect())
        } else {
            Record::Image(epoch, part)
        };
        (image, entries.next().map(|(id, _)| *id))
    }

    /// What must precede the image of the connections from `first` until `after`, if anything.
    pub(super) fn image_of_ipv6(&self, first: RouteId, after: Option<RouteId>) -> Option<Record> {
        let part = self.over_ipv6.range(first..after.unwrap_or(RouteId(u64::MAX)));
        let part = Vec::from_iter(part.map(|(id, address)| (*id, *address)));
        (!part.is_empty()).then_some(Record::OverIpv6(part))
    }

    /// The stand-in and the real address of a peer over IPv6.
    pub(super) fn ipv6(&self, id: RouteId) -> Option<(Ipv4Addr, Ipv6Addr)> {
        Some((*self.get(id)?.route.remote.ip(), *self.over_ipv6.get(&id)?))
    }

    pub(super) fn unused_id(&self) -> RouteId {
        self.unused
    }

    pub(super) fn get(&self, id: RouteId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (RouteId, &Entry)> {
        self.entries.iter().map(|(id, entry)| (*id, entry))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_in_between_is_silent_only_if_the_log_shows_that_it_wrote_nothing() {
        let silent = |last_writer: Option<u64>, epoch| {
            let mut routes = Routes { last_writer: last_writer.map(Epoch), ..Routes::default() };
            routes.change(Record::TakenOver { epoch: Epoch(1), resumes: true });
            routes.silent_epochs(Epoch(epoch))
        };
        assert_eq!([silent(None, 2), silent(Some(1), 4)], [Some(2..2), Some(2..4)]);
        let unsure =
            [silent(None, 3), silent(Some(2), 3), silent(Some(1), 1), silent(Some(1), 9_999)];
        assert_eq!(unsure, [const { None }; 4]);
    }

    #[test]
    fn an_inner_address_outlasts_the_log_and_a_checkpoint_and_others_stay_at_level_one() {
        let (remote, inner) = ("192.0.2.1:9735".parse().unwrap(), [169, 254, 97, 2].into());
        let routes = [None, Some(inner)].map(|inner| Route { inner, local_port: 9750, remote });
        let (mut logged, mut loaded) = (Routes::default(), Routes::default());
        logged.change(Record::TakenOver { epoch: Epoch(1), resumes: true });
        for route in routes {
            let opened = Record::opened(logged.unused_id(), route, Offsets::default());
            logged.apply(&opened.encode()).unwrap();
        }
        assert!(matches!(logged.image(RouteId(0), (1, usize::MAX)).0, Record::Image(..)));
        loaded.apply(&logged.image(RouteId(0), (2, usize::MAX)).0.encode()).unwrap();
        assert!(loaded.iter().map(|(_, entry)| entry.route).eq(routes) && loaded.lists(routes[1]));
        loaded.change(Record::Forgotten(vec![RouteId(1)]));
        assert!(!loaded.lists(routes[1]));
    }

    #[test]
    fn routes_have_their_golden_bytes() {
        picket_golden::check::<super::Record>(include_str!("../../golden/routes.txt"));
    }
}
