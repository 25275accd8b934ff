//! One worker's peers and channels, and the turn in which they change.

mod admitting;
mod announcing;
mod blinded;
mod books;
mod checkpoint;
mod closing;
mod connections;
mod doubt;
mod expiries;
mod failures;
mod feerates;
mod funding;
mod gossip;
mod holding;
mod incoming;
mod inherited;
mod keysend;
mod lost_attempts;
mod messages;
mod news;
mod notes;
mod observing;
mod onion_messages;
mod opening;
mod operator;
mod outgoing;
mod pausing;
mod paying;
mod probation;
mod proposing;
mod quarrels;
mod receiving;
mod relaying;
mod renewing;
mod resuming;
mod screening;
mod sources;
mod spending;
mod splice_consent;
mod splice_stalls;
mod splicing;
mod stalls;
mod strays;
mod trial;
mod turn;
mod unanswered;
mod unknown;
mod unread;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use picket_channel::{Channel, ChannelKey, Effects, Env, Event, Notice, PaymentHash, Source};
use picket_history::{Change, Entry};
use picket_onchain::{ToChain, View};
use rand_chacha::ChaCha20Rng;

use self::announcing::Announcing;
pub use self::books::Stock;
pub(crate) use self::books::ended_ahead;
use self::checkpoint::Checkpoint;
use self::connections::{Contact, Peers};
use self::expiries::Deadlines;
use self::feerates::Peak;
use self::gossip::Audience;
use self::notes::Unsigned;
pub use self::observing::{HtlcEvent, HtlcStep, Legs};
use self::onion_messages::OnionMessages;
use self::opening::Openings;
pub use self::operator::{InDoubt, PolicyChange};
pub use self::pausing::{Paused, SigningOpening};
use self::paying::Callers;
use self::proposing::Proposals;
pub use self::proposing::{OpenChoices, OpenRequest};
use self::receiving::Receiving;
use self::relaying::Relaying;
pub use self::screening::{Applicant, SCREENING_WITHIN};
use self::splice_consent::Consent;
pub use self::splicing::SpliceOutcome;
use self::trial::MoveTrial;
pub use self::trial::Testimony;
pub use self::turn::Logging;
use self::turn::Turn;
use self::unread::Unread;
use crate::admission::{Admission, Origin};
use crate::mail::Letter;
use crate::replica::Part;
use crate::schedule::Scheduler;
use crate::{Directory, Item, Mail, Now, Record, Settings, ShardId, State, Store};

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
    /// All that is logged. The other fields are rebuilt on a takeover.
    state: State,
    peers: Peers,
    openings: Openings,
    proposals: Proposals,
    splicing: splicing::Splicing,
    deadlines: Deadlines,
    admission: Admission,
    peak: Peak,
    /// Peers' signatures that wait to be checked.
    unread: BTreeMap<ChannelKey, Unread>,
    unsigned: Unsigned,
    /// See [`Shard::log_streams`].
    logs_streams: bool,
    scheduler: Scheduler,
    /// What it may take of long failures until the next tick.
    spare_failure_bytes: usize,
    delayed: blinded::Delayed,
    callers: Callers,
    /// Attempts of our own that a predecessor logged, and that no channel has been given yet.
    inherited_attempts: Vec<u64>,
    inherited: inherited::Inherited,
    /// Payments that a lost state may have [tried again](lost_attempts).
    retried: BTreeSet<PaymentHash>,
    /// See [`Shard::unknown_outcomes`].
    unknown: BTreeSet<PaymentHash>,
    /// Swept channels that are kept for a payment which a lost state may have sent over them.
    kept: BTreeSet<ChannelKey>,
    receiving: Receiving,
    keysends: keysend::Waiting,
    announcing: Announcing,
    news: news::News,
    audience: Audience,
    relaying: Relaying,
    onion_messages: OnionMessages,
    checkpoint: Checkpoint,
    /// Forwards that have been collected upstream, and are not decided here.
    collected: HashSet<Source>,
    /// Set until a move from LND is live.
    trial: Option<MoveTrial>,
    stats: Stats,
    turn: Turn,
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
    /// Incoming HTLCs that were in flight at the takeover.
    pub inherited: u64,
    /// Those of them that this node failed.
    pub inherited_failed: u64,
}

