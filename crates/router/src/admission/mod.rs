//! Whether a forward goes, waits or fails.
//!
//! An HTLC is admitted twice: [inward](inward) by the shard of the channel that it came over, and
//! [outward](outward) by that of the channel that it leaves by. Each direction of a channel has
//! limits of its own and one line, so what waits for one step never holds what that step needs.
//! Honest payments end within seconds and make room, so only HTLCs that are held make others fail.
//!
//! [`Admission`] reads a [`Context`] and gives verdicts, which the shard carries out. Only a question
//! to a tool is logged: a successor counts what the channels hold, and admits afresh all else that waited.

mod burdens;
mod burn;
mod checks;
mod gauge;
mod intake;
mod interceptor;
mod inward;
mod losses;
mod outward;
mod peers;
mod shares;
mod siblings;
mod storage;
mod tolls;
mod verdict;
mod wait;
mod window;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Amount;
use lightning::types::features::InitFeatures;
use picket_channel::{Channel, ChannelKey, Direction, HtlcId, NodeId};
use picket_history::Limit;
use picket_onchain::exposure::Cover;
use picket_onchain::{Feerates, View};

pub(crate) use self::burdens::Burdens;
pub(crate) use self::intake::Allowance;
use self::intake::{Intake, LONG};
pub use self::interceptor::{Intercepted, Interceptor, Ruling};
pub(crate) use self::inward::{Decision, Origin};
pub use self::losses::{Delays, Losses};
pub(crate) use self::outward::Refused;
use self::outward::Waiting;
pub use self::peers::{PeerLimits, PeerRules};
pub(crate) use self::siblings::Fit;
pub(crate) use self::storage::CHANNEL_BYTES;
use self::storage::Storage;
pub(crate) use self::verdict::{Cause, Grounds};
pub(crate) use self::wait::longest_wait;
use self::wait::{Pace, Wait};
use crate::{Directory, Link, Now, Settings, ShardId};

const DIRECTIONS: [Direction; 2] = [Direction::Incoming, Direction::Outgoing];
/// For how long a forward that a limit refused is reported.
const REPORTED_FOR: Duration = Duration::from_secs(600);
/// So many payments of the usual sizes take about half of a channel's room for small HTLCs.
const CRAMPED_HTLCS: usize = 40;

/// All that a verdict on one channel's HTLCs may depend on.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub key: ChannelKey,
    /// `None` if the channel is gone.
    pub link: Option<&'a Link>,
    pub settings: &'a Settings,
    pub chain: &'a View,
    pub now: Now,
    /// When the last outage ended, of the node or of the peer. `None` in overload, which has no end.
    pub outage_at: Option<Duration>,
    /// Whether the peer has long left the channel without an answer.
    pub is_stalled: bool,
    /// Whether its funding is late or out of the chain, so that no HTLC could be enforced.
    pub is_unfunded: bool,
    /// The peer's, while it is connected.
    pub features: Option<&'a InitFeatures>,
}

impl<'a> Context<'a> {
    fn channel(&self) -> Option<&'a Channel> {
        self.link.map(|link| &link.channel)
    }
}

/// The lines of one shard's channels, and what is remembered of them.
pub(crate) struct Admission {
    shard: ShardId,
    directory: Arc<Directory>,
    /// Incoming HTLCs that have not been routed.
    inward: BTreeMap<ChannelKey, inward::Line>,
    /// Forwards that have not been offered, the oldest first.
    outward: BTreeMap<ChannelKey, VecDeque<Waiting>>,
    /// Siblings that are not reestablished, each with a channel whose forwards wait for it.
    awaiting: BTreeSet<(ChannelKey, ChannelKey)>,
    paces: HashMap<(ChannelKey, Direction), Pace>,
    /// The channels whose HTLCs have changed since they were last counted.
    changed: BTreeSet<ChannelKey>,
    /// The incoming HTLCs of closed channels that the chain has settled, in order of id.
    claimed: HashMap<ChannelKey, Vec<HtlcId>>,
    /// The wallet and the rates by which HTLCs were last judged.
    terms: Option<(Amount, Feerates)>,
    /// The forwards that have failed for want of funds, and when the last did.
    unfunded: (usize, Duration),
    /// When each peer with a limit on its rate has its whole allowance back.
    refilled_at: HashMap<NodeId, Duration>,
    interception: interceptor::Interception,
    /// What each limit has refused since the takeover.
    pub losses: BTreeMap<Limit, Losses>,
    /// What each has only held up.
    pub delays: BTreeMap<Limit, Delays>,
    pub intake: Intake,
    pub storage: Storage,
}

