//! Openings by PSBT. A transaction's channels go through each step together, so none is reported
//! as funded while another's coins could still be lost.

use std::thread::sleep;

use bitcoin::{FeeRate, OutPoint, Psbt, Transaction, TxOut};
use picket_api::funding::{Funder, Proposing, Step};
use picket_api::{Consent, Failure};
use picket_chain::{Lease, Offer, Ticket};
use picket_channel::{ChannelKey, Msat};
use picket_router::{OpenRequest, Paused};

use super::control::{self, LOOK_EVERY};
use super::{Ties, refused};
use crate::duties::backup::await_listed;

impl Ties {
    fn offer(&self, ticket: Ticket) -> Result<Offer, Failure> {
        let offer = self.active().chain.with_state(|it| it.outside().offer(&ticket).cloned());
        offer.ok_or(refused("no opening has that pending channel id"))
    }

    fn paused(&self, key: ChannelKey) -> Paused {
        let each = self.active().workers.ask_each(move |shard| shard.paused(key));
        let known = self.0.runtime.block_on(each).into_iter().flatten().next();
        known.unwrap_or(Paused::Failed("its opening was given up, or cut by a takeover".into()))
    }

    /// How far the channel has come towards a commitment for the output `at`.
    fn stage(&self, key: ChannelKey, at: OutPoint) -> Paused {
        match self.paused(key) {
            Paused::Signing(other) | Paused::Signed(other) if other != at => {
                Paused::Failed(format!("it is funded by {other}"))
            }
            stage => stage,
        }
    }

    /// Has every peer sign that still waits. `tx` has confirmed, so one that has left must not
    /// cost the others' coins too.
    fn rescue(
        &self,
        tx: Transaction,
        channels: &[(ChannelKey, OutPoint)],
        consent: Consent,
    ) -> Result<(), Failure> {
        self.on_chain(consent, |chain| chain.hand(tx, true))?;
        for &(key, at) in channels {
            self.on_owner(key, move |shard| shard.resume_with(key, at, Msat::ZERO)).ok();
        }
        let is_asked = |&(key, at): &_| matches!(self.stage(key, at), Paused::Signing(_));
        while channels.iter().any(is_asked) {
            sleep(LOOK_EVERY);
        }
        self.ensure_none_lost(channels)
    }

    /// Fails if a confirmed transaction pays a channel whose opening has ended.
    fn ensure_none_lost(&self, channels: &[(ChannelKey, OutPoint)]) -> Result<(), Failure> {
        let loss = |&(key, at): &(_, OutPoint)| match self.stage(key, at) {
            Paused::Failed(reason) => Some(format!("output {} ({reason})", at.vout)),
            _ => None,
        };
        match Vec::from_iter(channels.iter().filter_map(loss)) {
            lost if lost.is_empty() => Ok(()),
            lost => Err(refused(self.committed(async {
                format!(
                    "the transaction has confirmed, and {} of its {} channels open. No peer has \
                     signed for {}, so the node cannot get those coins back",
                    channels.len() - lost.len(),
                    channels.len(),
                    lost.join(", ")
                )
            })?)),
        }
    }

    /// How far each has come, unless one can never have a commitment for its output.
    fn stages(&self, channels: &[(ChannelKey, OutPoint)]) -> Result<Vec<Paused>, Failure> {
        let stage = |&(key, at): &(_, OutPoint)| {
            let reason = match self.stage(key, at) {
                Paused::Failed(reason) => reason,
                stage => return Ok(stage),
            };
            Err(refused(format!(
                "never broadcast this transaction: the coins of output {} would be lost, as its \
                 channel cannot open ({reason}). Start again with new addresses",
                at.vout
            )))
        };
        channels.iter().map(stage).collect()
    }

    fn are_signed(&self, channels: &[(ChannelKey, OutPoint)]) -> Result<bool, Failure> {
        Ok(self.stages(channels)?.iter().all(|stage| matches!(stage, Paused::Signed(_))))
    }

