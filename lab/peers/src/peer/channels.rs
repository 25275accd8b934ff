//! Opening and closing channels, and accounting for them.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use bitcoin::{Amount, OutPoint, TxOut, Txid};
use lightning::events::{ClosureReason, Event as LdkEvent};
use lightning::ln::channel_state::ChannelDetails;
use lightning::ln::types::ChannelId;
use picket_simchain::faucet;

use super::cheating::Cheating;
use super::paying::Order;
use super::{Peer, Timer};
use crate::offers::Offers;
use crate::witness::Witness;
use crate::{
    ChannelIndex, ChannelInfo, ChannelReport, ChannelSpec, Closure, ClosureKind, Event, Finding,
    PaymentId, Policy, Presence,
};

const ANCHORS_MSAT: u64 = 2 * 330_000;
/// The wait after the node refuses a channel, as it may while it has many unfunded ones.
const REOPEN_WAIT: Duration = Duration::from_millis(250);
/// A peer negotiates one channel at a time for each this many that it has. Each takes two round
/// trips, and nodes limit a peer's unfunded channels.
const CHANNELS_PER_NEGOTIATION: usize = 16;
const MOST_NEGOTIATIONS: usize = 32;
/// Parts of the reasons for which LDK closes a channel over a signature or secret.
const FAILED_VERIFICATION: [&str; 6] = [
    "signature from peer",
    "Got wrong number of HTLC signatures",
    "invalid per_commitment_secret",
    "secret which didn't correspond",
    "Previous secrets did not match",
    "garbage channel_reestablish",
];

#[derive(Default)]
pub(super) struct Channel {
    /// What to ask of the node, until the channel is funded. None if the node opens it.
    wanted: Option<ChannelSpec>,
    is_negotiating: bool,
    pub funding: Option<(ChannelId, OutPoint)>,
    pub is_ready: bool,
    /// Whether it has been reestablished, or was opened, on the current connection.
    pub is_live: bool,
    /// Whether the node has sent its peer a frame that did not decrypt.
    pub was_garbled: bool,
    pub is_closing: bool,
    pub closure: Option<Closure>,
    pub spent_by: Option<Txid>,
    pub recovered_sat: u64,
    pub cheating: Option<Cheating>,
    pub witness: Witness,
    pub offers: Offers,
    /// Payments that the node has added and not yet signed, with their ids and amounts.
    pub unsigned_arrivals: Vec<(PaymentId, u64, u64)>,
    /// When the node's latest signature reached the socket, and when its answer was written.
    pub signed_at: Option<Instant>,
    pub revoked_at: Option<Instant>,
    pub waiting: VecDeque<Order>,
    /// How many more payments the node accepts on it.
    pub free_slots: u16,
}

impl Channel {
    pub fn disconnected(&mut self) {
        self.is_live = false;
        self.unsigned_arrivals.clear();
    }
}

/// One channel's part in an audit.
pub(crate) struct Statement {
    pub report: ChannelReport,
    pub signatures_checked: u64,
    pub conflicting_signatures: Vec<Finding>,
    pub invalid_signatures: Vec<Finding>,
    pub revoked_broadcasts: Vec<Finding>,
}

impl Peer {
    pub fn want_channel(&mut self, index: ChannelIndex, spec: ChannelSpec) {
        self.channels.insert(index, Channel { wanted: Some(spec), ..Channel::default() });
        if self.current.is_none() {
            self.plan_dial(Duration::ZERO);
        }
        self.open_next();
    }

    pub(super) fn is_setting_up(&self) -> bool {
        self.channels.values().any(|channel| channel.wanted.is_some())
    }

    /// Starts as many negotiations as may run at once.
    pub(super) fn open_next(&mut self) {
        let most = (self.channels.len() / CHANNELS_PER_NEGOTIATION).clamp(1, MOST_NEGOTIATIONS);
        while self.current.is_some()
            && self.channels.values().filter(|channel| channel.is_negotiating).count() < most
            && let Some((index, spec)) = self.channels.iter().find_map(|(&index, channel)| {
                Some((index, channel.wanted.filter(|_| !channel.is_negotiating)?))
            })
        {
            self.negotiate(index, spec);
        }
    }

    fn negotiate(&mut self, index: ChannelIndex, spec: ChannelSpec) {
        let mut config = self.ldk.manager.get_current_config();
        config.channel_handshake_config.announce_for_forwarding = spec.announced;
        let (node_id, user_id) = (self.node_id(), index.0 as u128);
        let manager = &self.stir().manager;
        match manager.create_channel(
            node_id,
            spec.capacity_sat,
            spec.push_msat,
            user_id,
            None,
            Some(config),
        ) {
            Ok(_) => self.channel_mut(index).is_negotiating = true,
            Err(error) => {
                self.channel_mut(index).wanted = None;
                self.shared().channels.write()[index.0].refusal = Some(format!("{error:?}"));
            }
        }
    }

    pub(super) fn channel_mut(&mut self, index: ChannelIndex) -> &mut Channel {
        self.channels.get_mut(&index).expect("a peer is asked only about its own channels")
    }

