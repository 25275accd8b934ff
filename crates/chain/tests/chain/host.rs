//! One node, cut down to its channels, a log in memory and the real chain service.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;

use bitcoin::constants::ChainHash;
use bitcoin::{Amount, FeeRate, Network, OutPoint};
use parking_lot::Mutex;
use picket_chain::{Breaches, Close, Handle, Node, Options, Service, State};
use picket_channel::{
    Channel, ChannelKey, Effects, Env, Feerate, HtlcId, Keys, Limits, Msat, Notice, Outcome,
    RetiredHtlc,
};
use picket_config::ChainEndpoint;
use picket_history::{Booking, Books, Entry, Kind, Line};
use picket_log::{Gate, Gatekeeper, Position};
use picket_onchain::{Finding, Holdings, Standing, ToChain, View, reserve};
use tempfile::NamedTempFile;

pub const KEY: ChannelKey = ChannelKey(7);

/// What the service sees of the node.
pub struct Ties {
    pub keeper: Mutex<Gatekeeper>,
    pub log: Mutex<Vec<Vec<u8>>>,
    /// The service's, and a line for each change to a channel's worth, as a shard would make.
    pub bookings: Mutex<Vec<Booking>>,
    /// The closes that have moved to the history.
    pub filed: Mutex<BTreeMap<ChannelKey, Close>>,
    /// Each channel's present and first worth.
    worths: Mutex<HashMap<ChannelKey, (Msat, Msat)>>,
    /// What splices have added to that.
    spliced: Mutex<HashMap<ChannelKey, bitcoin::SignedAmount>>,
    pub is_store_stalled: Mutex<bool>,
    pub view: Mutex<Option<View>>,
    /// While this is held, the service's turn stands still just after it has asked for blocks.
    pub stall: Mutex<()>,
    findings: Mutex<Vec<(ChannelKey, Finding)>>,
    /// What its HTLCs cost to enforce, for each channel.
    htlc_fees: Mutex<HashMap<ChannelKey, Amount>>,
    /// Whether the shards have told this instance that, and whether they are too busy to.
    are_fees_known: Mutex<bool>,
    are_shards_busy: Mutex<bool>,
    retired: Mutex<Vec<RetiredHtlc>>,
    /// Whether the first retired HTLC is in a segment that cannot be had.
    pub has_gap: Mutex<bool>,
}

impl Node for Ties {
    fn append(&self, record: &[u8]) {
        self.log.lock().push(record.to_vec());
    }

    fn append_with(&self, record: &[u8], entries: Vec<Entry>) {
        self.append(record);
        for entry in entries {
            match entry {
                Entry::Booking(booking) => self.bookings.lock().push(booking),
                Entry::Closed { channel, close } => {
                    let close = Close::filed(&close);
                    assert!(self.filed.lock().insert(ChannelKey(channel), close).is_none());
                }
                other => panic!("{other:?}"),
            }
        }
    }

    fn hold_channels(&self, count: &mut dyn FnMut(&Holdings)) {
        let worths = self.worths.lock();
        let channels = worths.iter().map(|(key, (now, first))| (*key, *now, *first)).collect();
        count(&Holdings { channels, spliced: self.spliced.lock().clone(), ..Holdings::default() });
    }

    fn flush(&self) -> Position {
        let tail = Position(self.log.lock().len() as u64);
        if !*self.is_store_stalled.lock() {
            self.keeper.lock().commit(tail);
        }
        tail
    }

    fn show(&self, view: View) {
        drop(self.stall.lock());
        *self.view.lock() = Some(view);
    }

    fn report(&self, key: ChannelKey, finding: Finding) {
        self.findings.lock().push((key, finding));
    }

    fn htlc_fees(&self, _: FeeRate) -> Amount {
        let mut are_known = self.are_fees_known.lock();
        *are_known |= !*self.are_shards_busy.lock();
        self.htlc_fees.lock().values().copied().filter(|_| *are_known).sum()
    }