impl Admission {
    pub fn new(shard: ShardId, directory: Arc<Directory>, settings: &Settings) -> Self {
        let intake = Intake::new(
            directory.allowance.clone(),
            settings.backlog.allowance,
            directory.shards(),
        );
        let (inward, outward, paces, changed, claimed, terms, unfunded) = Default::default();
        let storage = Storage::new(shard, directory.clone());
        let (refilled_at, losses) = Default::default();
        Self {
            shard,
            directory,
            refilled_at,
            interception: interceptor::Interception::new(settings),
            losses,
            inward,
            outward,
            awaiting: BTreeSet::new(),
            delays: BTreeMap::new(),
            paces,
            changed,
            claimed,
            terms,
            unfunded,
            intake,
            storage,
        }
    }

    /// The channel's HTLCs have changed, or what one of them waits for has.
    pub fn note_changed(&mut self, key: ChannelKey) {
        self.changed.insert(key);
    }

    /// A channel for which to call [`admit_incoming`](Self::admit_incoming).
    pub fn pop_changed(&mut self) -> Option<ChannelKey> {
        self.changed.pop_first()
    }

    /// A closed channel keeps its incoming HTLCs for good, also once they need no more cover.
    pub fn note_claimed(&mut self, key: ChannelKey, ids: Vec<HtlcId>) {
        self.claimed.insert(key, ids);
        self.note_changed(key);
    }

    pub fn claimed(&self, key: ChannelKey) -> &[HtlcId] {
        self.claimed.get(&key).map_or(&[], Vec::as_slice)
    }

    pub fn note_removed(&mut self, key: ChannelKey) {
        self.claimed.remove(&key);
        self.note_changed(key);
    }

    /// Weighs all HTLCs by the present fee rates. Returns whether every line should try again.
    pub fn follow_chain(&mut self, chain: &View) -> bool {
        let terms = (chain.wallet, chain.feerates);
        let is_new = self.terms.replace(terms) != Some(terms);
        if is_new {
            self.directory.burdens.lock().set_rates(chain.feerates);
        }
        is_new
    }

    /// The channels, of any shard, whose turn at the wallet's cover has come. Unless `is_forced`, it
    /// looks only if some has come free.
    pub fn hand_on_cover(&self, cover: &Cover, is_forced: bool) -> Vec<ChannelKey> {
        let mut burdens = self.directory.burdens.lock();
        let woken = DIRECTIONS.map(|direction| burdens.lane(direction).wake(cover, is_forced));
        let total = burdens.lane(Direction::Incoming).total;
        [woken.concat(), burdens.tolls.wake(total, cover)].concat()
    }

    /// Counts those that have waited long, and forgets what no longer bears on any wait.
    pub fn tick(&mut self, now: Duration, settings: &Settings) {
        let inward = self.inward.values().flat_map(inward::Line::held_up_since);
        let outward = self.outward.values().flatten().filter_map(|it| it.limit.and(Some(it.since)));
        self.intake.tick(inward.chain(outward).filter(|since| now >= *since + LONG).count());
        // An admitted forward may have been failed or held on its way to its line.
        let lines = self.directory.burdens.lock().tolls.lines();
        for key in lines {
            if self.directory.shard_of_channel(key).is_none_or(|shard| shard == self.shard) {
                self.count_line(key, None);
            }
        }
        self.awaiting.retain(|(_, key)| self.outward.contains_key(key));
        self.refilled_at.retain(|_, at| *at > now);
        self.paces.retain(|_, pace| !pace.is_over(now, longest_wait(settings.reconnect_wait)));
    }

    /// How many forwards have lately failed because the wallet could not have enforced them.
    pub fn unfunded(&self, now: Duration) -> usize {
        let (count, last) = self.unfunded;
        if now < last + REPORTED_FOR { count } else { 0 }
    }

    /// Whether the channel's HTLCs are near its limits, or some wait for them.
    pub fn is_cramped(&self, link: &Link) -> bool {
        let key = link.channel.key();
        link.htlcs() >= CRAMPED_HTLCS.min(link.channel.slots() / 2)
            || self.waiting(key) > 0
            || self.inward.get(&key).is_some_and(|line| line.held_up_since().next().is_some())
    }

    /// How long those in a line of the channel may wait.
    fn wait(&self, context: &Context, direction: Direction) -> Wait {
        let pace = self.paces.get(&(context.key, direction)).copied().unwrap_or_default();
        let longest = longest_wait(context.settings.reconnect_wait);
        Wait::new(pace, context.now.online, longest, context.outage_at)
    }
}
