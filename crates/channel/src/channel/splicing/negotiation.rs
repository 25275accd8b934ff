//! From an order or `splice_init` to a complete transaction, or to `tx_abort`.

use bitcoin::{Amount, SignedAmount};
use lightning::ln::msgs::{SpliceAck, SpliceInit, TxAbort, TxAckRbf, TxInitRbf};
use picket_format::Level;

use super::Talk;
use crate::channel::Channel;
use crate::commitment::funder_cost;
use crate::limits::MIN_CAPACITY_SAT;
use crate::splice::{Order, Plan, SpliceMessage, Step, demand};
use crate::{
    Contribution, Effects, Env, Feerate, Limits, Matter, Msat, Point, Side, SpliceOrder, Unfit,
    Violation, curve, encode,
};

/// Each candidate costs a signature for every HTLC, in every commitment. The peer cannot use up the
/// last ones.
const MOST_CANDIDATES: usize = 10;
const MOST_CANDIDATES_FOR_PEER: usize = 8;
/// Of transactions that are remembered until the next payment.
const MOST_BUILT: usize = 32;
/// A peer may hang up on a splice that it dislikes, so an order is tried on only so many connections.
const MOST_TRIES: u8 = 3;
/// An order that has not been signed after so many blocks is no longer what the operator meant.
const ORDER_BLOCKS: u32 = 6;
const MOST_REASON_BYTES: usize = 200;

impl Channel {
    /// Begins a splice, which [`Channel::sign`] carries on. The peer must have offered splicing.
    /// While there are [candidates](Channel::candidates), it is a replacement for them at a higher fee.
    ///
    /// It ends in a candidate that [may confirm](crate::Splice::may_confirm), in
    /// [`Notice::SpliceFailed`](crate::Notice::SpliceFailed), or with the channel.
    pub fn splice(
        &mut self,
        env: &Env,
        order: SpliceOrder,
        effects: &mut Effects,
    ) -> Result<(), Unfit> {
        demand!(env.level >= Level::FOUR, "splicing needs format level 4");
        demand!(self.is_live(), "the channel is not active");
        demand!(!self.is_pausing(), "another splice is being negotiated");
        let order = Order {
            feerate: order.feerate,
            ours: order.contribution(self.dust_limit())?,
            replaces: self.candidates().last().map(|it| it.txid()),
            height: env.height,
            tries: 0,
        };
        self.check_order(env, &order)?;
        self.check_stake(env, true)?;
        self.step(Step::Ordered(order), effects);
        Ok(())
    }

    fn check_order(&self, env: &Env, order: &Order) -> Result<(), Unfit> {
        let last = self.candidates().last().map(|it| it.txid());
        demand!(order.replaces == last, "another splice came first");
        demand!(order.tries < MOST_TRIES, "the connection ended {MOST_TRIES} times");
        demand!(env.height <= order.height.plus(ORDER_BLOCKS), "it took {ORDER_BLOCKS} blocks");
        self.check_timing(env, order.feerate, MOST_CANDIDATES)?;
        self.capacity_after(env, order.ours.change, SignedAmount::ZERO).map(drop)
    }

    /// Withdraws an order that can no longer be carried out.
    pub(super) fn review_order(&mut self, env: &Env, effects: &mut Effects) {
        if let Some(Err(unfit)) = self.splices().order.as_ref().map(|it| self.check_order(env, it))
        {
            self.step(Step::Withdrawn(unfit.0), effects);
        }
    }

    /// Withdraws our order, unless its transaction is built: the peer may have signed that.
    pub fn withdraw_splice(&mut self, reason: &str, effects: &mut Effects) {
        if self.splices().order.is_some() && !self.is_signing_splice() && !self.is_closed() {
            self.step(Step::Withdrawn(reason.into()), effects);
        }
    }

    /// Answers the peer's `splice_init` or `tx_init_rbf` with a refusal, in place of
    /// [`Channel::handle`]. Returns false, and does nothing, if that came out of turn.
    pub fn decline_splice(&mut self, reason: &str, effects: &mut Effects) -> bool {
        let is_in_turn = self.is_live() && self.may_be_asked();
        if is_in_turn {
            self.abort(reason, effects);
        }
        is_in_turn
    }

    fn may_be_asked(&self) -> bool {
        self.initiator() == Some(Side::Remote) && !self.splices().is_under_way()
    }