    fn retired_htlcs(&self, breaches: &Breaches) -> anyhow::Result<picket_chain::Retired> {
        let mut retired = self.retired.lock().clone();
        retired.retain(|htlc| htlc.is_in(breaches[&KEY]));
        if *self.has_gap.lock() {
            let rest = [(KEY, retired.split_off(1))].into();
            return Err(picket_chain::PartlyRetired(rest, "a gap".into()).into());
        }
        Ok([(KEY, retired)].into())
    }
}

pub struct Host {
    pub keys: Keys,
    pub limits: Limits,
    pub ties: Arc<Ties>,
    /// The channel that the host's methods act on, its key, and all the others.
    pub channel: Option<Channel>,
    pub key: ChannelKey,
    others: HashMap<ChannelKey, Channel>,
    /// Messages for the peer.
    pub outbox: Vec<Vec<u8>>,
    /// What the chain decided about our HTLCs.
    pub outcomes: HashMap<(ChannelKey, HtlcId), Outcome>,
    pub funded: Option<Result<OutPoint, String>>,
    pub standing: Standing,
    pub moved_to: Option<picket_channel::ShortChannelId>,
    pub is_resolved: bool,
    pub is_proven_old: bool,
    /// Whether they answer nothing more once the service runs.
    pub has_busy_shards: bool,
    /// Whether they tell a successor to withhold the channel's close.
    pub is_in_doubt: bool,
    /// What it was last told of a confirmed close.
    pub evidence: Option<Option<picket_onchain::Evidence>>,
    pub options: Options,
    pub guard: Arc<picket_spending::Guard>,
    gate: Gate,
    /// Where a successor starts to read the log.
    first_record: usize,
    running: Option<(Handle, JoinHandle<()>)>,
    _credentials: NamedTempFile,
}

impl Host {
    pub fn start(seed: u8, sources: &[SocketAddr]) -> Host {
        let mut credentials = NamedTempFile::new().unwrap();
        credentials.write_all(picket_simchain::CREDENTIALS.as_bytes()).unwrap();
        let endpoint = |address| ChainEndpoint {
            url: format!("http://{address}").parse().unwrap(),
            credentials_file: Some(credentials.path().into()),
            ca_file: None,
        };
        let endpoints = sources.iter().map(endpoint).collect();
        let (gate, keeper) = Gate::detached();
        let mut host = Host {
            keys: Keys::from_seed(&[seed; 32]),
            limits: Limits::uniform(),
            ties: Arc::new(Ties {
                keeper: keeper.into(),
                log: Mutex::default(),
                bookings: Mutex::default(),
                filed: Mutex::default(),
                worths: Mutex::default(),
                spliced: Mutex::default(),
                is_store_stalled: Mutex::default(),
                view: Mutex::default(),
                stall: Mutex::default(),
                findings: Mutex::default(),
                htlc_fees: Mutex::default(),
                are_fees_known: Mutex::default(),
                are_shards_busy: Mutex::default(),
                retired: Mutex::default(),
                has_gap: Mutex::default(),
            }),
            channel: None,
            key: KEY,
            others: HashMap::new(),
            outbox: Vec::new(),
            outcomes: HashMap::new(),
            funded: None,
            standing: Standing::Sound,
            is_resolved: false,
            is_proven_old: false,
            has_busy_shards: false,
            is_in_doubt: false,
            evidence: None,
            moved_to: None,
            options: Options {
                endpoints,
                wallet_since: None,
                network: Network::Regtest,
                seed: [seed; 32],
                keys: Keys::from_seed(&[seed; 32]),
                level: picket_format::Level::NEWEST.into(),
            },
            guard: Arc::default(),
            gate,
            first_record: 0,
            running: None,
            _credentials: credentials,
        };
        host.take_over();
        host
    }

    pub fn service(&self) -> &Handle {
        &self.running.as_ref().expect("the host is up").0
    }

    pub fn closes(&self) -> BTreeMap<ChannelKey, Close> {
        let told = |state: &State| {
            BTreeMap::from_iter(
                state.closes().keys().flat_map(|it| Some((*it, state.told_close(*it)?))),
            )
        };
        let mut closes = self.service().with_state(told);
        closes.extend(self.ties.filed.lock().clone());
        closes
    }

    pub fn is_up(&self) -> bool {
        self.running.is_some()
    }

