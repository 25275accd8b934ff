//! The active's side of `picket import`: it decides each step of a move, logs it and carries it out.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bitcoin::OutPoint;
use parking_lot::MutexGuard;
use picket_api::moving::{Request, Standing};
use picket_api::proto::picket::{ImportStatus, ImportedChannel};
use picket_history::{OwnKind, OwnPage};
use picket_import::proto::Stage;
use picket_import::{Problems, prove_funding, read_receipt};
use picket_onchain::ToChain;
use picket_router::moving::{Arrival, Attempt, Decision, Mark, Move, PaidHashes, Phase, Refusal};
use picket_router::{Record, Shard, Testimony};

use crate::active::Active;
use crate::instance::Instance;
use crate::moving::OTHER_KEYS;

/// Where a host gives the digest of the imported keys that it runs with.
pub const KEYS_PATH: &str = "/imported-keys";
/// With so many segments of history still in the store, no more is taken in.
const MAX_UNSAVED_SEGMENTS: usize = 3;
const PAYMENTS_PER_PAGE: usize = 10_000;
const NO_MOVE: &str = "this cluster was not made by `picket init --moving-in`";

pub struct Importer<'a> {
    instance: &'a Instance,
    active: &'a Active,
}

impl<'a> Importer<'a> {
    pub fn new(instance: &'a Instance) -> Self {
        Self { instance, active: instance.active.wait() }
    }

