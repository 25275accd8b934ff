//! `open_channel` and `accept_channel`, in which each side gives its keys and limits.

use bitcoin::Amount;
use lightning::ln::msgs;
use lightning::types::features::ChannelTypeFeatures;

use super::{ChosenTerms, FIRST, Opening, Progress, Proposal, Step};
use crate::effects::require;
use crate::limits::MAX_CONFIRMATIONS;
use crate::message::encode;
use crate::{
    Basepoints, ChannelKey, Effects, Env, Feerate, Msat, NodeId, Party, Side, Violation, curve,
};

const ANNOUNCE: u8 = 1;

/// How far a peer's channel is trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Acceptance {
    /// It is zero-conf only if the peer asks for that, and is one of
    /// [`Limits::zero_conf_peers`](crate::Limits::zero_conf_peers).
    AsListed,
    /// It is zero-conf, on the word of the operator's tool.
    ZeroConf,
}

/// Reads the peer's keys and limits from the fields that both of its first messages have.
macro_rules! peer_party {
    ($fields:expr, $reserve:expr, $delay:expr) => {
        Party {
            keys: Basepoints {
                revocation: $fields.revocation_basepoint.into(),
                payment: $fields.payment_basepoint.into(),
                delayed_payment: $fields.delayed_payment_basepoint.into(),
                htlc: $fields.htlc_basepoint.into(),
            },
            dust_limit: Amount::from_sat($fields.dust_limit_satoshis),
            reserve: $reserve,
            delay: $delay,
            htlc_minimum: Msat($fields.htlc_minimum_msat),
            max_accepted_htlcs: $fields.max_accepted_htlcs,
            max_in_flight: Msat($fields.max_htlc_value_in_flight_msat),
            upfront_script: $fields.shutdown_scriptpubkey.clone().filter(|s| !s.is_empty()),
        }
    };
}

/// Writes ours into the same fields.
macro_rules! our_fields {
    ($fields:ident, $opening:expr, $env:expr, { $($rest:tt)* }) => {{
        let (ours, secrets) = (&$opening.terms.local, $env.keys.channel($opening.key));
        msgs::$fields {
            temporary_channel_id: $opening.id.into(),
            dust_limit_satoshis: ours.dust_limit.to_sat(),
            max_htlc_value_in_flight_msat: ours.max_in_flight.0,
            htlc_minimum_msat: ours.htlc_minimum.0,
            to_self_delay: $opening.terms.remote.delay,
            max_accepted_htlcs: ours.max_accepted_htlcs,
            funding_pubkey: $opening.funding.local_key.key(),
            revocation_basepoint: ours.keys.revocation.key(),
            payment_basepoint: ours.keys.payment.key(),
            delayed_payment_basepoint: ours.keys.delayed_payment.key(),
            htlc_basepoint: ours.keys.htlc.key(),
            first_per_commitment_point: curve::public_key(&secrets.commitment_secret(FIRST)),
            shutdown_scriptpubkey: Some(ours.upfront_script.clone().unwrap_or_default()),
            channel_type: Some(channel_type($opening.terms.alias_only, $opening.zero_conf)),
            $($rest)*
        }
    }};
}

impl Opening {
    /// Answers a peer's `open_channel` with `accept_channel`, if its terms are acceptable.
    pub fn accept(
        env: &Env,
        key: ChannelKey,
        peer: NodeId,
        open: &msgs::OpenChannel,
        effects: &mut Effects,
    ) -> Result<Opening, Violation> {
        let mut opening = Opening::consider(env, key, peer, open)?;
        opening.answer(env, Acceptance::AsListed, effects)?;
        Ok(opening)
    }

    /// Checks the terms of a peer's `open_channel`. [`Opening::answer`] must follow.
    pub fn consider(
        env: &Env,
        key: ChannelKey,
        peer: NodeId,
        open: &msgs::OpenChannel,
    ) -> Result<Opening, Violation> {
        let fields = &open.common_fields;
        let zero_conf = fields.channel_type.as_ref().is_some_and(|it| it.requires_zero_conf());
        let proposal = Proposal {
            capacity: Amount::from_sat(fields.funding_satoshis),
            push: Msat(open.push_msat),
            public: fields.channel_flags & ANNOUNCE != 0,
            zero_conf,
        };
        let feerate = Feerate(fields.commitment_feerate_sat_per_1000_weight);
        require!(fields.chain_hash == env.chain_hash, "this node is on another chain");
        let alias_only =
            !proposal.public && fields.channel_type == Some(channel_type(true, zero_conf));
        require!(
            fields.channel_type == Some(channel_type(alias_only, zero_conf)),
            "this node accepts only anchor channels"
        );

        let mut opening = Opening::new(env, (key, peer), Side::Remote, proposal, feerate)?;
        opening.check_policy(env)?;
        opening.temporary_id = fields.temporary_channel_id.into();
        opening.id = opening.temporary_id;
        opening.funding.remote_key = fields.funding_pubkey.into();
        opening.peer_point = fields.first_per_commitment_point.into();
        let terms = &mut opening.terms;
        terms.alias_only = alias_only;
        terms.remote = peer_party!(fields, terms.remote.reserve, terms.remote.delay);
        terms.remote.reserve = terms.remote.reserve.max(terms.remote.dust_limit);
        terms.local.reserve = Amount::from_sat(open.channel_reserve_satoshis);
        terms.local.delay = fields.to_self_delay;
        terms.local.dust_limit = terms.local.dust_limit.min(terms.local.reserve);
        opening.check_peer(env)?;
        Ok(opening)
    }

