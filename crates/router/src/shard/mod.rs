//! One worker's peers and channels, and the turn in which they change.

mod agenda;
mod announcing;
mod checkpoint;
mod closing;
mod connections;
mod doubt;
mod expiries;
mod gossip;
mod incoming;
mod intake;
mod line;
mod messages;
mod opening;
mod operator;
mod outgoing;
mod pacing;
mod proposing;
mod resting;
mod room;
mod stakes;
mod stalls;
mod unread;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use picket_channel::{Channel, ChannelKey, Effects, Env, Event, NodeId, Notice, Signing};
use picket_history::{Change, Entry};
use picket_onchain::{ToChain, View};
use rand_chacha::ChaCha20Rng;

use self::announcing::Announcing;
use self::checkpoint::Checkpoint;
use self::connections::Contact;
use self::expiries::Expiring;
use self::gossip::Audience;
pub(crate) use self::intake::Allowance;
use self::line::{Job, Line};
use self::opening::Openings;
use self::outgoing::Queue;
use self::pacing::Pacing;
pub use self::proposing::OpenRequest;
use self::proposing::Proposals;
use self::stalls::Stalls;
use self::unread::Unread;
use crate::mail::Letter;
use crate::{
    Connection, Directory, Item, Mail, Now, Output, Record, Settings, ShardId, State, Store,
};

/// How often waits are checked against their deadlines.
const TICK: Duration = Duration::from_secs(1);

/// One worker's share of the node.
pub struct Shard {
    id: ShardId,
    settings: Arc<Settings>,
    directory: Arc<Directory>,
    chain: View,
    now: Now,
    next_tick: Duration,
    rng: ChaCha20Rng,
    state: State,
    contacts: BTreeMap<NodeId, Contact>,
    /// Disconnected peers that payments still wait for, and until when.
    awaited: BTreeMap<NodeId, Duration>,
    openings: Openings,
    proposals: Proposals,
    /// Channels that must close for an HTLC's sake, and whose commitment may not be broadcast.
    blocked: BTreeSet<ChannelKey>,
    /// Forwards that wait for their outgoing channel.
    queues: BTreeMap<ChannelKey, Queue>,
    /// Channels that may have something to sign when the turn ends.
    touched: BTreeSet<ChannelKey>,
    /// At least every channel with an HTLC, so that a block need not visit the idle ones.
    busy: BTreeSet<ChannelKey>,
    pacing: Pacing,
    stalls: Stalls,
    expiring: Expiring,
    /// How many onions a channel may keep, given the size of the whole state.
    max_onions: usize,
    line: Line,
    unread: BTreeMap<ChannelKey, Unread>,
    /// Until when overload is not reported again.
    overload_reported_until: Duration,
    announcing: Announcing,
    audience: Audience,
    checkpoint: Checkpoint,
    stats: Stats,
    /// Signatures that the turn has decided on, and makes once its record is on its way.
    signings: Vec<(NodeId, Signing)>,
    /// Peers with a channel whose event is in `record`.
    changed: Vec<NodeId>,
    record: Record,
    history: Vec<Entry>,
    output: Output,
}

/// A shard's totals since the takeover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Forwards offered to the next peer.
    pub offered: u64,
    /// The time that those spent waiting for their outgoing channel.
    pub waited: Duration,
    /// Incoming HTLCs that were paid.
    pub settled: u64,
    /// Incoming HTLCs that a later node failed.
    pub failed_downstream: u64,
    /// Incoming HTLCs that this node failed.
    pub failed_here: u64,
}

impl Shard {
    pub(crate) fn new(
        id: ShardId,
        state: State,
        settings: Arc<Settings>,
        directory: Arc<Directory>,
        chain: View,
        rng: ChaCha20Rng,
    ) -> Self {
        let present = state.peers.iter().filter(|(_, peer)| !peer.absent);
        let awaited = present.map(|(id, _)| (*id, settings.reconnect_wait)).collect();
        let keys: Vec<ChannelKey> = state.links.keys().copied().collect();
        let line = Line::new(settings.backlog, directory.shards());
        let mut shard = Self {
            id,
            settings,
            directory,
            chain,
            now: Now::default(),
            next_tick: TICK,
            rng,
            state,
            contacts: BTreeMap::new(),
            awaited,
            openings: Openings::default(),
            proposals: Proposals::new(),
            blocked: BTreeSet::new(),
            queues: BTreeMap::new(),
            touched: BTreeSet::new(),
            busy: BTreeSet::new(),
            pacing: Pacing::default(),
            stalls: Stalls::default(),
            expiring: Expiring::new(),
            max_onions: usize::MAX,
            line,
            unread: BTreeMap::new(),
            overload_reported_until: Duration::ZERO,
            announcing: Announcing::default(),
            audience: Audience::default(),
            checkpoint: Checkpoint::default(),
            stats: Stats::default(),
            signings: Vec::new(),
            changed: Vec::new(),
            record: Record::default(),
            history: Vec::new(),
            output: Output::default(),
        };
        keys.into_iter().for_each(|key| shard.adopt(key));
        shard
    }