    /// Checks `tx` and, unless that is all of the `step`, logs it and has the peers sign.
    fn take_step(
        &self,
        tx: Transaction,
        channels: &[(ChannelKey, OutPoint)],
        step: Step,
        publishes: bool,
        consent: Consent,
    ) -> Result<(), Failure> {
        let (chain, ceiling) = (&self.active().chain, &self.0.shared.ceiling);
        if chain.with_state(|it| channels.iter().all(|(key, _)| it.is_funded(*key))) {
            return self.stages(channels).map(drop);
        } else if chain.block_of(&tx).map_err(refused)?.is_some() {
            return match step {
                Step::Verify => self.ensure_none_lost(channels),
                _ => self.rescue(tx, channels, consent),
            };
        }
        let stages = self.stages(channels)?;
        let is_signed =
            step == Step::Finalize || tx.input.iter().all(|input| !input.witness.is_empty());
        let deposit = chain.examine(&tx, is_signed).map_err(refused)?;
        let gains = Vec::from_iter(stages.iter().map(|stage| match stage {
            Paused::Accepted(_, ours) if deposit.is_some() => *ours,
            _ => Msat::ZERO,
        }));
        if gains.iter().any(|gain| *gain > Msat::ZERO) {
            let mut more = Msat::from(deposit.unwrap_or_default());
            gains.iter().for_each(|gain| more.accumulate(*gain));
            let room = if step == Step::Verify { ceiling.check(more) } else { ceiling.admit(more) };
            room.map_err(refused)?;
        }
        if step == Step::Verify {
            return Ok(());
        }
        let txid = tx.compute_txid();
        self.on_chain(consent, |chain| chain.hand(tx, publishes))?;
        for (&(key, at), gain) in channels.iter().zip(gains) {
            // One that has just failed is reported below.
            self.on_owner(key, move |shard| shard.resume_with(key, at, gain)).ok();
        }
        while !(self.are_signed(channels)? && chain.is_taken_up(txid).map_err(refused)?) {
            sleep(LOOK_EVERY);
        }
        Ok(())
    }
}

