//! The node's own payments: each attempt is logged, then handed to its channel as a forward is.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use picket_channel::{
    ChannelKey, FailureCode, Height, Msat, NewHtlc, Outcome, PaymentHash, Preimage, Source,
};
use picket_history::Entry;

use super::Shard;
use crate::Item;
use crate::mail::{Forward, Letter, Settle};
use crate::own::{
    self, Attempt, Change, Counters, End, Fault, Order, Path, Payment, Reason, Refused, Sealed,
    Status,
};

/// Invoices and payments may each take this fraction of the state's budget.
const SHARE_OF_STATE: usize = 16;

/// Payments whose caller may make more attempts, until when, and why it stopped if it has. A
/// takeover ends every such caller, so this is not logged.
pub(super) type Callers = BTreeMap<PaymentHash, Result<Duration, Reason>>;

/// These calls are for the [`HOME`](own::HOME) shard. It knows nothing of payments that have ended,
/// so **for a hash that is not in its book, the caller must first find it unpaid in the history**,
/// and let no other call for that hash come between.
impl Shard {
    /// Begins a payment that stays in flight between its attempts, for `patience` at most. Gives its
    /// index, by which its caller names it from then on: the hash may pass to a later payment.
    ///
    /// A payment of the same invoice that a takeover has left without a caller is taken up instead.
    pub fn begin_payment(&mut self, order: Order, patience: Duration) -> Result<u64, Refused> {
        let hash = order.hash;
        // One that has no invoice may be made of routes that its caller still sends.
        let is_orphan = !order.request.is_empty()
            && !self.callers.contains_key(&hash)
            && !self.retried.contains(&hash);
        match self.state.own.payments.get(&hash) {
            None => {
                self.check_room_for_payments()?;
                self.settings.guard.check(self.chain.height, order.amount)?;
                self.open_payment(order);
            }
            Some(open) if is_orphan && open.order == order && open.preimage().is_none() => {}
            Some(_) => return Err(Refused::InFlight),
        }
        self.callers.insert(hash, Ok(self.now.online.saturating_add(patience)));
        Ok(self.state.own.payments[&hash].index)
    }

    /// Says that no more attempts follow. The payment ends with those that are pending.
    pub fn give_up_payment(&mut self, hash: PaymentHash, index: u64, reason: Reason) {
        if self.awaits_attempts(hash, index) {
            self.give_up(hash, reason);
        }
    }

    /// As [`send_attempt`](Self::send_attempt), but only within the payment that was begun as `index`.
    pub fn continue_payment(
        &mut self,
        hash: PaymentHash,
        index: u64,
        call: u64,
        path: Path,
        sealed: Sealed,
    ) -> Result<(u64, u64), Refused> {
        if !self.awaits_attempts(hash, index) {
            return Err(Refused::GivenUp);
        }
        self.send_attempt(hash, call, path, sealed)
    }

    fn awaits_attempts(&self, hash: PaymentHash, index: u64) -> bool {
        self.state.own.payments.get(&hash).is_some_and(|payment| payment.index == index)
            && self.callers.get(&hash).is_some_and(Result::is_ok)
    }

    fn give_up(&mut self, hash: PaymentHash, reason: Reason) {
        self.callers.insert(hash, Err(reason));
        self.end_payment_if_idle(hash);
    }

    /// Sends one HTLC, unless the call [is a repeat](Payment::admit). Gives the payment's index and
    /// the attempt's id.
    pub fn send_attempt(
        &mut self,
        hash: PaymentHash,
        call: u64,
        path: Path,
        sealed: Sealed,
    ) -> Result<(u64, u64), Refused> {
        let open = self.state.own.payments.get(&hash);
        if let Some(payment) = open {
            match payment.admit(call, &path)? {
                Some(id) => return Ok((payment.index, id)),
                None if self.retried.contains(&hash) => return Err(Refused::InFlight),
                None => {}
            }
        }
        self.check_room_for_payments()?;
        self.settings.guard.admit_payment(self.chain.height, path.hops[0].amount)?;
        if open.is_none() {
            self.open_payment(Order { hash, amount: path.total, request: String::new() });
        }
        let (id, index) = (self.count(|c| &mut c.attempts), self.state.own.payments[&hash].index);
        let attempt = Attempt { id, call, path, sent_unix_ms: self.now.unix_ms, end: None };
        self.change_own(Change::Attempt(hash, attempt.into()));
        self.change_own(Change::Onion(id, Some((hash, sealed))));
        self.turn.output.payments.push(hash);
        self.hand_over_attempt(id);
        Ok((index, id))
    }

