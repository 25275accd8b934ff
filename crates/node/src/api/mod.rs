//! Ties the API to the shards, the chain service and the history. Every answer but the counters is
//! read from memory and then held until a later write has committed.

mod activity;
mod books;
mod closes;
mod control;
pub mod finalizer;
mod funding;
mod member;
mod openings;
mod payments;
mod raising;
mod snapshot;
mod spending;
mod splicing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Address, Amount, BlockHash, FeeRate, OutPoint, TxOut, Txid};
use picket_api::model::{Closing, PolicyChange, PolicyInForce, Progress, Snapshot};
use picket_api::proto::picket::{Activity, ImportStatus};
use picket_api::shared::Choices;
use picket_api::{Change, Consent, Failure, Node, moving};
use picket_chain::{Close, Estimate, Funds, Hurried, OwnAddress, Payees, Sweep};
use picket_channel::{
    ChannelKey, CloseOrder, Height, HtlcId, Msat, NodeId, PeerAddress, ShortChannelId, Source,
};
use picket_config::HostId;
use picket_history::{Archive, Forward, History};
use picket_log::{Cause, StopId};
use picket_onchain::{Feerates, Outlay, PendingHtlc};
use picket_router::{Applicant, InDoubt, Interceptor, OpenRequest, Ruling, Shard, Tool};

pub use self::member::Member;
pub use self::payments::Cashier;
use crate::active::Active;
use crate::background;
use crate::duties::backup::await_listed;
use crate::importing::Importer;
use crate::instance::Instance;

/// How long an answer waits for its commit.
const COMMIT_WITHIN: Duration = Duration::from_secs(5);
/// Channels that a worker reads or changes for the API between two turns of forwarding.
const CHANNELS_PER_TURN: usize = 128;

/// The active instance as the API sees it.
pub struct Ties(pub Arc<Instance>, pub Arc<Cashier>);

impl Ties {
    fn active(&self) -> &Active {
        self.0.active.wait()
    }

    fn committed<T>(&self, work: impl Future<Output = T>) -> Result<T, Failure> {
        let answer = self.0.runtime.block_on(work);
        self.in_time(self.active().journal.confirm(answer))
    }

    fn in_time<T>(&self, confirmed: impl Future<Output = T>) -> Result<T, Failure> {
        let limited = async { tokio::time::timeout(COMMIT_WITHIN, confirmed).await };
        self.0.runtime.block_on(limited).map_err(|_| Failure::Uncommitted)
    }

    /// Has the channel's shard do `job`, which may not have committed yet.
    fn on_owner<T: Send + 'static>(
        &self,
        key: ChannelKey,
        job: impl FnOnce(&mut Shard) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let workers = &self.active().workers;
        let owner =
            workers.directory.shard_of_channel(key).ok_or(refused("the channel is gone"))?;
        Ok(self.0.runtime.block_on(workers.ask(owner, job)))
    }

    /// Has the chain service do `job`, if the caller still consents when its turn comes.
    fn on_chain<T>(
        &self,
        consent: Consent,
        job: impl FnOnce(picket_chain::Handle) -> anyhow::Result<T>,
    ) -> Result<T, Failure> {
        let asked = consent.clone();
        job(self.active().chain.provided(move || asked.take().is_ok()))
            .map_err(|error| consent.refusal().unwrap_or_else(|| refused(error)))
    }

    /// Whether the channel has an agreed close that is in no block. Fails if a mempool holds that.
    fn has_lost_agreed_close(&self, key: ChannelKey) -> Result<bool, Failure> {
        let chain = &self.active().chain;
        let agreed = self.on_owner(key, move |shard| {
            let channel = &shard.state().link(key)?.channel;
            Some((snapshot::agreed_close(channel)?, channel.funding().outpoint))
        })?;
        let is_held = |txid, funding| {
            let holds = move |it: &picket_chain::Rpc| {
                Ok(it.spenders(&[funding])?.get(&funding) == Some(&txid))
            };
            chain.sources_at_tip().ask(holds).unwrap_or(false)
        };
        match agreed.filter(|_| chain.with_state(|it| it.trail(key).is_none())) {
            Some((txid, funding)) if is_held(txid, funding) => Err(refused(format!(
                "its close by agreement, {txid}, is in the mempool, where a child of its output \
                     can raise it; it can be forced only if it drops out"
            ))),
            unconfirmed => Ok(unconfirmed.is_some()),
        }
    }

    fn ensure_live(&self) -> Result<(), Failure> {
        self.0.moving.unfinished().map_or(Ok(()), |_| Err(refused(picket_router::moving::NOT_LIVE)))
    }

    fn insist(&self) -> Result<(), Failure> {
        self.in_time(self.active().journal.confirm_vital())
    }

    fn ledger<T: Send>(
        &self,
        query: impl Fn(&Archive, &History) -> Result<T, picket_history::Error> + Sync,
    ) -> Result<T, Failure> {
        self.0.history.despite_folding(|archive| {
            let history = self.committed(async { self.0.history.snapshot() })?;
            background::report(|| query(archive, &history)).map_err(refused)
        })
    }
}

