//! Fetching from one peer what the graph lacks.
//!
//! The peer lists its channels, and is asked for a batch at a time, so it can send no faster than
//! we verify. LDK answers no such query. It sends its whole graph instead, if the first
//! `gossip_timestamp_filter` of a connection asks for old gossip, so the filter is sent last.

use std::collections::BTreeSet;
use std::iter::from_fn;
use std::mem;
use std::time::Duration;

use lightning::ln::msgs::{
    GossipTimestampFilter, QueryChannelRange, QueryShortChannelIds, ReplyChannelRange,
};
use lightning::util::ser::LengthReadable;
use picket_channel::{NodeId, ShortChannelId, encode};
use picket_gossip::listed_timestamps;

use crate::graph::STALE_AFTER_S;
use crate::{Graph, Network, Peers};

const IDS_PER_QUERY: usize = 500;
const MAX_WANTED: usize = 250_000;
/// A peer that has brought us no nearer to an answer for this long will not give one.
const PATIENCE: Duration = Duration::from_secs(8);
/// However slowly a peer lists its channels, it must end.
const LIST_WITHIN: Duration = Duration::from_secs(120);
/// The list is fetched again after this long for each channel on it: an hour for 50,000.
const REST_PER_CHANNEL: Duration = Duration::from_millis(72);
const SHORTEST_REST: Duration = Duration::from_secs(20);
const RECENT_S: u32 = 600;
/// The record `query_option`, asking for the timestamps of each channel's updates.
const WANT_TIMESTAMPS: [u8; 3] = [1, 1, 1];

pub(crate) struct Source {
    peer: NodeId,
    /// How far into the list it starts to fetch, from 0 to 1.
    pub(crate) start: f64,
    step: Step,
    /// When the step ends, unless the peer makes progress.
    deadline: Duration,
    /// How many live channels of other nodes it has listed.
    listed: usize,
    /// Of those, the ones that we lack or have older updates of, with its timestamps.
    wanted: Vec<(ShortChannelId, [u32; 2])>,
    /// Channels of ours that it has listed, for the sake of their peers' announcements.
    wanted_own: BTreeSet<ShortChannelId>,
    has_filter: bool,
    answers_queries: Option<bool>,
    was_reconnected: bool,
    pub(crate) forgeries: u32,
}

enum Step {
    Connecting,
    Listing { since: Duration },
    Fetching(Vec<u64>),
    AwaitingDump,
    Resting,
    Useless,
}

/// What a source acts on.
pub(crate) struct Context<'a> {
    pub network: &'a Network,
    pub peers: &'a dyn Peers,
    /// On a clock that does not jump.
    pub now: Duration,
    pub unix_s: u32,
}

impl Source {
    pub fn new(peer: NodeId, start: f64, now: Duration) -> Self {
        Self {
            peer,
            start,
            step: Step::Connecting,
            deadline: now + PATIENCE,
            listed: 0,
            wanted: Vec::new(),
            wanted_own: BTreeSet::new(),
            has_filter: false,
            answers_queries: None,
            was_reconnected: false,
            forgeries: 0,
        }
    }

    pub fn is_useless(&self) -> bool {
        matches!(self.step, Step::Useless)
    }

    /// Whether it has nothing more that we lack, as far as can be told.
    pub fn is_exhausted(&self) -> bool {
        self.has_filter && !matches!(self.step, Step::Fetching(_) | Step::AwaitingDump)
    }

    pub fn handle_connected(&mut self, context: &Context) {
        self.has_filter = false;
        self.list(context);
    }

    pub fn handle_list(&mut self, mut body: &[u8], context: &Context) {
        let Step::Listing { since } = self.step else { return };
        let Ok(reply) = ReplyChannelRange::read_from_fixed_length_buffer(&mut body) else { return };
        let mut timestamps = listed_timestamps(body).into_iter().flatten();
        let own = context.peers.own_channels();
        let oldest = context.unix_s.saturating_sub(STALE_AFTER_S);
        for scid in reply.short_channel_ids.into_iter().map(ShortChannelId) {
            let theirs = timestamps.next();
            if let Some(peer) = own.get(&scid) {
                let lacks_peer =
                    peer.is_some_and(|it| context.network.relay.lock().node_time(&it).is_none());
                self.wanted_own.extend(lacks_peer.then_some(scid));
                continue;
            }
            if theirs.is_some_and(|[a, b]| a.max(b) < oldest) {
                continue;
            }
            self.listed += 1;
            let entry =
                (scid, theirs.unwrap_or_default().map(|it| if it < oldest { 0 } else { it }));
            if self.wanted.len() < MAX_WANTED && is_behind(context.network, entry) {
                self.wanted.push(entry);
            }
        }
        self.deadline = (context.now + PATIENCE).min(since + LIST_WITHIN);
        if !reply.sync_complete {
            return;
        }
        if self.listed == 0 || 2 * self.listed < context.network.read(Graph::proven) {
            self.step = Step::Useless;
            return;
        }
        // Sources then start on different channels, and each batch is of few blocks.
        let batches = self.wanted.as_chunks_mut::<IDS_PER_QUERY>().0;
        batches.rotate_left((batches.len() as f64 * self.start) as usize);
        self.fetch(context);
    }