    pub(super) fn channel_event(&mut self, event: LdkEvent) {
        let node_id = self.node_id();
        let index = |user_channel_id: u128| ChannelIndex(user_channel_id as usize);
        match event {
            LdkEvent::OpenChannelRequest { temporary_channel_id, .. } => {
                let index = self.shared().add_channel(self.index);
                self.channels.insert(index, Channel::default());
                let manager = &self.stir().manager;
                let accepted = manager.accept_inbound_channel(
                    &temporary_channel_id,
                    &node_id,
                    index.0 as u128,
                    None,
                );
                let refusal = accepted.err().map(|error| format!("{error:?}"));
                self.shared().channels.write()[index.0].refusal = refusal;
            }
            LdkEvent::FundingGenerationReady {
                temporary_channel_id,
                channel_value_satoshis,
                output_script,
                user_channel_id,
                ..
            } => {
                let value = Amount::from_sat(channel_value_satoshis);
                let tx = faucet::transaction(vec![TxOut { value, script_pubkey: output_script }]);
                let id = ChannelId::v1_from_funding_txid(tx.compute_txid().as_ref(), 0);
                self.by_id.insert(id, index(user_channel_id));
                // If this fails, LDK closes the channel and it is opened again.
                let _ = self.stir().manager.funding_transaction_generated(
                    temporary_channel_id,
                    node_id,
                    tx,
                );
            }
            LdkEvent::ChannelPending {
                channel_id,
                user_channel_id,
                funding_txo,
                former_temporary_channel_id: former_id,
                ..
            } => {
                let slots = former_id.and_then(|id| self.slots_named.remove(&id));
                self.by_id.insert(channel_id, index(user_channel_id));
                let is_connected = self.current.is_some();
                let channel = self.channel_mut(index(user_channel_id));
                (channel.wanted, channel.is_negotiating, channel.is_live) =
                    (None, false, is_connected);
                channel.funding = Some((channel_id, funding_txo));
                channel.free_slots = slots.expect("the node has named its terms");
                self.open_next();
            }
            LdkEvent::ChannelReady { .. } => self.terms_changed = true,
            LdkEvent::ChannelClosed { user_channel_id, reason, .. } => {
                self.closed(index(user_channel_id), &reason);
            }
            _ => {}
        }
    }

    /// Tells payers and the caller about each usable channel and the node's policy on it.
    pub(super) fn publish_terms(&mut self) {
        if !std::mem::take(&mut self.terms_changed) {
            return;
        }
        let peer = self.index;
        for info in
            self.ldk.manager.list_channels().iter().filter_map(|details| info(details, peer))
        {
            let index = info.index;
            self.shared().channels.write()[index.0].info = Some(info);
            self.announce();
            if !self.channels[&index].is_ready {
                self.channel_mut(index).is_ready = true;
                self.observe(Event::ChannelReady(index));
            }
        }
        if self.spec.leaves_after_opening && self.channels.values().all(|channel| channel.is_ready)
        {
            self.spec.leaves_after_opening = false;
            self.set_presence(Presence::Offline);
        }
    }

    fn closed(&mut self, index: ChannelIndex, reason: &ClosureReason) {
        let channel = self.channel_mut(index);
        if channel.wanted.is_some() && !failed_verification(&reason.to_string()) {
            channel.is_negotiating = false;
            self.shared().channels.write()[index.0].refusal = Some(reason.to_string());
            return self.set_timer(Instant::now() + REOPEN_WAIT, Timer::Open);
        }
        let kind = match reason {
            ClosureReason::LegacyCooperativeClosure
            | ClosureReason::CounterpartyInitiatedCooperativeClosure
            | ClosureReason::LocallyInitiatedCooperativeClosure => ClosureKind::Cooperative,
            ClosureReason::HolderForceClosed { .. } => ClosureKind::Scripted,
            ClosureReason::CounterpartyForceClosed { .. }
            | ClosureReason::CommitmentTxConfirmed => ClosureKind::ByNode,
            _ => ClosureKind::ByPeer,
        };
        self.note_closure(index, Closure { kind, reason: reason.to_string() });
        self.stir();
    }

    pub(super) fn note_closure(&mut self, index: ChannelIndex, closure: Closure) {
        self.has_closed_channel = true;
        let channel = self.channel_mut(index);
        (channel.wanted, channel.is_negotiating, channel.is_live) = (None, false, false);
        if channel.closure.is_none() {
            channel.closure = Some(closure.clone());
            self.shared().channels.write()[index.0].refusal = Some(closure.reason.clone());
            self.observe(Event::ChannelClosed(index, closure));
            self.abandon_overdue(index);
        }
    }

    pub fn close(&mut self, index: ChannelIndex, force: bool) -> Result<(), String> {
        let (id, _) = self.channels[&index].funding.ok_or("it is not funded")?;
        self.channel_mut(index).is_closing = true;
        let node_id = self.node_id();
        let manager = &self.stir().manager;
        let result = match force {
            true => manager.force_close_broadcasting_latest_txn(&id, &node_id, "closing".into()),
            false => manager.close_channel(&id, &node_id),
        };
        result.map_err(|error| format!("{error:?}"))
    }