    /// This shard's peers and channels, with changes that may not have committed.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The node's settings.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The chain as this shard last saw it.
    pub fn chain(&self) -> &View {
        &self.chain
    }

    /// Totals since the takeover.
    pub fn stats(&self) -> Stats {
        self.stats
    }

    /// How long the next turn may wait if there is no input.
    pub fn patience(&self) -> Duration {
        let others = [self.pacing.next_end(), self.line.next_move(), self.gossip_due()];
        let next = others.into_iter().flatten().fold(self.next_tick, Duration::min);
        next.saturating_sub(self.now.online)
    }

    /// Whether the shard has so much to do that a few milliseconds matter less than the cost of
    /// each write to the store.
    pub fn is_loaded(&self) -> bool {
        self.pacing.is_busy() || self.line.is_crowded()
    }

    /// Whether so many HTLCs are pending that channels wait in line.
    pub fn has_backlog(&self) -> bool {
        self.line.has_backlog()
    }

    /// How long to let input gather, from the start of one turn to the next. Behind a backlog it
    /// has gathered already.
    pub fn shortest_turn(&self) -> Duration {
        let is_behind = self.line.is_crowded() || self.patience().is_zero();
        if is_behind { Duration::ZERO } else { self.pacing.shortest_turn() }
    }

    /// Says how the store is keeping up.
    pub fn set_store(&mut self, store: Store) {
        self.line.store = store;
    }

    /// Sets the time. Call it before each turn.
    pub fn advance(&mut self, now: Now) {
        self.now = now;
        while let Some((key, kept)) = self.pacing.pop_rested(now.online) {
            self.decide(key, |_, _, effects| effects.messages = kept);
        }
        if now.online >= self.next_tick {
            self.next_tick = now.online + TICK;
            self.pacing.tick(now.online);
            self.hang_up_on_stalls();
            self.give_up_on_peers();
            self.give_up_on_forwards();
            self.fail_expiring();
            self.measure_state();
            self.renew_allowance();
            self.review_announcements();
            self.find_readers();
            self.advance_proposals();
        }
    }

    /// Takes in what another shard sent.
    pub fn handle_mail(&mut self, mail: Mail) {
        match mail.0 {
            Letter::Forward(key, forward) => self.enqueue(key, forward),
            Letter::Settle(settle) => self.settle(settle),
            Letter::Acknowledge(key, source) => {
                self.change(Item::Acknowledged(key, source));
                self.remove_if_finished(key);
            }
        }
    }

    /// Signs what is owed (behind a backlog, a part of it), gives `append` the turn's record and the history
    /// entries within it (unless there is no record), and returns what follows from that record.
    ///
    /// `append` is also told whether signatures follow. They are made after it returns, so if it
    /// starts the commit, the two overlap.
    pub fn finish_turn(&mut self, append: impl FnOnce(&[u8], Vec<Entry>, bool)) -> Output {
        self.stir_and_finish_turn(|_| (), append)
    }

    /// As [`finish_turn`](Self::finish_turn), and first gives `stir` the connections that are no
    /// longer [at rest](Self::memo_if_at_rest). The log must say so ahead of the turn's record.
    pub fn stir_and_finish_turn(
        &mut self,
        stir: impl FnOnce(&mut dyn Iterator<Item = Connection>),
        append: impl FnOnce(&[u8], Vec<Entry>, bool),
    ) -> Output {
        self.serve_line();
        self.serve_gossip();
        stir(&mut self.stirred());
        self.changed.clear();
        let record = mem::take(&mut self.record);
        if !record.bytes().is_empty() {
            append(record.bytes(), mem::take(&mut self.history), !self.signings.is_empty());
        }
        self.finish_signings();
        self.publish();
        mem::take(&mut self.output)
    }