    /// Waits until the store can take more of LND's history.
    pub async fn await_room(&self) {
        let unsaved =
            || self.instance.history.state.lock().as_ref().map(|it| it.unsaved_segments());
        while unsaved() >= Some(MAX_UNSAVED_SEGMENTS) || self.active.journal.log.needs_checkpoint()
        {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// The answer has not committed yet.
    pub fn serve(&self, request: Request) -> Result<Standing> {
        let keeper = &self.instance.moving;
        let _turn = keeper.turn.lock();
        match request {
            Request::Look => {}
            Request::Begin => {
                self.change(Move::begin)?;
                drop(self.paid_hashes()?);
            }
            Request::Remember(past) => {
                let mut known = self.paid_hashes()?;
                self.change(|it| it.remember(past, &known).inspect(|it| known.follow(it)))?;
            }
            Request::Stage(arrivals) => self.change(|it| it.stage(arrivals))?,
            Request::Prove(attempt, staged) => self.prove(attempt, staged)?,
            Request::Try(receipt) => {
                let mark = self.read_mark(&receipt)?;
                self.ensure_own_keys()?;
                self.change(|it| it.begin_trial(mark))?;
            }
            Request::Commit => {
                self.ensure_own_keys()?;
                self.refute_if_proved_old();
                self.change(Move::commit)?;
            }
            Request::Finish(receipt) => {
                let mark = self.read_mark(&receipt)?;
                self.change(|it| it.finish(mark))?;
            }
            Request::Undo(seen, receipt) => {
                let mark = self.read_mark(&receipt)?;
                self.refute_if_proved_old();
                self.change(|it| it.undo(seen, mark))?;
            }
        }
        let last_paid = keeper.paid.lock().last();
        Ok(Standing { last_paid, ..keeper.read(Standing::of).context(NO_MOVE)? })
    }

    /// Those of all imported payments. After a takeover it reads them from the history.
    fn paid_hashes(&self) -> Result<MutexGuard<'a, PaidHashes>> {
        let Instance { moving, history, .. } = self.instance;
        let count = moving.read(Move::payments).context(NO_MOVE)?.count;
        let mut known = moving.paid.lock();
        while known.count() < count && moving.unfinished().is_some() {
            let page = OwnPage {
                kind: OwnKind::Payment,
                indices: known.count() + 1..=count,
                created_unix_s: 0..=u64::MAX,
                only_paid: false,
                limit: PAYMENTS_PER_PAGE,
                from_end: false,
            };
            let payments = history.archive.own_page(&history.snapshot(), &page)?;
            if payments.is_empty() {
                break;
            }
            payments.iter().for_each(|payment| known.add(payment));
        }
        Ok(known)
    }

    fn decide(&self, decide: impl FnOnce(&Move) -> Result<Decision, Refusal>) -> Result<Decision> {
        Ok(self.instance.moving.read(decide).context(NO_MOVE)??)
    }

    fn change(&self, decide: impl FnOnce(&Move) -> Result<Decision, Refusal>) -> Result<()> {
        let (keeper, decision) = (&self.instance.moving, self.decide(decide)?);
        let (watched, was_listening) = (keeper.proved(), keeper.is_listening());
        keeper.log(&self.active.journal, Record::default(), decision);
        if keeper.unfinished() == Some(Phase::Awaiting) {
            self.stop_watching(&watched);
        }
        if keeper.is_listening() != was_listening {
            keeper.instruct_shards(self.active);
            self.instance.runtime.block_on(self.active.workers.ask_each(|_| ()));
        }
        Ok(())
    }

    fn stop_watching(&self, arrivals: &[Arrival]) {
        let chain = &self.active.chain;
        arrivals.iter().for_each(|it| chain.send(ToChain::Forget(it.channel.key())));
        if !arrivals.is_empty() {
            // Or it might forget what a later attempt has imported.
            chain.wait_for_review();
        }
    }

    fn prove(&self, attempt: Attempt, staged: [u8; 32]) -> Result<()> {
        if self.decide(|it| it.prove(attempt, staged))?.steps.is_empty() {
            return Ok(());
        }
        self.ensure_keys_everywhere(attempt.keys)?;
        let arrivals = self.instance.moving.arrivals();
        self.instance.shared.ceiling.check(arrivals.iter().map(|it| it.channel.worth()).sum())?;
        self.prove_fundings(&arrivals).inspect_err(|_| self.stop_watching(&arrivals))?;
        self.change(|it| it.prove(attempt, staged))
    }

    fn prove_fundings(&self, arrivals: &[Arrival]) -> Result<()> {
        let channels = Vec::from_iter(arrivals.iter().map(|it| &it.channel));
        let found = channels.iter().zip(self.active.chain.import(&channels)?);
        let problems = Vec::from_iter(found.filter_map(|(channel, found)| {
            prove_funding(channel, found.at_scid, found.unspent.as_ref()).err()
        }));
        ensure!(problems.is_empty(), "{}", Problems(problems));
        Ok(())
    }

    fn ensure_own_keys(&self) -> Result<()> {
        let keeper = &self.instance.moving;
        let has_keys = keeper.has_keys_for(keeper.read(Move::progress).context(NO_MOVE)?);
        ensure!(has_keys, "{}: {OTHER_KEYS}", self.instance.config.host);
        Ok(())
    }

    fn ensure_keys_everywhere(&self, keys: [u8; 32]) -> Result<()> {
        let Instance { config, hosts, runtime, moving, .. } = self.instance;
        let ask = |other| hosts.ask_patiently::<Option<[u8; 32]>>(other, KEYS_PATH);
        let (second, third) = runtime.block_on(async { tokio::join!(ask(0), ask(1)) });
        let all = [config.host].into_iter().chain(config.host.others());
        for (host, loaded) in all.zip([Ok(moving.keys), second, third]) {
            ensure!(
                loaded.ok().with_context(|| format!("{host} does not answer"))? == Some(keys),
                "{host} does not run with this imported.keys; copy the file to it, beside its seed"
            );
        }
        Ok(())
    }

    fn read_mark(&self, receipt: &[u8]) -> Result<Mark> {
        let config = &self.instance.config;
        let receipt = read_receipt(receipt, &config.destination()?, &config.keys()?)?;
        let (attempt, digest) = (receipt.attempt[..].try_into(), receipt.digest[..].try_into());
        Ok(match (receipt.stage(), attempt, digest) {
            (Stage::Marked, Ok(attempt), Ok(digest)) => Mark::Marked { attempt, digest },
            (Stage::Final, _, Ok(digest)) => Mark::Final { digest },
            _ => Mark::Incomplete,
        })
    }

    fn testimonies(&self) -> HashMap<OutPoint, Testimony> {
        let each = self.active.workers.ask_each(|shard| shard.testimonies());
        self.instance.runtime.block_on(each).into_iter().flatten().collect()
    }

    /// Ends a trial in which a peer has proved the state old. The caller has the turn.
    pub fn refute_if_proved_old(&self) {
        let refuted = self.testimonies().into_iter().find(|(_, it)| *it == Testimony::Refutes);
        if let Some((channel, _)) = refuted
            && self.change(|it| it.refute(channel)).is_ok()
        {
            tracing::error!("{}", self.instance.moving.read(Move::advice).unwrap_or_default());
        }
    }

    /// The channels whose funding outputs have been spent since they were proved.
    fn spent(&self) -> Vec<OutPoint> {
        let named = |it: &Arrival| (it.channel.key(), it.channel.funding().outpoint);
        let all = self.instance.moving.read(|it| Vec::from_iter(it.arrivals().map(named)));
        self.active.chain.with_state(|chain| {
            let spent = all.into_iter().flatten().filter(|(key, _)| chain.trail(*key).is_some());
            spent.map(|(_, funding)| funding).collect()
        })
    }

    /// Between the proof and the end of a move, nothing but a penalty is claimed.
    pub fn alert(&self) -> Option<String> {
        let (phase, spent) = (self.instance.moving.unfinished()?, self.spent().len());
        (spent > 0).then(|| {
            let advice = phase.advice();
            format!(
                "{spent} channels have closed during the move, and only a cheat is answered until it ends; {advice}"
            )
        })
    }

    pub fn status(&self) -> Result<ImportStatus> {
        let keeper = &self.instance.moving;
        let Standing { progress, cursors, payments, .. } =
            keeper.read(Standing::of).context(NO_MOVE)?;
        let refuted = keeper.read(Move::refuted_arrival).flatten();
        let mut revoked_states = cursors.iter().map(|it| it.next.0).sum();
        let channels = match progress.phase {
            Phase::Awaiting => Vec::new(),
            Phase::Live => {
                let each = self.instance.runtime.block_on(self.active.workers.ask_each(adopted));
                let (rows, revoked): (_, Vec<u64>) = each.into_iter().flatten().unzip();
                revoked_states = revoked.iter().sum();
                rows
            }
            _ => {
                let (mut testimonies, spent) = (self.testimonies(), self.spent());
                let describe = |Arrival { channel, .. }: &Arrival| {
                    let funding = channel.funding().outpoint;
                    match testimonies.remove(&funding).unwrap_or(Testimony::Unheard) {
                        _ if spent.contains(&funding) => row(channel, "closed"),
                        _ if refuted == Some(funding) => row(channel, "refuted"),
                        Testimony::Unheard => row(channel, "unheard"),
                        Testimony::Agrees => row(channel, "agreed"),
                        Testimony::Refutes => row(channel, "refuted"),
                        Testimony::Disagrees(reason) => {
                            ImportedChannel { reason, ..row(channel, "disagreed") }
                        }
                    }
                };
                keeper.arrivals().iter().map(describe).collect()
            }
        };
        Ok(ImportStatus {
            phase: progress.phase.name().into(),
            advice: keeper.read(Move::advice).context(NO_MOVE)?,
            revoked_states,
            payments: payments.count,
            channels,
        })
    }
}

/// Each with the count of its revoked states, since the cursors are gone by now.
fn adopted(shard: &mut Shard) -> Vec<(ImportedChannel, u64)> {
    let keys = &shard.settings().keys;
    let links = shard.state().links().filter(|link| keys.is_imported(link.channel.key()));
    Vec::from_iter(links.map(|link| {
        let state = match &link.channel {
            channel if channel.is_closed() => "closed",
            _ if link.is_in_doubt() => "in doubt",
            _ if link.is_on_probation() => "on probation",
            _ => "passed",
        };
        (row(&link.channel, state), link.channel.remote_number().0)
    }))
}

fn row(channel: &picket_channel::Channel, state: &str) -> ImportedChannel {
    ImportedChannel {
        channel_point: channel.funding().outpoint.to_string(),
        peer: channel.peer().to_string(),
        local_msat: channel.worth().0,
        state: state.into(),
        reason: String::new(),
    }
}