    /// Whether there may be another candidate now, at this rate.
    fn check_timing(&self, env: &Env, feerate: Feerate, most: usize) -> Result<(), Unfit> {
        let mut least = env.least_feerate.max(Feerate::FLOOR);
        demand!(self.scid.is_some(), "the channel's funding has not confirmed");
        if let Some(last) = self.candidates().last() {
            let splices = self.splices();
            let is_deep = splices.confirmed.or(splices.locked).is_some();
            demand!(!is_deep && splices.peer_locked.is_none(), "the last splice has confirmed");
            demand!(!self.terms.is_zero_conf(), "a zero-conf channel's splice is never replaced");
            demand!(self.candidates().len() < most, "the splice has {most} versions already");
            let rate = last.feerate.0;
            least = least.max(Feerate(rate.saturating_add((rate / 24).max(25))));
        } else {
            demand!(!self.is_shutting_down(), "the channel is closing");
        }
        demand!(feerate >= least, "the fee rate must be at least {least}");
        Ok(())
    }

    /// The new capacity, if each side can afford the change in its balance.
    fn capacity_after(
        &self,
        env: &Env,
        local: SignedAmount,
        remote: SignedAmount,
    ) -> Result<Amount, Unfit> {
        let sum = i128::from(local.to_sat()) + i128::from(remote.to_sat());
        let (least, most) = match remote.signum() {
            0 => (MIN_CAPACITY_SAT, Amount::MAX_MONEY.to_sat()),
            1 => (MIN_CAPACITY_SAT, env.limits.max_capacity_sat),
            _ => (env.limits.min_capacity_sat, Amount::MAX_MONEY.to_sat()),
        };
        let capacity = u64::try_from(i128::from(self.funding().capacity.to_sat()) + sum).ok();
        let Some(capacity) = capacity.filter(|it| (least..=most).contains(it)) else {
            return Err(Unfit(format!("the capacity must stay within {least} to {most} sat")));
        };
        let (capacity, contents) = (Amount::from_sat(capacity), self.planned_contents());
        if remote.is_positive() {
            self.check_growth(env, capacity)?;
        }
        let backing = self.backing_after(capacity, local, remote);
        let outputs = self.most_outputs(contents.htlcs.iter().map(|htlc| htlc.amount));
        let (theirs, is_funder) =
            (backing.balance(&contents, Side::Remote), self.terms.funder == Side::Remote);
        let cost = |outputs| funder_cost(contents.feerate, outputs);
        // A peer that adds to a balance which is under its reserve only does us good.
        let kept = backing.enforced_reserve + cost(outputs) * u64::from(is_funder);
        demand!(
            !remote.is_negative() || theirs >= kept.max(Amount::ONE_SAT).into(),
            "the sender must keep {} sat in the channel",
            kept.to_sat()
        );
        // Such a funder is offered nothing, so the channel would carry nothing either way.
        let is_short = theirs < (backing.reserve(Side::Remote) + cost(outputs + 1)).into();
        demand!(
            !(local.is_positive() && is_funder && is_short),
            "the peer funded the channel, and its balance would be under the new reserve"
        );
        demand!(
            local == SignedAmount::ZERO
                || backing.balance(&contents, Side::Local)
                    >= Msat::from(self.kept_back(&backing, &contents, outputs)),
            "the balance would not cover the reserve and the commitment's fee"
        );
        Ok(capacity)
    }

    /// A peer must not get by a splice what it would be refused in an opening.
    fn check_growth(&self, env: &Env, capacity: Amount) -> Result<(), Unfit> {
        demand!(env.limits.admits(self.peer), "this node does not accept more funds from you");
        self.check_contest_delay(env.limits, capacity)
    }

    /// Whether the contest delay, which is our time to punish the peer, will do for that `capacity`.
    /// No message changes it.
    pub fn check_contest_delay(&self, limits: &Limits, capacity: Amount) -> Result<(), Unfit> {
        let (agreed, due) = (self.terms.remote.delay, limits.contest_delay_for(capacity));
        demand!(
            agreed >= due / 2,
            "a `to_self_delay` of {agreed} blocks is too short for {} sat; open another channel",
            capacity.to_sat()
        );
        Ok(())
    }

