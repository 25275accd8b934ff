//! A peer as a payer.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lightning::ln::channelmanager::{self, RecipientOnionFields};
use lightning::ln::inbound_payment;
use lightning::ln::msgs::{BaseMessageHandler, UpdateAddHTLC};
use lightning::routing::router::{self, Path, PaymentParameters, Route, RouteHop, RouteParameters};
use lightning::routing::scoring::FixedPenaltyScorer;
use lightning::types::features::{ChannelFeatures, NodeFeatures};
use lightning::types::payment::{PaymentHash, PaymentSecret};
use rand::Rng;

use super::{Peer, Timer};
use crate::ldk::unix_time;
use crate::{Answer, ChannelIndex, Message, Outcome, Outgoing, Payment, Routing, Step};

/// The wait after LDK itself finds no room for a payment.
const RETRY_WAIT: Duration = Duration::from_millis(100);
pub(super) const INVOICE_LIFE_S: u32 = 30 * 86_400;
/// LDK forgets a settled payment only some timer ticks later, and walks all that it remembers on
/// every turn. So the timer runs by payments, not by the clock.
const PAYMENTS_PER_TICK: u64 = 32;

#[derive(Clone, Copy)]
pub(crate) struct Order {
    payment: Payment,
    deadline: Instant,
}

/// A payment that LDK has been given.
pub(super) struct Sending {
    order: Order,
    is_offered: bool,
}

impl Peer {
    pub fn pay(&mut self, payment: Payment, now: Instant) {
        self.step(payment.id, Step::Started);
        self.queue(Order { payment, deadline: now + self.shared().options.patience });
    }

    pub(super) fn queue(&mut self, order: Order) {
        let index = order.payment.from;
        let channel = self.channel_mut(index);
        if channel.closure.is_some() || order.deadline <= Instant::now() {
            return self.step(order.payment.id, Step::Ended(Outcome::Abandoned));
        }
        channel.waiting.push_back(order);
        self.queues.insert(index);
        self.offer_waiting();
        if !self.channels[&index].waiting.is_empty() {
            self.set_timer(order.deadline, Timer::Patience(index));
        }
    }

    pub(super) fn abandon_overdue(&mut self, index: ChannelIndex) {
        let (channel, now) = (self.channel_mut(index), Instant::now());
        let is_closed = channel.closure.is_some();
        let mut abandoned = Vec::new();
        channel.waiting.retain(|order| {
            let is_over = is_closed || order.deadline <= now;
            abandoned.extend(is_over.then_some(order.payment.id));
            !is_over
        });
        abandoned.into_iter().for_each(|id| self.step(id, Step::Ended(Outcome::Abandoned)));
    }

    pub(super) fn offer_waiting(&mut self) {
        let mut orders = Vec::new();
        self.queues.retain(|index| {
            let channel = self.channels.get_mut(index).expect("channels stay");
            if channel.is_live {
                let room = usize::from(channel.free_slots).min(channel.waiting.len());
                orders.extend(channel.waiting.drain(..room));
                channel.free_slots -= room as u16;
            }
            !channel.waiting.is_empty()
        });
        orders.into_iter().for_each(|order| self.offer(order));
    }

    fn offer(&mut self, order: Order) {
        let (payment, hash) = (order.payment, order.payment.id.hash());
        self.sending.insert(hash, Sending { order, is_offered: false });
        let receiver = self.shared().identity(self.shared().peer_of(payment.to));
        let secret = match payment.answer {
            Answer::Probe => Ok(PaymentSecret([0; 32])),
            Answer::Settle | Answer::Fail => {
                let (amount, now) = (Some(payment.amount_msat), unix_time().into());
                inbound_payment::create_from_hash(
                    &receiver.invoice_key,
                    amount,
                    hash,
                    INVOICE_LIFE_S,
                    now,
                    None,
                )
            }
        };
        let sent = self.route(&payment).zip(secret.ok()).and_then(|(route, secret)| {
            self.plan_blinded(&payment, secret);
            let (onion, id) =
                (RecipientOnionFields::secret_only(secret), channelmanager::PaymentId(hash.0));
            self.stir().manager.send_payment_with_route(route, hash, onion, id).ok()
        });
        if sent.is_none() {
            self.failed(hash);
        }
    }