    /// Loses all but the log, findings on their way to the shard too.
    pub fn crash(&mut self) {
        if let Some((handle, thread)) = self.running.take() {
            handle.stop();
            thread.join().expect("the service does not panic");
            assert!(handle.with_state(|state| *state == self.replay()), "a standby would differ");
        }
        self.ties.findings.lock().clear();
        self.ties.view.lock().take();
        self.standing = Standing::Sound;
    }

    fn replay(&self) -> State {
        let mut state = State::default();
        self.ties.log.lock()[self.first_record..]
            .iter()
            .for_each(|record| state.apply(record).unwrap());
        state
    }

    pub fn take_over(&mut self) {
        self.crash();
        (*self.ties.are_fees_known.lock(), *self.ties.are_shards_busy.lock()) = (false, false);
        let service =
            Service::new(self.options.clone(), self.replay(), self.gate.clone(), self.ties.clone())
                .with_guard(self.guard.clone());
        let handle = service.handle();
        if self.is_in_doubt {
            handle.send(ToChain::Withhold(self.key));
        }
        let channels = self.channel.iter().chain(self.others.values());
        let mut watchlist = picket_chain::Watchlist::default();
        channels
            .clone()
            .for_each(|it| watchlist.set(it.key(), Some(picket_onchain::Watch::lasting(it))));
        let busy = channels.filter(|channel| !channel.is_idle());
        busy.flat_map(ToChain::introduce).for_each(|message| handle.send(message));
        handle.checkpoint();
        *self.ties.are_shards_busy.lock() = self.has_busy_shards;
        self.running = Some((handle, std::thread::spawn(|| service.run(watchlist, || ()))));
    }

    /// As [`Host::take_over`], by an instance that has read nothing before a new checkpoint.
    pub fn take_over_from_a_checkpoint(&mut self) {
        self.crash();
        let before = self.ties.log.lock().len();
        Service::new(self.options.clone(), self.replay(), self.gate.clone(), self.ties.clone())
            .handle()
            .checkpoint();
        self.first_record = before;
        self.take_over();
    }

    /// As [`Host::take_over`], and what waited for a stalled store never leaves.
    pub fn take_over_with_a_new_gate(&mut self) {
        let (gate, keeper) = Gate::detached();
        (self.gate, *self.ties.keeper.lock()) = (gate, keeper);
        *self.ties.is_store_stalled.lock() = false;
        self.take_over();
    }

    pub fn select(&mut self, key: ChannelKey) {
        self.others.extend(self.channel.take().map(|channel| (self.key, channel)));
        (self.key, self.channel) = (key, self.others.remove(&key));
    }

    pub fn view(&self) -> Option<View> {
        self.ties.view.lock().clone()
    }

    pub fn wallet(&self) -> Amount {
        self.service().with_state(|state| state.balance().confirmed)
    }

    pub fn with_env<T>(
        &mut self,
        act: impl FnOnce(&mut Option<Channel>, &Env, &mut Effects) -> T,
    ) -> T {
        let view = crate::world::eventually("a view", || self.view());
        let env = Env {
            keys: &self.keys,
            limits: &self.limits,
            chain_hash: ChainHash::REGTEST,
            height: view.height,
            feerate: Feerate::FLOOR,
            least_feerate: Feerate::FLOOR,
            peak_feerate: Feerate::FLOOR,
            max_onions: usize::MAX,
            consent: &|_, _| Ok(()),
            level: picket_format::Level::NEWEST,
            unix_ms: 0,
            may_pay: &|_| true,
            channel_with: &|_| None,
            close_script: &view.close_script,
        };
        let mut effects = Effects::default();
        let result = act(&mut self.channel, &env, &mut effects);
        self.outbox.extend(effects.messages);
        self.book_payments();
        for notice in effects.notices {
            if let Notice::Retired(htlc) = notice {
                self.ties.retired.lock().push(htlc);
            }
        }
        if !effects.events.is_empty() {
            self.weigh(&[]);
            self.channel
                .iter()
                .flat_map(ToChain::introduce)
                .for_each(|message| self.service().send(message));
        }
        result
    }