    /// Speaks first on a quiescent channel.
    pub(super) fn ask(&mut self, effects: &mut Effects) {
        let Some(order @ Order { ours, feerate, replaces, .. }) = &self.splices().order else {
            return self.abort("the splice is no longer wanted", effects);
        };
        let (channel_id, change) = (self.id().into(), ours.change.to_sat());
        effects.messages.push(match replaces {
            None => encode(&SpliceInit {
                channel_id,
                funding_contribution_satoshis: change,
                funding_feerate_per_kw: feerate.0,
                locktime: order.lock_time(),
                funding_pubkey: self.funding().local_key.key(),
                require_confirmed_inputs: Some(()),
            }),
            Some(_) => encode(&TxInitRbf {
                channel_id,
                locktime: order.lock_time(),
                feerate_sat_per_1000_weight: feerate.0,
                funding_output_contribution: Some(change),
            }),
        });
        self.step(Step::Asked, effects);
    }

    pub(super) fn negotiate(
        &mut self,
        env: &Env,
        message: SpliceMessage,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        use SpliceMessage::*;
        let may_ask = self.may_be_asked();
        let outcome = match (message, &self.splices().talk) {
            (Init(it), _) if may_ask => {
                let offer = (Some(it.funding_pubkey.into()), it.funding_contribution_satoshis);
                self.on_asked(env, offer, Feerate(it.funding_feerate_per_kw), it.locktime, effects)
            }
            (InitRbf(it), _) if may_ask => {
                let offer = (None, it.funding_output_contribution.unwrap_or(0));
                let feerate = Feerate(it.feerate_sat_per_1000_weight);
                self.on_asked(env, offer, feerate, it.locktime, effects)
            }
            (Ack(it), Talk::Asked) => {
                let offer = (Some(it.funding_pubkey.into()), it.funding_contribution_satoshis);
                self.on_answered(env, offer, effects)
            }
            (AckRbf(it), Talk::Asked) => {
                self.on_answered(env, (None, it.funding_output_contribution.unwrap_or(0)), effects)
            }
            (
                it @ (AddInput(_) | AddOutput(_) | RemoveInput(_) | RemoveOutput(_) | Complete(_)),
                Talk::Building(_),
            ) => self.on_move(env, it, effects),
            _ => return Err(Violation::Warn("a message of a splice came out of turn".into())),
        };
        if let Err(Unfit(reason)) = outcome {
            self.abort(&reason, effects);
        }
        Ok(())
    }

    fn on_asked(
        &mut self,
        env: &Env,
        offer: Offer,
        feerate: Feerate,
        lock_time: u32,
        effects: &mut Effects,
    ) -> Result<(), Unfit> {
        self.check_timing(env, feerate, MOST_CANDIDATES_FOR_PEER)?;
        self.check_stake(env, false)?;
        demand!(self.splices().built.len() < MOST_BUILT, "too many splices have been aborted");
        // A transaction that cannot be mined yet would hold up every other splice, and a close.
        demand!(lock_time <= env.height.plus(ORDER_BLOCKS).0, "the lock time has not come");
        // The peer's replacement still does what our operator asked of the last.
        let ours = self.candidates().last().map(|it| it.ours.clone()).unwrap_or_default();
        let plan = self.plan(env, Side::Remote, ours, offer, (feerate, lock_time))?;
        let (channel_id, change) = (self.id().into(), plan.ours.change.to_sat());
        effects.messages.push(match self.candidates() {
            [] => encode(&SpliceAck {
                channel_id,
                funding_contribution_satoshis: change,
                funding_pubkey: self.funding().local_key.key(),
                require_confirmed_inputs: Some(()),
            }),
            _ => encode(&TxAckRbf { channel_id, funding_output_contribution: Some(change) }),
        });
        self.step(Step::Begun(plan), effects);
        Ok(())
    }

    fn on_answered(&mut self, env: &Env, offer: Offer, effects: &mut Effects) -> Result<(), Unfit> {
        let order = self.standing_order()?;
        let terms = (order.feerate, order.lock_time());
        let plan = self.plan(env, Side::Local, order.ours.clone(), offer, terms)?;
        effects.messages.extend(plan.opening(self.id()));
        self.step(Step::Begun(plan), effects);
        Ok(())
    }

    /// An order can lapse while no instance serves the connection on which it is being negotiated.
    fn standing_order(&self) -> Result<&Order, Unfit> {
        self.splices().order.as_ref().ok_or(Unfit("the splice is no longer wanted".into()))
    }