impl Shard {
    pub(crate) fn new(
        id: ShardId,
        Part { state, groups, busy, .. }: Part,
        settings: Arc<Settings>,
        directory: Arc<Directory>,
        chain: View,
        rng: ChaCha20Rng,
    ) -> Self {
        let present = state.peers.iter().filter(|(_, peer)| !peer.absent);
        let awaited = present.map(|(id, _)| (*id, settings.reconnect_wait)).collect();
        let contact = |channels| Contact { channels, ..Contact::default() };
        let contacts = groups.into_iter().map(|(id, it)| (id, contact(it.channels))).collect();
        let scheduler = Scheduler::new(settings.backlog, directory.shards());
        let record = Record::default();
        let admission = Admission::new(id, directory.clone(), &settings);
        let mut shard = Self {
            id,
            settings,
            directory,
            chain,
            now: Now::default(),
            next_tick: TICK,
            rng,
            state,
            peers: Peers { contacts, awaited, ..Peers::default() },
            openings: Openings::default(),
            proposals: Proposals::new(),
            splicing: Default::default(),
            deadlines: Deadlines::default(),
            admission,
            peak: Peak::default(),
            unread: BTreeMap::new(),
            unsigned: Unsigned::default(),
            logs_streams: false,
            scheduler,
            spare_failure_bytes: 0,
            delayed: Default::default(),
            callers: Callers::new(),
            inherited_attempts: Vec::new(),
            inherited: Default::default(),
            retried: BTreeSet::new(),
            unknown: BTreeSet::new(),
            kept: BTreeSet::new(),
            receiving: Receiving::default(),
            keysends: Default::default(),
            announcing: Announcing::default(),
            news: Default::default(),
            audience: Audience::default(),
            relaying: Relaying::default(),
            onion_messages: OnionMessages::default(),
            checkpoint: Checkpoint::default(),
            collected: HashSet::new(),
            trial: None,
            stats: Stats::default(),
            turn: Turn { record, ..Turn::default() },
        };
        busy.iter().for_each(|key| shard.adopt(*key));
        let channels = busy.iter().map(|key| &shard.state.links[key].channel);
        shard.admission.intake.inherit(channels, shard.scheduler.has_backlog());
        shard.measure_state();
        shard.ration_failures();
        shard
    }

    /// This shard's peers and channels, with changes that may not have committed.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// What all shards share.
    pub fn directory(&self) -> &Directory {
        &self.directory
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
        let others = [
            self.scheduler.next_move(),
            self.gossip_due(),
            self.relaying.order_due(),
            self.onion_messages_due(),
            self.delayed.due(),
        ];
        let next = others.into_iter().flatten().fold(self.next_tick, Duration::min);
        next.saturating_sub(self.now.online)
    }

    /// Whether the shard has so much to do that a few milliseconds matter less than the cost of
    /// each write to the store.
    pub fn is_loaded(&self) -> bool {
        self.scheduler.is_loaded()
    }

    /// Whether so many HTLCs are pending that channels wait in line.
    pub fn has_backlog(&self) -> bool {
        self.scheduler.has_backlog()
    }

    /// How long to let input gather, from the start of one turn to the next. Behind a backlog it
    /// has gathered already.
    pub fn shortest_turn(&self) -> Duration {
        if self.patience().is_zero() { Duration::ZERO } else { self.scheduler.shortest_turn() }
    }

    /// Says how the store is keeping up.
    pub fn set_store(&mut self, store: Store) {
        self.scheduler.set_store(store);
        self.admission.storage.set_store(store);
    }