    fn weigh(&self, claimed: &[HtlcId]) {
        let rate = reserve::rate(&Default::default());
        let fees = self.channel.iter().map(|channel| reserve::for_channel(channel, claimed, rate));
        self.ties.htlc_fees.lock().insert(self.key, fees.sum());
    }

    pub fn book_payments(&self) {
        let Some(channel) = &self.channel else { return };
        let (worth, first) = (channel.worth(), channel.first_worth());
        let mut worths = self.ties.worths.lock();
        let (before, _) = worths.insert(self.key, (worth, first)).unwrap_or((first, first));
        let earlier = self.ties.spliced.lock().insert(self.key, channel.spliced());
        let spliced_msat = (channel.spliced() - earlier.unwrap_or_default()).to_sat() * 1000;
        let line = Line::new(0, Kind::Receipt, worth.0 as i64 - before.0 as i64 - spliced_msat);
        self.ties.bookings.lock().extend((line.change_msat != 0).then_some(Booking::Line(line)));
    }

    /// The books, which must add up to what the service counts in the wallet and the channels.
    #[track_caller]
    pub fn books(&self) -> Books {
        self.book_payments();
        let ties = self.ties.clone();
        let audit = self.service().audit(move |worth, _| (worth, ties.bookings.lock().clone()));
        let Some((worth, bookings)) = audit else { return Books::default() };
        let books = Books::of(bookings);
        assert_eq!(books.total_msat(), worth.total_msat(), "{worth:?}: {:#?}", books.lines);
        books
    }

    pub fn act(&mut self, act: impl FnOnce(&mut Channel, &Env, &mut Effects)) {
        self.with_env(|channel, env, effects| act(channel.as_mut().unwrap(), env, effects));
    }

    pub fn force_close(&mut self) {
        self.act(|channel, _, effects| channel.force_close(effects));
    }

    /// Does what a shard does with the service's findings.
    pub fn pump(&mut self) {
        let findings = std::mem::take(&mut *self.ties.findings.lock());
        let selected = self.key;
        for (key, finding) in findings {
            self.select(key);
            match finding {
                _ if self.channel.is_none() && key != KEY => {}
                Finding::Funded(funded) => self.funded = Some(funded),
                Finding::Paid(at) => self.funded = Some(Ok(at)),
                Finding::Confirmed(scid) => {
                    self.act(|channel, env, effects| channel.funding_confirmed(env, scid, effects))
                }
                Finding::Spliced(deep) => {
                    self.act(|channel, _, fx| channel.splice_confirmed(deep, fx))
                }
                Finding::SpliceMined(txid) => self.act(|channel, _, _| channel.splice_mined(txid)),
                Finding::Witnessed(txid, Err(reason)) => {
                    self.act(|channel, _, fx| channel.refuse_splice(txid, &reason, fx));
                }
                Finding::Witnessed(txid, Ok(all)) => {
                    self.act(|channel, env, fx| _ = channel.witness_splice(env, txid, all, fx));
                }
                Finding::Funding(standing) => self.standing = standing,
                Finding::MovedTo(place) => self.moved_to = Some(place),
                // Each review repeats it until `Forget` has arrived, and a shard ignores that too.
                Finding::FundingLost if self.is_resolved && self.channel.is_none() => {}
                Finding::FundingLost => self.force_close(),
                Finding::Spent => self.act(|channel, _, effects| channel.closed_on_chain(effects)),
                Finding::Unspent => self.act(|channel, _, effects| channel.force_instead(effects)),
                Finding::HtlcResolved(id, outcome) => {
                    assert_eq!(*self.outcomes.entry((key, id)).or_insert(outcome.clone()), outcome);
                    self.act(|channel, _, effects| channel.resolve_on_chain(id, outcome, effects));
                }
                Finding::Closed(evidence) => self.evidence = Some(evidence),
                Finding::Ahead(_) => self.is_proven_old = true,
                Finding::Claimed(ids) => self.weigh(&ids),
                Finding::Resolved => {
                    (self.channel, self.is_resolved) = (None, true);
                    self.ties.worths.lock().remove(&key);
                    self.service().send(ToChain::Forget(key));
                }
            }
        }
        self.select(selected);
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.running.iter().for_each(|(handle, _)| handle.stop());
    }
}