    pub fn handle_announcement(&mut self, scid: u64, context: &Context) {
        let is_progress = match &mut self.step {
            Step::Fetching(ids) => ids.binary_search(&scid).map(|at| ids.remove(at)).is_ok(),
            Step::AwaitingDump => context.network.read(|it| it.lacks(ShortChannelId(scid))),
            _ => false,
        };
        if is_progress {
            self.deadline = context.now + PATIENCE;
        }
    }

    pub fn handle_end_of_answer(&mut self, context: &Context) {
        self.answers_queries = Some(true);
        if matches!(self.step, Step::Fetching(_)) {
            self.subscribe(context.unix_s.saturating_sub(RECENT_S), context);
            self.fetch(context);
        }
    }

    pub fn advance(&mut self, context: &Context) {
        if context.now < self.deadline {
            return;
        }
        match &self.step {
            Step::Fetching(ids) if self.answers_queries.is_none() => {
                let (own, ids) =
                    (context.peers.own_channels(), ids.iter().copied().map(ShortChannelId));
                self.wanted.extend(ids.filter(|id| !own.contains_key(id)).map(|id| (id, [0; 2])));
                self.answers_queries = Some(false);
                self.fetch(context);
            }
            // Its first filter was an earlier one: for its own announcement, or a predecessor's.
            Step::AwaitingDump if !self.was_reconnected && self.lacks_much(context) => {
                self.was_reconnected = context.peers.reconnect(self.peer);
                self.rest(context);
            }
            Step::AwaitingDump => self.rest(context),
            Step::Resting => self.list(context),
            _ => self.step = Step::Useless,
        }
    }

    /// Asks for no more gossip.
    pub fn dismiss(self, context: &Context) {
        if self.has_filter {
            self.filter(u32::MAX, 0, context);
        }
        context.peers.listen(self.peer, None);
    }

    fn list(&mut self, context: &Context) {
        let chain_hash = context.network.chain_hash;
        let query = QueryChannelRange { chain_hash, first_blocknum: 0, number_of_blocks: u32::MAX };
        context.peers.send(self.peer, [&encode(&query)[..], &WANT_TIMESTAMPS].concat());
        (self.listed, self.wanted) = (0, Vec::new());
        (self.step, self.deadline) = (Step::Listing { since: context.now }, context.now + PATIENCE);
    }

    fn fetch(&mut self, context: &Context) {
        self.deadline = context.now + PATIENCE;
        if self.answers_queries == Some(false) {
            if !self.lacks_much(context) {
                return self.rest(context);
            }
            self.subscribe(0, context);
            self.step = Step::AwaitingDump;
            return;
        }
        let wanted = from_fn(|| self.wanted.pop()).filter(|it| is_behind(context.network, *it));
        let wanted = wanted.map(|(scid, _)| scid).chain(from_fn(|| self.wanted_own.pop_first()));
        let mut ids = Vec::from_iter(wanted.take(IDS_PER_QUERY).map(|scid| scid.0));
        if ids.is_empty() {
            return self.rest(context);
        }
        ids.sort_unstable();
        ids.dedup();
        let chain_hash = context.network.chain_hash;
        let query = QueryShortChannelIds { chain_hash, short_channel_ids: ids };
        context.peers.send(self.peer, encode(&query));
        self.step = Step::Fetching(query.short_channel_ids);
    }

    fn lacks_much(&self, context: &Context) -> bool {
        let lacking = self.wanted.iter().filter(|it| is_behind(context.network, (it.0, [0; 2])));
        10 * lacking.count() > self.listed
    }

    fn rest(&mut self, context: &Context) {
        self.subscribe(context.unix_s.saturating_sub(RECENT_S), context);
        let rest = (REST_PER_CHANNEL * self.listed.min(MAX_WANTED) as u32).max(SHORTEST_REST);
        (self.step, self.deadline, self.wanted) = (Step::Resting, context.now + rest, Vec::new());
    }

    fn subscribe(&mut self, since: u32, context: &Context) {
        if !mem::replace(&mut self.has_filter, true) {
            self.filter(since, u32::MAX, context);
        }
    }

    fn filter(&self, first_timestamp: u32, timestamp_range: u32, context: &Context) {
        let chain_hash = context.network.chain_hash;
        let filter = GossipTimestampFilter { chain_hash, first_timestamp, timestamp_range };
        context.peers.send(self.peer, encode(&filter));
    }
}

fn is_behind(network: &Network, (scid, theirs): (ShortChannelId, [u32; 2])) -> bool {
    let ours = network.relay.lock().channel_times(scid).unwrap_or_default();
    network.read(|graph| match graph.all_channels().get(&scid) {
        Some(_) => ours == [0; 2] || ours[0] < theirs[0] || ours[1] < theirs[1],
        None => graph.has_room() && graph.lacks(scid),
    })
}