impl Funder for Ties {
    fn propose(
        &self,
        requests: Vec<(Ticket, OpenRequest)>,
        Proposing { publishes, skips_absent }: Proposing,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Vec<Result<TxOut, String>>, Failure> {
        let (tickets, mut requests): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
        if requests.iter().any(|request| request.proposal.zero_conf) {
            return Err(refused("a zero-conf channel cannot be funded by PSBT"));
        } else if requests.iter().any(|it| it.choices.takes_most) {
            return Err(refused("a channel that is funded by PSBT needs an amount"));
        }
        self.prepare(&mut requests)?;
        let (workers, chain) = (&self.active().workers, &self.active().chain);
        let proposing = control::propose(workers, requests, skips_absent, is_wanted);
        let answers = self.0.runtime.block_on(proposing).map_err(refused)?;
        let logged = tickets.into_iter().zip(&answers).try_for_each(|(ticket, answer)| {
            let Ok((begun, output)) = answer.clone() else { return Ok(()) };
            chain.offer(ticket, Offer { key: begun.key, output, publishes, verified: None })
        });
        if let Err(failure) = logged.map_err(refused).and_then(|()| self.committed(async {})) {
            answers.iter().flatten().for_each(|(begun, _)| begun.cancel(workers));
            return Err(failure);
        }
        Ok(answers.into_iter().map(|answer| answer.map(|(_, output)| output)).collect())
    }

    fn open_present(
        &self,
        mut requests: Vec<OpenRequest>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Vec<Result<OutPoint, String>>, Failure> {
        self.prepare(&mut requests)?;
        let opening = control::open_present(&self.active().workers, requests, is_wanted);
        self.committed(opening)?.map_err(refused).inspect(|_| await_listed(&self.0))
    }

    fn finalize(&self, psbt: Psbt) -> anyhow::Result<Transaction> {
        super::finalizer::transaction_of(psbt)
    }

    fn fund(
        &self,
        ticket: Option<Ticket>,
        tx: Transaction,
        step: Step,
        consent: Consent,
    ) -> Result<Vec<OutPoint>, Failure> {
        let (chain, txid) = (&self.active().chain, tx.compute_txid());
        let offer = ticket.map(|ticket| self.offer(ticket)).transpose()?;
        let channels = chain.with_state(|it| it.outside().paid_by(&tx)).map_err(refused)?;
        if let Some(offer) = &offer {
            if channels.iter().all(|(key, _)| *key != offer.key) {
                return Err(refused("the transaction does not pay this channel's address"));
            } else if step == Step::Finalize && offer.verified.is_some_and(|it| it != txid) {
                return Err(refused("that is not the transaction that was verified"));
            } else if step == Step::Commit && offer.publishes {
                return Err(refused("`skip_finalize` is for a channel opened with `no_publish`"));
            }
        }
        let publishes = step == Step::Finalize && offer.as_ref().is_none_or(|it| it.publishes);
        // Only one that had confirmed was taken with any.
        let (_, faults) = chain.with_state(|it| it.outside().judge(&tx));
        self.take_step(tx, &channels, step, publishes, consent)?;
        if !faults.is_empty() {
            return Err(refused(self.committed(async {
                format!(
                    "the transaction has confirmed, and the channels that it pays rightly open. But \
                     {}, so the node cannot get those coins back",
                    faults.join(", and ")
                )
            })?));
        }
        if let Some((ticket, offer)) = ticket.zip(offer).filter(|_| step == Step::Verify) {
            chain.offer(ticket, Offer { verified: Some(txid), ..offer }).map_err(refused)?;
        }
        picket_api::Node::commit_turns(self)?;
        if step != Step::Verify {
            await_listed(&self.0);
        }
        Ok(channels.into_iter().map(|(_, at)| at).collect())
    }

    fn funded(&self, ticket: Ticket) -> Result<Option<OutPoint>, Failure> {
        let offer = self.offer(ticket)?;
        let at = match self.paused(offer.key) {
            Paused::Signed(at) => at,
            Paused::Failed(why) => {
                return Err(refused(format!("{why}; do not pay the channel's address")));
            }
            _ => return Ok(None),
        };
        let handed = self.active().chain.with_state(|it| it.outside().handed(&at.txid).cloned());
        let is_mined = self.active().chain.with_state(|it| it.is_funded(offer.key));
        let is_taken_up = || self.active().chain.is_taken_up(at.txid).map_err(refused);
        // Once it has confirmed, this channel opens whatever becomes of the others.
        let is_ready = |channels, tx| match self.are_signed(channels) {
            Err(_) if is_mined || matches!(self.active().chain.block_of(tx), Ok(Some(_))) => {
                Ok(true)
            }
            are_signed => Ok::<_, Failure>(are_signed? && is_taken_up()?),
        };
        // Its own caller has yet to ask for the broadcast, if another channel's step had it signed.
        match handed.as_ref().filter(|handed| handed.publishes || !offer.publishes || is_mined) {
            Some(handed) if is_ready(&handed.channels, &handed.tx)? => {
                picket_api::Node::commit_turns(self).map(|()| Some(at))
            }
            _ => Ok(None),
        }
    }

    fn draft(
        &self,
        template: Transaction,
        rate: Option<FeeRate>,
    ) -> Result<(Psbt, Vec<Lease>), Failure> {
        let chain = &self.active().chain;
        let channels = chain.with_state(|it| it.outside().paid_by(&template)).map_err(refused)?;
        if self.stages(&channels)?.len() < template.output.len() {
            return Err(refused("by PSBT the wallet pays only channels that wait for one"));
        }
        let draft = chain.draft(template.output, rate).map_err(refused)?;
        self.committed(async { draft })
    }

    fn sign_draft(&self, psbt: Psbt) -> Result<Psbt, Failure> {
        let signed = self.active().chain.sign_draft(psbt).map_err(refused)?;
        self.committed(async { signed })
    }

    fn release(&self, id: [u8; 32], coin: OutPoint) -> Result<(), Failure> {
        self.active().chain.release(id, coin).map_err(refused)?;
        self.committed(async {})
    }

    fn cancel(&self, ticket: Ticket) -> Result<(), Failure> {
        let key = self.offer(ticket)?.key;
        let is_too_late = self.on_owner(key, move |shard| {
            shard.cancel_open(key);
            matches!(shard.paused(key), Some(Paused::Signing(_) | Paused::Signed(_)))
        });
        match self.committed(async { is_too_late.unwrap_or(false) })? {
            true => {
                Err(refused("the channel has its funding transaction, and cannot be cancelled"))
            }
            false => Ok(()),
        }
    }
}