    pub fn reports(&self) -> Vec<ChannelReport> {
        let open = self.ldk.manager.list_channels();
        let open: HashMap<_, _> = open.iter().map(|open| (open.user_channel_id, open)).collect();
        let report = |(&index, channel): (&ChannelIndex, &Channel)| {
            let details = open.get(&(index.0 as u128)).copied();
            let details = details.filter(|_| channel.closure.is_none());
            let pending_htlcs = details.map_or(0, |details| {
                details.pending_inbound_htlcs.len() + details.pending_outbound_htlcs.len()
            });
            ChannelReport {
                index,
                live: channel.is_live && channel.is_ready,
                peer_balance_msat: details.filter(|_| pending_htlcs == 0).map(balance_msat),
                pending_htlcs,
                feerate_per_kw: details.and_then(|details| details.feerate_sat_per_1000_weight),
                revoked_states: self
                    .ldk
                    .signers
                    .of(index)
                    .map_or(0, |signer| signer.history.lock().revoked),
                node_revoked_states: channel.witness.revoked(),
                closure: channel.closure.clone(),
                recovered_sat: channel.recovered_sat,
                unresolved_sat: self.unresolved_sat(channel),
                cheat: channel.cheating.as_ref().map(Cheating::report),
            }
        };
        self.channels.iter().map(report).collect()
    }

    /// `broadcast` has every transaction that was offered to the chain, by what it spends.
    pub fn statements(&self, broadcast: &HashMap<OutPoint, Vec<Txid>>) -> Vec<Statement> {
        let statement = |report: ChannelReport| {
            let channel = &self.channels[&report.index];
            let finding = |detail| Finding { channel: report.index, detail };
            let signer = self.ldk.signers.of(report.index);
            let history = signer.as_ref().map(|signer| signer.history.lock());

            let spends = channel.funding.and_then(|(_, outpoint)| broadcast.get(&outpoint));
            let spends = spends.into_iter().flatten().chain(&channel.spent_by);
            let numbers = spends.filter_map(|txid| history.as_ref()?.node_commitments.get(txid));
            let revoked: std::collections::BTreeSet<_> =
                numbers.filter(|&&number| number < channel.witness.revoked()).collect();

            let Witness { signatures, secrets } = &channel.witness;
            let closure =
                channel.closure.as_ref().filter(|closure| closure.kind == ClosureKind::ByPeer);
            let rejected = closure
                .map(|closure| closure.reason.clone())
                .filter(|reason| failed_verification(reason));
            let garbled = channel.was_garbled.then(|| "a frame did not decrypt".to_owned());
            let two_secrets =
                secrets.conflicts.iter().map(|n| format!("two revocations of commitment {n}"));
            let two_states =
                signatures.conflicts.iter().map(|n| format!("two signatures of commitment {n}"));
            Statement {
                signatures_checked: history
                    .as_ref()
                    .map_or(0, |history| history.signatures_checked),
                conflicting_signatures: two_states.map(finding).collect(),
                invalid_signatures: two_secrets
                    .chain(rejected)
                    .chain(garbled)
                    .map(finding)
                    .collect(),
                revoked_broadcasts: revoked
                    .iter()
                    .map(|n| finding(format!("revoked commitment {n}")))
                    .collect(),
                report,
            }
        };
        self.reports().into_iter().map(statement).collect()
    }
}

fn failed_verification(reason: &str) -> bool {
    FAILED_VERIFICATION.iter().any(|part| reason.contains(part))
}

fn info(details: &ChannelDetails, peer: crate::PeerIndex) -> Option<ChannelInfo> {
    let policy =
        details.counterparty.forwarding_info.as_ref().filter(|_| details.is_channel_ready)?;
    Some(ChannelInfo {
        index: ChannelIndex(details.user_channel_id as usize),
        peer,
        channel_id: details.channel_id.0,
        funding: details.funding_txo?.into_bitcoin_outpoint(),
        short_channel_id: details.short_channel_id?,
        capacity_sat: details.channel_value_satoshis,
        policy: Policy {
            base_msat: policy.fee_base_msat,
            ppm: policy.fee_proportional_millionths,
            expiry_delta: policy.cltv_expiry_delta,
        },
    })
}

/// LDK shows each side's balance less its reserve and anchors, cut off at zero. One of the two is
/// always above that.
fn balance_msat(details: &ChannelDetails) -> u64 {
    let anchors = |is_funder| if is_funder { ANCHORS_MSAT } else { 0 };
    if details.outbound_capacity_msat > 0 {
        let reserve_sat = details.unspendable_punishment_reserve.unwrap_or(0);
        details.outbound_capacity_msat + reserve_sat * 1_000 + anchors(details.is_outbound)
    } else {
        let reserve_sat = details.counterparty.unspendable_punishment_reserve;
        let node =
            details.inbound_capacity_msat + reserve_sat * 1_000 + anchors(!details.is_outbound);
        details.channel_value_satoshis * 1_000 - node
    }
}