    /// Sends `accept_channel`, unless the peer asks for more trust than it has.
    pub fn answer(
        &mut self,
        env: &Env,
        acceptance: Acceptance,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        let is_approved = acceptance == Acceptance::ZeroConf;
        if self.zero_conf || is_approved {
            require!(
                is_approved || env.limits.trusts(self.peer),
                "this node takes a channel from you only if it waits for confirmation"
            );
            self.terms.minimum_depth = 0;
        }
        let minimum_depth = self.terms.minimum_depth;
        effects.messages.push(encode(&msgs::AcceptChannel {
            common_fields: our_fields!(CommonAcceptChannelFields, self, env, { minimum_depth }),
            channel_reserve_satoshis: self.terms.remote.reserve.to_sat(),
        }));
        self.awaiting = Step::FundingCreated;
        Ok(())
    }

    /// Sends `open_channel`. An error says what is wrong with the proposal, and is not for the peer.
    pub fn propose(
        env: &Env,
        key: ChannelKey,
        peer: NodeId,
        proposal: Proposal,
        effects: &mut Effects,
    ) -> Result<Opening, Violation> {
        Opening::propose_on_terms(env, key, peer, proposal, &ChosenTerms::default(), effects)
    }

    /// The same, with terms that the operator has `chosen`.
    pub fn propose_on_terms(
        env: &Env,
        key: ChannelKey,
        peer: NodeId,
        proposal: Proposal,
        chosen: &ChosenTerms,
        effects: &mut Effects,
    ) -> Result<Opening, Violation> {
        let balance = proposal.capacity.to_sat().saturating_sub(proposal.push.0 / 1000);
        let slots = env.limits.htlcs_as_funder(proposal.capacity);
        let feerate = env.opening_feerate(slots, Amount::from_sat(balance));
        let mut opening = Opening::new(env, (key, peer), Side::Local, proposal, feerate)?;
        opening.take_terms(env, chosen)?;
        if proposal.zero_conf {
            opening.terms.minimum_depth = 0;
        }
        effects.messages.push(encode(&msgs::OpenChannel {
            common_fields: our_fields!(CommonOpenChannelFields, opening, env, {
                chain_hash: env.chain_hash,
                funding_satoshis: proposal.capacity.to_sat(),
                commitment_feerate_sat_per_1000_weight: feerate.0,
                channel_flags: if proposal.public { ANNOUNCE } else { 0 },
            }),
            push_msat: proposal.push.0,
            channel_reserve_satoshis: opening.terms.remote.reserve.to_sat(),
        }));
        Ok(opening)
    }

    pub(super) fn on_accept(
        &mut self,
        env: &Env,
        accept: &msgs::AcceptChannel,
    ) -> Result<Progress, Violation> {
        let (fields, terms) = (&accept.common_fields, &mut self.terms);
        let proposed = channel_type(false, self.zero_conf);
        require!(fields.channel_type == Some(proposed), "the channel type was changed");
        require!(
            !self.zero_conf || fields.minimum_depth == 0,
            "the peer wants confirmations for a zero-conf channel"
        );
        require!(
            fields.minimum_depth <= MAX_CONFIRMATIONS,
            "`minimum_depth` must be at most {MAX_CONFIRMATIONS}"
        );
        terms.remote = peer_party!(fields, terms.remote.reserve, terms.remote.delay);
        terms.local.reserve = Amount::from_sat(accept.channel_reserve_satoshis);
        terms.local.delay = fields.to_self_delay;
        terms.minimum_depth = terms.minimum_depth.max(fields.minimum_depth);
        self.funding.remote_key = fields.funding_pubkey.into();
        self.peer_point = fields.first_per_commitment_point.into();
        self.check_peer(env)?;
        self.awaiting = Step::Wallet;
        Ok(Progress::NeedsFunding(self.funding.output()))
    }
}

fn channel_type(alias_only: bool, zero_conf: bool) -> ChannelTypeFeatures {
    let mut features = ChannelTypeFeatures::anchors_zero_htlc_fee_and_dependencies();
    if alias_only {
        features.set_scid_privacy_required();
    }
    if zero_conf {
        features.set_zero_conf_required();
    }
    features
}