    /// Says whether errands have lately been answered within a few milliseconds.
    pub fn set_prompt_help(&mut self, has_prompt_help: bool) {
        self.scheduler.has_prompt_help = has_prompt_help;
    }

    /// Sets the time. Call it before each turn.
    pub fn advance(&mut self, now: Now) {
        if now.parked > self.now.parked {
            self.peers.cut_off_at = Some(now.online);
        }
        self.scheduler.set_time(now.online, now.parked.saturating_sub(self.now.parked));
        self.now = now;
        let outage_at = self.scheduler.outage_at();
        self.admission.intake.follow_outages(now.online.saturating_sub(outage_at));
        let intake = &self.admission.intake;
        self.scheduler.set_load(intake.is_overloaded(), intake.follows_outage());
        while let Some((key, kept)) = self.scheduler.pop_rested() {
            self.decide(key, |_, _, effects| effects.messages = kept);
        }
        self.release_delayed();
        if now.online >= self.next_tick {
            self.next_tick = now.online + TICK;
            self.scheduler.tick();
            self.note_feerate();
            self.hang_up_on_stalls();
            self.review_splices();
            self.end_closed_orders();
            self.give_up_on_peers();
            self.give_up_on_forwards();
            self.retry_unrouted();
            self.fail_expiring();
            self.measure_state();
            self.ration_failures();
            self.review_news();
            self.review_announcements();
            self.find_readers();
            self.give_up_on_profiles();
            self.renew_a_connection();
            self.advance_proposals();
            self.give_up_on_verdicts();
            self.review_retried();
            self.hand_over_inherited_attempts();
            self.review_unknown_outcomes();
            self.review_suspected();
            self.give_up_on_callers();
            self.review_invoices();
            self.cancel_untenable_holds();
            self.review_keysends();
        }
    }

    /// Takes in what another shard sent.
    pub fn handle_mail(&mut self, mail: Mail) {
        match mail.0 {
            Letter::Forward(key, forward) => self.enqueue(key, forward),
            Letter::Settle(settle) if settle.source.is_own() => self.settle_attempt(settle),
            Letter::Settle(settle) => self.settle_discreetly(settle, None),
            Letter::OnionMessage(peer, message) => self.send_onion_message(peer, message),
            Letter::Conclude(key, source, outcome) => self.conclude(key, source, outcome),
            Letter::Retry(key) => self.retry(key),
            Letter::Receive(hash, part, mark) => {
                self.recognise_loop(hash, &part, mark);
                self.gather_part(hash, part)
            }
            Letter::Keysend(preimage, part) => self.queue_keysend(preimage, part),
            Letter::Acknowledge(Source::OWN, source) => self.part_acknowledged(source),
            Letter::Refuse(settle, cause) => self.settle_discreetly(settle, Some(cause)),
            Letter::Acknowledge(key, source) => {
                self.change(Item::Acknowledged(key, source));
                self.remove_if_finished(key);
            }
        }
    }

    /// Indexes a channel that is in the state, and tells the chain service of it.
    fn adopt(&mut self, key: ChannelKey) {
        let link = &self.state.links[&key];
        let channel = &link.channel;
        self.peers.contacts.entry(channel.peer()).or_default().channels.insert(channel.id(), key);
        if link.has_htlcs() {
            self.deadlines.busy.insert(key);
            self.admission.note_changed(key);
        }
        self.scheduler.count_htlcs(0, link.htlcs());
        if channel.scid().is_none() {
            self.openings.unconfirmed.insert((channel.peer(), key));
        }
        self.turn.output.chain.extend(link.is_close_withheld().then_some(ToChain::Withhold(key)));
        self.turn.output.chain.extend(ToChain::introduce(channel));
        self.note_burn(key);
    }