    fn plan(
        &self,
        env: &Env,
        initiator: Side,
        ours: Contribution,
        (key, change): Offer,
        (feerate, lock_time): (Feerate, u32),
    ) -> Result<Plan, Unfit> {
        let (spends, remote_change) = (*self.funding(), SignedAmount::from_sat(change));
        let remote_key = match (key, self.candidates().last()) {
            (Some(key), None) => key,
            (None, Some(last)) => last.funding.remote_key,
            (Some(_), Some(_)) => return Err(Unfit("the last splice has not been locked".into())),
            (None, None) => return Err(Unfit("there is no splice to replace".into())),
        };
        demand!(remote_key != spends.local_key, "the sender's funding key is ours");
        let capacity = self.capacity_after(env, ours.change, remote_change)?;
        let hash = curve::hash_pair(&self.remote.point.0, &feerate.0.to_be_bytes());
        let salt = u64::from_be_bytes(std::array::from_fn(|at| hash[at]));
        let plan = Plan {
            initiator,
            spends,
            remote_key,
            capacity,
            ours,
            remote_change,
            feerate,
            lock_time,
            salt,
        };
        self.judge_plan(env, &plan)?;
        Ok(plan)
    }

    fn on_move(
        &mut self,
        env: &Env,
        message: SpliceMessage,
        effects: &mut Effects,
    ) -> Result<(), Unfit> {
        let Talk::Building(construction) = &self.splices().talk else { return Ok(()) };
        let heard = construction.judge(message)?;
        if let Some(coin) = heard.spends().filter(|it| *it != self.funding().outpoint) {
            (env.consent)(self, Matter::Coin(coin))?;
        }
        let answer = construction.answer(self.id(), &heard);
        if !construction.ends_with(&heard) {
            effects.messages.extend(answer);
            self.step(Step::Moved(heard), effects);
            return Ok(());
        }
        let (plan, last) = (&construction.plan, self.candidates().last());
        if plan.initiator == Side::Local {
            self.standing_order()?;
        }
        let depth = self.terms.confirmations().max(env.limits.confirmations_for(plan.capacity));
        // A peer whose wallet cannot follow our higher rate repeats its last part, as we do.
        let splice = construction.finish(plan.initiator == Side::Local && last.is_some(), depth)?;
        self.judge(env, &splice)?;
        effects.messages.extend(answer);
        self.step(Step::Built(splice.into()), effects);
        self.send_first_commitment(env, effects);
        Ok(())
    }

    /// Ends the negotiation. We must not have sent `tx_signatures` for it.
    pub(super) fn abort(&mut self, reason: &str, effects: &mut Effects) {
        self.fail_order(reason, effects);
        self.step(Step::Aborted, effects);
        self.send_abort(reason, effects);
    }

    fn send_abort(&self, reason: &str, effects: &mut Effects) {
        effects
            .messages
            .push(encode(&TxAbort { channel_id: self.id().into(), data: reason.into() }));
    }

    /// Withdraws our order if it is what failed. One that a connection's end has cut short stays.
    fn fail_order(&mut self, reason: &str, effects: &mut Effects) {
        let is_tried = self.leader() == Some(Side::Local) || self.splices().stalls > 0;
        if is_tried && self.splices().order.is_some() {
            self.step(Step::Withdrawn(reason.into()), effects);
        }
    }

    /// Core Lightning and LDK refuse a splice with a warning, and hang up. LDK refuses a
    /// replacement with an `error`. To try again would only cost more connections.
    pub fn splice_warned(&mut self, text: &str, effects: &mut Effects) {
        let quiet = self.splices().quiet;
        self.session.is_stfu_refused |= quiet.sent == Some(true) && quiet.heard.is_none();
        if self.is_live() && matches!(self.splices().talk, Talk::Asked | Talk::Building(_)) {
            self.fail_order(&refusal(text.as_bytes()), effects);
        }
    }

    pub(super) fn on_abort(&mut self, reason: &[u8], effects: &mut Effects) {
        if self.is_aborting() {
            return self.step(Step::Ended, effects);
        }
        self.send_abort("", effects);
        let splices = self.splices();
        if splices.unfinished().is_some_and(|it| it.may_confirm()) {
            // The peer can still broadcast it, so it must sign for it from now on.
            self.step(Step::Finished, effects);
        } else if splices.is_under_way() || splices.quiet.heard.is_some() {
            self.fail_order(&refusal(reason), effects);
            self.step(Step::Ended, effects);
        }
    }
}

fn refusal(reason: &[u8]) -> String {
    format!("the peer refused: {}", reason[..reason.len().min(MOST_REASON_BYTES)].escape_ascii())
}

/// The peer's new funding key, unless it replaces a splice, and what its balance gains.
type Offer = (Option<Point>, i64);