    fn open_payment(&mut self, order: Order) {
        let (hash, index) = (order.hash, self.count(|counters| &mut counters.payments));
        let (created_unix_ms, status) = (self.now.unix_ms, Status::InFlight);
        let (attempts, imported_fee) = Default::default();
        let payment = Payment { index, order, created_unix_ms, attempts, status, imported_fee };
        self.change_own(Change::Payment(hash, Some(payment.into())));
    }

    pub(super) fn attempt(&self, hash: PaymentHash, id: u64) -> &Attempt {
        let mut attempts = self.state.own.payments[&hash].attempts.iter();
        attempts.find(|attempt| attempt.id == id).expect("an onion has its attempt")
    }

    fn hand_over_attempt(&mut self, id: u64) {
        let (source, (hash, sealed)) = (own::source(id), &self.state.own.onions[&id]);
        let path = &self.attempt(*hash, id).path;
        if self.is_spent_loop(*hash, path) {
            let code = FailureCode::IncorrectPaymentDetails(path.amount(), self.chain.height);
            let fault = Fault { from: Some(path.hops.len()), ..sealed.read(&code.into()) };
            return self.close_attempt(*hash, id, Err(fault));
        }
        let own::Hop { scid, amount, expiry, .. } = path.hops[0];
        // The books take the difference between the two amounts as the routing fee.
        let (source_amount, onion) = (path.amount(), sealed.onion.clone());
        let htlc = NewHtlc {
            source,
            source_amount,
            amount,
            hash: *hash,
            expiry,
            onion,
            extras: Default::default(),
        };
        match self.directory.find(scid) {
            Some((shard, key)) => {
                let forward = Forward::new(htlc, expiry, scid);
                self.post(shard, Letter::Forward(key, forward));
            }
            None => self.settle_attempt(Settle::here(
                source,
                Outcome::Failed(FailureCode::UnknownNextPeer.into()),
            )),
        }
    }

    /// Whether `path` pays an invoice of ours that is no longer open. We would refuse it, and a hop
    /// that has the preimage could keep it. A probe has no invoice's secret.
    fn is_spent_loop(&self, hash: PaymentHash, path: &Path) -> bool {
        let invoice = self.state.own.invoices.get(&hash);
        path.secret == Some(self.settings.keys.payment_secret(hash))
            && invoice.is_none_or(|invoice| !invoice.state.is_open())
    }

    /// After a takeover: hands over each attempt that no channel has offered.
    pub(crate) fn resume_attempts(&mut self, forwarded: &HashSet<Source>) {
        let ids = self.state.own.onions.keys().copied();
        self.inherited_attempts = ids.filter(|id| !forwarded.contains(&own::source(*id))).collect();
        self.hand_over_inherited_attempts();
        for hash in self.state.own.payments.keys().copied().collect::<Vec<_>>() {
            self.end_payment_if_idle(hash);
        }
    }

    /// One whose channel is in doubt stays in flight, since a lost state may have offered it. So does one
    /// that a lost state may have [replaced](super::lost_attempts).
    pub(super) fn hand_over_inherited_attempts(&mut self) {
        for id in std::mem::take(&mut self.inherited_attempts) {
            let Some(&(hash, _)) = self.state.own.onions.get(&id) else { continue };
            let hop = self.attempt(hash, id).path.hops[0];
            if let Some((key, preimage)) = self.directory.revealed(hop, hash) {
                self.pay_lost_attempt(key, id, preimage);
            } else if !self.directory.doubted_for(hop).is_empty() || self.retried.contains(&hash) {
                self.inherited_attempts.push(id);
            } else {
                self.hand_over_attempt(id);
            }
        }
    }

    /// Ends an attempt that only a lost state of the channel offered.
    pub(super) fn pay_lost_attempt(&mut self, key: ChannelKey, id: u64, preimage: Preimage) {
        let hash = preimage.hash();
        let path = &self.attempt(hash, id).path;
        let (amount, delivered) = (path.hops[0].amount, path.amount());
        self.book_payment(key, Some(hash), (amount, delivered));
        self.book_lost_forward(key, amount, hash);
        self.close_attempt(hash, id, Ok(preimage));
    }