    /// Lets a channel decide something, and carries out the effects. `None` if it is not here.
    fn decide<T>(
        &mut self,
        key: ChannelKey,
        decision: impl FnOnce(&mut Channel, &Env, &mut Effects) -> T,
    ) -> Option<T> {
        let awaits_acceptor = self.awaits_acceptor();
        let link = self.state.links.get_mut(&key)?;
        let (settings, directory) = (&*self.settings, &*self.directory);
        let consent = Consent { settings, directory, awaits_acceptor, burn: link.burn };
        let max_onions = self.admission.storage.onion_limit(link.channel.incoming().len());
        let mut effects = Effects::default();
        let (htlcs, was_closed) = (link.htlcs(), link.channel.is_closed());
        let (unix_ms, channel_with) = (self.now.unix_ms, &|peer| self.directory.channel_with(peer));
        let env = Env {
            consent: &|channel, matter| consent.to(channel, matter),
            unix_ms,
            channel_with,
            max_onions,
            may_pay: &|script| self.settings.guard.check_payee(script).is_ok(),
            peak_feerate: self.peak.rate(),
            ..self.settings.env(&self.chain)
        };
        let result = decision(&mut link.channel, &env, &mut effects);
        effects.notices.iter().for_each(|notice| link.note(notice));
        if link.channel.is_closed() && !was_closed {
            self.directory.insert(&link.channel);
        }
        if link.has_htlcs() {
            self.deadlines.busy.insert(key);
        }
        self.scheduler.count_htlcs(htlcs, link.htlcs());
        self.scheduler.touch([key]);
        let peer = link.channel.peer();
        self.turn.changed.extend((!effects.events.is_empty()).then_some(peer));
        if !effects.events.is_empty() {
            self.admission.note_changed(key);
        }
        for event in effects.events {
            if let Event::Accepted { added, .. } = &event
                && !added.is_empty()
            {
                self.admission.storage.note_onions(added.len());
                self.directory.replays.lock().note(&link.channel, &event);
            }
            self.turn.record.push(&Item::Channel(key, event));
        }
        self.scheduler.keep_back(key, &mut effects.messages);
        self.send_all(peer, effects.messages);
        effects.notices.into_iter().for_each(|notice| self.react(key, notice));
        Some(result)
    }

    fn react(&mut self, key: ChannelKey, notice: Notice) {
        match notice {
            Notice::Ready => {
                self.start_uptime(key);
                self.channel_ready(key);
            }
            Notice::LockedIn(htlc) => {
                self.admission.receive(Source { channel: key, htlc }, self.now.online, Origin::New)
            }
            Notice::Preimage { source, preimage, extras } => {
                self.report_preimage(key, source, preimage, extras)
            }
            Notice::Resolved { id, source, outcome, amount, source_amount, .. } => {
                self.book_resolved((key, id), source, &outcome, (amount, source_amount));
                self.observe_resolved(key, id, source, &outcome);
                self.report_outcome(key, source, outcome);
            }
            Notice::Retired(htlc) => {
                let htlc = postcard::to_stdvec(&htlc).expect("writing to memory succeeds");
                self.remember(Entry::RetiredHtlc { channel: key.0, htlc });
            }
            Notice::CooperativeClose(_) | Notice::ForceClosed => self.enforce(key),
            Notice::Settled(_) | Notice::Removed(_) => {}
            Notice::Candidates => self.candidates_changed(key),
            Notice::PauseEnded => self.pause_ended(key),
            Notice::Spliced => self.spliced(key),
            Notice::SpliceFailed(reason) => self.splice_failed(key, reason),
        }
    }

    /// Logs and applies a change that is not a channel's own event.
    fn change(&mut self, item: Item) {
        self.turn.record.push(&item);
        self.state.apply(item);
    }

    fn remember(&mut self, entry: Entry) {
        self.turn.record.push(&Item::History(Change::Add(entry.clone())));
        self.turn.history.push(entry);
    }

    fn post(&mut self, to: ShardId, letter: Letter) {
        self.turn.output.mail.push((to, Mail(letter)));
    }

    fn channel(&self, key: ChannelKey) -> Option<&Channel> {
        self.state.link(key).map(|link| &link.channel)
    }
}