impl Node for Ties {
    fn snapshot(&self) -> Result<Snapshot, Failure> {
        self.committed(snapshot::take(self.active()))
    }

    fn activity(&self) -> Result<Activity, Failure> {
        Ok(self.0.runtime.block_on(activity::measure(&self.0, self.active())))
    }

    fn payments(&self) -> Arc<dyn picket_api::Payments> {
        self.1.clone()
    }

    fn closes(
        &self,
        only: Option<BTreeSet<ChannelKey>>,
    ) -> Result<BTreeMap<ChannelKey, Close>, Failure> {
        let is_wanted = |key| only.as_ref().is_none_or(|only| only.contains(&key));
        let recent = self.active().chain.with_state(|chain| {
            let keys = chain.closes().keys().copied().filter(|key| is_wanted(*key));
            Vec::from_iter(keys.filter_map(|key| Some((key, chain.told_close(key)?))))
        });
        let mut closes = self
            .ledger(|archive, history| picket_chain::final_closes(archive, history, is_wanted))?;
        closes.extend(recent);
        Ok(closes)
    }

    fn closes_of(&self, keys: Vec<ChannelKey>) -> Result<BTreeMap<ChannelKey, Close>, Failure> {
        let closes = self.active().chain.with_state(|chain| {
            keys.into_iter().filter_map(|key| Some((key, chain.told_close(key)?))).collect()
        });
        self.committed(async { closes })
    }

    fn htlc_outputs(
        &self,
        keys: Vec<ChannelKey>,
    ) -> Result<BTreeMap<ChannelKey, Vec<PendingHtlc>>, Failure> {
        self.committed(snapshot::htlc_outputs(self.active(), keys))
    }

    fn blocks(
        &self,
        known: Option<(Height, BlockHash)>,
    ) -> Result<Vec<(Height, BlockHash)>, Failure> {
        match self.active().chain.with_state(|chain| chain.recent_blocks()) {
            same if known.is_some() && same.last() == known.as_ref() => Ok(same),
            news => self.committed(async { news }),
        }
    }

    fn channel_list(&self) -> Result<(Vec<u8>, Vec<OutPoint>), Failure> {
        picket_recovery::ChannelList::copy_from(&self.0.config.node_dir()).map_err(refused)
    }

    fn forwards(
        &self,
        selection: picket_history::Selection,
        skip: u64,
        limit: usize,
    ) -> Result<Vec<Forward>, Failure> {
        self.ledger(|archive, history| archive.forwards(history, selection.clone(), skip, limit))
    }

    fn earned_msat(&self, unix_ms: u64) -> Result<u64, Failure> {
        self.ledger(|archive, history| archive.earned_msat(history, unix_ms))
    }

    fn wallet(&self) -> Result<(Funds, Amount), Failure> {
        let chain = &self.active().chain;
        let reserve = chain.reserve().map_err(refused)?;
        self.committed(async { (chain.funds(), reserve) })
    }

    fn accounts(&self) -> &dyn picket_api::books::Accounts {
        self
    }

    fn funder(&self) -> &dyn picket_api::funding::Funder {
        self
    }

    fn choices(&self) -> Result<Arc<Choices>, Failure> {
        self.committed(async { self.0.shared.choices() })
    }

    fn spending(&self) -> Result<(Arc<Choices>, Msat), Failure> {
        self.committed(async {
            let tip = self.active().workers.ask(0, |shard| shard.chain().height).await;
            (self.0.shared.choices(), self.0.shared.guard.used(tip))
        })
    }

    fn network(&self) -> Arc<picket_graph::Network> {
        self.active().network.clone()
    }

    fn choose(&self, change: Change) -> Result<Arc<Choices>, Failure> {
        crate::duties::shared::found(&self.0, self.active());
        // A refusal may name a request, which is logged too.
        let choices = self.0.shared.change(self.active(), change).map_err(refused);
        self.committed(async {
            self.active().workers.ask_each(|_| ()).await;
            choices
        })?
    }

    fn permit(&self, what: String) -> Result<(), Failure> {
        if !self.0.shared.guard.has_policy() {
            return Ok(());
        }
        match self.0.shared.change_with_permit(self.active(), Some(what), |_| Ok(())) {
            // Whatever it permits is logged later, and may be wanted of a full store.
            Ok(_) => Ok(()),
            Err(refusal) => self.insist().and(Err(refused(refusal))),
        }
    }