    fn route(&mut self, payment: &Payment) -> Option<Route> {
        let (from, to) = (self.shared().channel(payment.from)?, self.shared().channel(payment.to)?);
        let receiver = self.shared().identity(to.peer).node_id;
        // An idle peer's LDK is some blocks behind.
        let own_height = self.ldk.manager.current_best_block().height;
        let lag = self.context.tip.get().map_or(0, |(_, height)| height.saturating_sub(own_height));
        let expiry_blocks = payment.expiry_blocks + lag;
        let (policy, short_channel_id) = match payment.routing {
            Routing::Direct | Routing::Blinded(_) => (to.policy, to.short_channel_id),
            Routing::AtPolicy(policy) => (policy, to.short_channel_id),
            Routing::ToShortChannelId(id) => (to.policy, id),
            Routing::FromGossip => {
                let mut payee = PaymentParameters::from_node_id(receiver, expiry_blocks);
                payee.max_total_cltv_expiry_delta = expiry_blocks + 500;
                return self.route_from_gossip(payee, payment.amount_msat);
            }
        };
        let hop = |pubkey, short_channel_id, fee_msat, cltv_expiry_delta| RouteHop {
            pubkey,
            node_features: NodeFeatures::empty(),
            short_channel_id,
            channel_features: ChannelFeatures::empty(),
            fee_msat,
            cltv_expiry_delta,
            maybe_announced_channel: true,
        };
        let fee_msat = policy.fee_msat(payment.amount_msat);
        let hops = vec![
            hop(self.node_id(), from.short_channel_id, fee_msat, policy.expiry_delta.into()),
            hop(receiver, short_channel_id, payment.amount_msat, expiry_blocks),
        ];
        let payee = PaymentParameters::from_node_id(receiver, expiry_blocks);
        let parameters = unlimited_fee(payee, payment.amount_msat);
        Some(Route {
            paths: vec![Path { hops, blinded_tail: None }],
            route_params: Some(parameters),
        })
    }

    fn route_from_gossip(&mut self, payee: PaymentParameters, amount_msat: u64) -> Option<Route> {
        let channels = self.ldk.manager.list_usable_channels();
        let route = router::find_route(
            &self.ldk.manager.get_our_node_id(),
            &unlimited_fee(payee, amount_msat),
            self.ldk.gossip.as_ref()?.network_graph(),
            Some(&channels.iter().collect::<Vec<_>>()),
            &*self.ldk.hooks,
            &FixedPenaltyScorer::with_penalty(0),
            &Default::default(),
            &self.rng.random(),
        );
        route.ok()
    }

    pub(super) fn offered(&mut self, add: &UpdateAddHTLC) {
        let Some(sending) = self.sending.get_mut(&add.payment_hash) else { return };
        if !std::mem::replace(&mut sending.is_offered, true) {
            let payment = sending.order.payment;
            self.channel_mut(self.by_id[&add.channel_id]).offers.offered(payment.id);
            let fee_msat = add.amount_msat - payment.amount_msat;
            self.step(payment.id, Step::Offered { htlc_id: add.htlc_id, fee_msat });
        }
    }

    pub(super) fn settled(&mut self, hash: PaymentHash) {
        if let Some(sending) = self.sending.get(&hash) {
            self.step(sending.order.payment.id, Step::Ended(Outcome::Settled));
        }
        self.payments_sent += 1;
        // A tick also times out negotiations, which must not be hurried.
        let is_negotiating =
            |c: &super::Channel| c.closure.is_none() && (c.is_closing || !c.is_ready);
        if self.payments_sent.is_multiple_of(PAYMENTS_PER_TICK)
            && !self.channels.values().any(is_negotiating)
        {
            self.tick();
        }
    }

    pub(super) fn free_slot(&mut self, hash: PaymentHash) -> Option<Sending> {
        self.blinded.remove(&hash);
        let sending = self.sending.remove(&hash)?;
        self.channel_mut(sending.order.payment.from).free_slots += 1;
        Some(sending)
    }

    pub(super) fn failed(&mut self, hash: PaymentHash) {
        let failure = self.ldk.hooks.failures.lock().remove(&hash);
        let blinded = self
            .blinded
            .get(&hash)
            .and_then(|it| it.outcome(self.shared().declined.contains(&hash)));
        let Some(Sending { order, is_offered }) = self.free_slot(hash) else { return };
        if !is_offered {
            return self.set_timer(Instant::now() + RETRY_WAIT, Timer::Offer(Box::new(order)));
        }
        let outcome = match failure {
            Some(failure) if failure.from != self.node_id() => Outcome::FailedByReceiver,
            Some(failure) => Outcome::FailedByNode { code: Some(failure.code) },
            None if self.channels[&order.payment.from].closure.is_some() => Outcome::FailedOnChain,
            None => Outcome::FailedByNode { code: None },
        };
        self.step(order.payment.id, Step::Ended(blinded.unwrap_or(outcome)));
    }

    /// Changes what LDK's fee estimator says. As a funder, LDK follows with `update_fee`.
    pub fn set_feerate(&mut self, feerate_per_kw: u32) {
        self.ldk.hooks.feerate_per_kw.store(feerate_per_kw, Relaxed);
        self.tick();
    }

    /// Runs LDK's timer, without its hanging up on a slow node: the lab owns the silence timers.
    fn tick(&mut self) {
        let say_pending = |peer: &mut Self, is_tick: bool| {
            for output in peer.ldk.manager.get_and_clear_pending_msg_events() {
                let output = Outgoing::from(output);
                if !(is_tick && matches!(output.messages[..], [Message::WarningMessage(_)])) {
                    peer.say(output);
                }
            }
        };
        say_pending(self, false);
        self.stir().manager.timer_tick_occurred();
        say_pending(self, true);
    }
}

fn unlimited_fee(payment_params: PaymentParameters, final_value_msat: u64) -> RouteParameters {
    RouteParameters { payment_params, final_value_msat, max_total_routing_fee_msat: None }
}