    /// Takes an outcome as an incoming channel does: it is logged ahead of the acknowledgement.
    pub(super) fn settle_attempt(&mut self, settle: Settle) {
        let Settle { source, keeper, .. } = settle;
        self.end_attempt(settle);
        if let Some((shard, outgoing)) = keeper {
            self.post(shard, Letter::Acknowledge(outgoing, source));
        }
    }

    fn end_attempt(&mut self, Settle { source, outcome, extras, .. }: Settle) {
        let Some((hash, sealed)) = self.state.own.onion(source) else { return };
        let result = match outcome {
            Outcome::Fulfilled(preimage) => Ok(preimage),
            Outcome::Failed(failure) => Err(sealed.read_attributed(&failure, &extras)),
        };
        self.close_attempt(*hash, source.htlc.0, result);
    }

    fn close_attempt(&mut self, hash: PaymentHash, id: u64, result: Result<Preimage, Fault>) {
        let end = End { unix_ms: self.now.unix_ms, result };
        let attempt = Attempt { end: Some(end), ..self.attempt(hash, id).clone() };
        self.count_attempt(id, &attempt.path, attempt.preimage().is_some());
        self.change_own(Change::Attempt(hash, attempt.into()));
        self.change_own(Change::Onion(id, None));
        self.turn.output.payments.push(hash);
        self.end_payment_if_idle(hash);
    }

    pub(super) fn give_up_on_callers(&mut self) {
        let late = self.callers.iter().filter(|(_, c)| c.is_ok_and(|end| end <= self.now.online));
        for hash in late.map(|(hash, _)| *hash).collect::<Vec<_>>() {
            self.give_up(hash, Reason::Timeout);
        }
    }

    pub(super) fn end_payment_if_idle(&mut self, hash: PaymentHash) {
        let Some(payment) = self.state.own.payments.get(&hash) else { return };
        if payment.attempts.iter().any(|attempt| attempt.end.is_none()) {
            return;
        }
        let unknown = FailureCode::IncorrectPaymentDetails(Msat::ZERO, Height(0)).number();
        let last_code = payment.attempts.last().and_then(Attempt::fault).map(|fault| fault.code);
        let status = match (payment.preimage(), self.callers.get(&hash)) {
            (Some(preimage), _) => Status::Succeeded(preimage),
            (None, _) if self.retried.contains(&hash) => return,
            (None, Some(Ok(_))) => return,
            (None, Some(Err(reason))) => Status::Failed(*reason),
            (None, None) if last_code == Some(unknown) => Status::Failed(Reason::IncorrectDetails),
            (None, None) => Status::Failed(Reason::Error),
        };
        self.close_payment(hash, status);
    }

    pub(super) fn close_payment(&mut self, hash: PaymentHash, status: Status) {
        let ended = Payment { status, ..self.state.own.payments[&hash].clone() };
        let entry = ended.entry(self.now.unix_ms, self.settings.keys.node_id());
        self.remember(Entry::Own(entry.into()));
        self.change_own(Change::Payment(hash, None));
        self.callers.remove(&hash);
        self.retried.remove(&hash);
        self.turn.output.payments.push(hash);
    }

    fn check_room_for_payments(&self) -> Result<(), Refused> {
        self.check_room("payments", self.state.own.payments.values().map(Payment::bytes).sum())
    }

    pub(super) fn check_room(&self, what: &'static str, bytes: usize) -> Result<(), Refused> {
        if self.trial.is_some() {
            return Err(Refused::Invalid(crate::moving::NOT_LIVE.into()));
        }
        if self.scheduler.store().is_short_of_room {
            return Err(Refused::ShortOfRoom);
        }
        if bytes >= self.settings.state_bytes / SHARE_OF_STATE {
            return Err(Refused::NoRoom(what));
        }
        Ok(())
    }

    /// Takes the next number from one of the counters.
    pub(super) fn count(&mut self, counter: fn(&mut Counters) -> &mut u64) -> u64 {
        let mut counters = self.state.own.counters;
        *counter(&mut counters) += 1;
        self.change_own(Change::Counters(counters));
        *counter(&mut counters)
    }

    pub(super) fn change_own(&mut self, change: Change) {
        self.change(Item::Own(change));
    }
}