    fn set_policies(&self, changes: Vec<PolicyChange>) -> Result<Vec<PolicyInForce>, Failure> {
        let Active { workers, journal, .. } = self.active();
        match self.0.runtime.block_on(control::set_policies(workers, changes)) {
            none if none.is_empty() => self.in_time(journal.confirm(none)),
            in_force => self.in_time(journal.confirm_change(in_force)),
        }
    }

    fn open(
        &self,
        mut requests: Vec<OpenRequest>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Vec<OutPoint>, Failure> {
        self.prepare(&mut requests)?;
        let opening = control::open(&self.active().workers, requests, is_wanted);
        self.committed(opening)?.map_err(refused).inspect(|_| await_listed(&self.0))
    }

    fn connect(&self, peer: NodeId, at: PeerAddress, patience: Duration) -> Result<(), Failure> {
        self.ensure_live()?;
        self.committed(control::connect(&self.active().workers, peer, at, patience))?
            .map_err(refused)
    }

    fn disconnect(&self, peer: NodeId) -> Result<(), Failure> {
        let workers = &self.active().workers;
        let owner = workers.directory.shard_of_peer(&peer);
        self.committed(workers.ask(owner, move |shard| shard.hang_up(peer)))
    }

    fn applicants(&self) -> Vec<Applicant> {
        let each = self.0.runtime.block_on(self.active().workers.ask_each(Shard::applicants));
        self.0.shared.note_tools(self.active());
        each.into_iter().flatten().collect()
    }

    fn miss_acceptor(&self) {
        let workers = &self.active().workers;
        workers.shards().for_each(|shard| workers.tell(shard, Shard::miss_acceptor));
    }

    fn judge(
        &self,
        peer: NodeId,
        key: ChannelKey,
        verdict: Result<picket_channel::Acceptance, String>,
    ) {
        let workers = &self.active().workers;
        workers
            .tell(workers.directory.shard_of_peer(&peer), move |shard| shard.judge(key, verdict));
    }

    fn set_interceptor(&self, tool: Option<Interceptor>) {
        let workers = &self.active().workers;
        for (shard, tool) in workers.shards().zip(std::iter::repeat(tool)) {
            workers.tell(shard, |shard| shard.set_interceptor(tool));
        }
        self.0.shared.note_tools(self.active());
    }

    fn release(&self, tool: Tool) {
        let workers = &self.active().workers;
        workers.shards().for_each(|shard| workers.tell(shard, move |shard| shard.release(tool)));
        self.0.shared.note_tools(self.active());
    }

    fn commit_turns(&self) -> Result<(), Failure> {
        self.committed(self.active().workers.ask_each(|_| ())).map(drop)
    }

    fn rule(&self, scid: ShortChannelId, htlc: HtlcId, ruling: Ruling) {
        let workers = &self.active().workers;
        for (owner, channel) in workers.directory.ruled_on(scid, &ruling) {
            let ruling = ruling.clone();
            workers.tell(owner, move |shard| shard.rule(Source { channel, htlc }, ruling));
        }
    }

    fn glance(&self) -> Snapshot {
        self.0.runtime.block_on(snapshot::take(self.active()))
    }

    fn close(&self, key: ChannelKey, how: Closing, consent: Consent) -> Result<(), Failure> {
        if let Closing::ByAgreement(CloseOrder { script: Some(to), .. }) = &how {
            self.active().chain.with_state(|it| it.outside().check_payee(to)).map_err(refused)?;
        }
        if how != Closing::ByForce {
            self.check_bound_address(key)?;
        }
        if let Closing::ByAgreement(CloseOrder { feerate: Some(rate), .. }) = how {
            self.check_raise_of_close(key, rate)?;
        }
        let force = how == Closing::ByForce;
        let replaces = force && self.has_lost_agreed_close(key)?;
        let close = move |shard: &mut Shard| match how {
            Closing::ByForce if replaces => shard.force_agreed_close(key).map(Ok),
            Closing::ByForce => shard.close_for_operator(key, true).map(Ok),
            Closing::ByAgreement(order) => spending::close_within_policy(shard, key, &order),
        };
        let has_confirmed = || self.active().chain.with_state(|chain| chain.trail(key).is_some());
        match self.on_owner(key, move |shard| consent.take().map(|()| close(shard)))?? {
            Err(InDoubt::StaysOpen) => Err(Failure::in_doubt()),
            Err(InDoubt::MayBeRefuted) if !has_confirmed() => Err(Failure::may_be_refuted()),
            Err(InDoubt::HeldBack) if !has_confirmed() => Err(Failure::held_back()),
            Ok(Err(reason)) => Err(refused(self.committed(async {
                format!("the channel cannot be closed in that way: {reason}")
            })?)),
            _ if force => self.insist(),
            _ => self.committed(async {}),
        }
    }

    fn splice(
        &self,
        key: ChannelKey,
        resize: Option<picket_chain::Resize>,
        rate: Option<FeeRate>,
        consent: Consent,
    ) -> Result<Option<Txid>, Failure> {
        self.order_splice(key, resize, rate, consent)
    }

    fn progress(
        &self,
        key: ChannelKey,
        known: Option<Progress>,
    ) -> Result<Option<Progress>, Failure> {
        match self.0.runtime.block_on(snapshot::progress(self.active(), key)) {
            same if same.is_some() && same == known => Ok(same),
            news => self.committed(async { news }),
        }
    }

    fn vouch(&self, key: ChannelKey) -> Result<(), Failure> {
        self.on_owner(key, move |shard| shard.vouch(key))?
            .map_err(|_| Failure::may_be_refuted())?;
        self.insist()
    }

    fn new_address(&self) -> Result<Address, Failure> {
        if self.0.shared.refuses_deposits() {
            return Err(refused(picket_router::NoRoom::NoCopy));
        }
        let address = self.active().chain.new_address().map_err(refused)?;
        self.committed(async { address })
    }

    fn fee_market(&self) -> Result<Feerates, Failure> {
        self.active().chain.feerates().map_err(refused)
    }

    fn withdraw(&self, payees: Payees, outlay: Outlay, consent: Consent) -> Result<Txid, Failure> {
        let txid = self.on_chain(consent, |chain| chain.pay_out(payees, outlay))?;
        self.committed(async { txid })
    }

    fn estimate(&self, outputs: Vec<TxOut>, rate: Option<FeeRate>) -> Result<Estimate, Failure> {
        let estimate = self.active().chain.estimate(outputs, rate).map_err(refused)?;
        self.committed(async { estimate })
    }

    fn addresses(&self) -> Result<Vec<OwnAddress>, Failure> {
        let addresses = self.active().chain.addresses().map_err(refused)?;
        self.committed(async { addresses })
    }

    fn sweeps(&self) -> Result<Vec<Sweep>, Failure> {
        let sweeps = self.active().chain.with_state(|chain| chain.sweeps());
        self.committed(async { sweeps })
    }

    fn leases(&self) -> Result<Vec<picket_chain::Lease>, Failure> {
        let leases = self.active().chain.leases().map_err(refused)?;
        self.committed(async { leases })
    }

    fn reserve_with(&self, more: usize) -> Result<Amount, Failure> {
        let reserve = self.active().chain.reserve_with(more).map_err(refused)?;
        self.committed(async { reserve })
    }

    fn sign_message(&self, message: &[u8]) -> Result<String, Failure> {
        let keys = self.active().workers.ask(0, |shard| shard.settings().keys.clone());
        let signature = self.0.runtime.block_on(keys).sign_message(message);
        self.committed(async { signature })
    }

    fn bump(&self, what: Hurried, rate: FeeRate, consent: Consent) -> Result<Txid, Failure> {
        // A refusal may say that some of a channel's sweeps rose.
        let child = self.on_chain(consent, |chain| chain.bump(what, rate));
        self.committed(async { child })?
    }

    fn import_status(&self) -> Result<ImportStatus, Failure> {
        let status = Importer::new(&self.0).status();
        self.committed(async { status })?.map_err(refused)
    }

    fn import(&self, request: moving::Request) -> Result<moving::Standing, Failure> {
        let importer = Importer::new(&self.0);
        if matches!(request, moving::Request::Remember(_)) {
            self.in_time(importer.await_room())?;
        }
        let standing = importer.serve(request);
        self.committed(async { standing })?.map_err(refused)
    }

    fn raise_level(&self) -> Result<(), Failure> {
        self.active().journal.log.raise_level(picket_format::Level::NEWEST);
        self.insist()
    }

    fn move_entry(&self, to: Option<HostId>) -> anyhow::Result<()> {
        self.0.entry.move_to(&self.0.config, to)
    }

    fn hand_over(&self, to: Option<HostId>) {
        let to = to.map(|host| host.to_string());
        self.active().hand_over(Cause::Handover, to);
    }

    fn stop(&self, id: StopId) {
        self.active().stop(id);
    }
}

fn refused(reason: impl std::fmt::Display) -> Failure {
    Failure::Refused(format!("{reason:#}"))
}