    fn finish_signings(&mut self) {
        for (peer, signing) in mem::take(&mut self.signings) {
            self.send_all(peer, [signing.finish()]);
        }
    }

    fn serve_line(&mut self) {
        self.line.begin_turn(self.now.online);
        loop {
            while let Some(key) = self.touched.pop_first() {
                self.line_up(key);
            }
            let Some((key, job)) = self.line.first() else { return };
            // Also before a signature, which then covers more.
            self.take_in_unread(key);
            // Only now, because the check rations offers by how long this job has waited.
            self.line.leave(key, job);
            if job == Job::Sign {
                self.offer_and_sign(key);
            }
        }
    }

    /// Indexes a channel that is in the state, and tells the chain service of it.
    fn adopt(&mut self, key: ChannelKey) {
        let link = &self.state.links[&key];
        let channel = &link.channel;
        self.contacts.entry(channel.peer()).or_default().channels.insert(channel.id(), key);
        if link.has_htlcs() {
            self.busy.insert(key);
        }
        self.line.htlcs += link.htlcs();
        if channel.scid().is_none() {
            self.openings.unconfirmed.insert((channel.peer(), key));
        }
        self.output.chain.extend(ToChain::introduce(channel));
        self.note_burn(key);
    }

    /// Lets a channel decide something, and carries out the effects. `None` if it is not here.
    fn decide<T>(
        &mut self,
        key: ChannelKey,
        decision: impl FnOnce(&mut Channel, &Env, &mut Effects) -> T,
    ) -> Option<T> {
        let link = self.state.links.get_mut(&key)?;
        let mut effects = Effects::default();
        let (htlcs, was_closed) = (link.htlcs(), link.channel.is_closed());
        let env = Env { max_onions: self.max_onions, ..self.settings.env(&self.chain) };
        let result = decision(&mut link.channel, &env, &mut effects);
        effects.notices.iter().for_each(|notice| link.note(notice));
        if link.channel.is_closed() && !was_closed {
            self.directory.insert(&link.channel);
        }
        if link.has_htlcs() {
            self.busy.insert(key);
        }
        self.line.htlcs = self.line.htlcs + link.htlcs() - htlcs;
        self.touched.insert(key);
        let peer = link.channel.peer();
        self.changed.extend((!effects.events.is_empty()).then_some(peer));
        for event in effects.events {
            if matches!(&event, Event::Accepted { added, .. } if !added.is_empty()) {
                self.directory.replays.lock().note(&link.channel, &event);
            }
            self.record.push(&Item::Channel(key, event));
        }
        self.pacing.keep_back(key, &mut effects.messages);
        self.send_all(peer, effects.messages);
        effects.notices.into_iter().for_each(|notice| self.react(key, notice));
        Some(result)
    }

    fn react(&mut self, key: ChannelKey, notice: Notice) {
        match notice {
            Notice::Ready => self.channel_ready(key),
            Notice::LockedIn(id) => self.route(key, id),
            Notice::Preimage { source, preimage } => self.report_preimage(key, source, preimage),
            Notice::Resolved { source, outcome, .. } => self.report_outcome(key, source, outcome),
            Notice::Retired(htlc) => {
                let htlc = postcard::to_stdvec(&htlc).expect("writing to memory succeeds");
                self.remember(Entry::RetiredHtlc { channel: key.0, htlc });
            }
            Notice::CooperativeClose(_) | Notice::ForceClosed => self.enforce(key),
            Notice::Settled(_) | Notice::Removed(_) => {}
        }
    }

    /// Logs and applies a change that is not a channel's own event.
    fn change(&mut self, item: Item) {
        self.record.push(&item);
        self.state.apply(item);
    }

    fn remember(&mut self, entry: Entry) {
        self.record.push(&Item::History(Change::Add(entry.clone())));
        self.history.push(entry);
    }

    fn post(&mut self, to: ShardId, letter: Letter) {
        self.output.mail.push((to, Mail(letter)));
    }

    fn channel(&self, key: ChannelKey) -> Option<&Channel> {
        self.state.link(key).map(|link| &link.channel)
    }
}
