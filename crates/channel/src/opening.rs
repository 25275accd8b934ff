//! Opening a channel, in either role, up to the exchange of the first signatures.
//!
//! Nothing here is durable: BOLT 2 lets both sides forget an opening until `funding_signed`.

use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use lightning::ln::msgs;
use lightning::types::features::ChannelTypeFeatures;

use crate::channel::{is_close_script, sign_commitment, verify_commitment};
use crate::commitment::{Commitment, Contents, funder_cost};
use crate::effects::require;
use crate::message::encode;
use crate::{
    Basepoints, Channel, ChannelId, ChannelKey, CommitmentNumber, Effects, Env, Feerate, Message,
    Msat, NodeId, Party, Point, Side, Terms, Violation, curve,
};

/// BOLT 2's cap, which keeps a commitment's signatures in one message.
const MAX_HTLCS: u16 = 483;
/// BOLT 3's least dust limit, below which a segwit output may not relay.
const MIN_DUST_LIMIT: Amount = Amount::from_sat(354);
/// Keeps the reserve above any usual dust limit.
const MIN_RESERVE: Amount = Amount::from_sat(1_000);
/// The longest that a peer may have us wait for our funding to be buried.
const MAX_MINIMUM_DEPTH: u32 = 144;
const ANNOUNCE: u8 = 1;
const FIRST: CommitmentNumber = CommitmentNumber(0);

/// A channel that is being opened. Drop it on a disconnect or a [`Violation`].
#[derive(Debug)]
pub struct Opening {
    key: ChannelKey,
    peer: NodeId,
    id: ChannelId,
    feerate: Feerate,
    /// Filled in as the messages arrive.
    terms: Terms,
    peer_point: Point,
    awaiting: Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Accept,
    Wallet,
    FundingCreated,
    FundingSigned,
}

/// A channel that we ask a peer to accept.
#[derive(Clone, Copy, Debug)]
pub struct Proposal {
    /// What we fund it with.
    pub capacity: Amount,
    /// What the peer gets at the start.
    pub push: Msat,
    /// Whether to announce it.
    pub public: bool,
}

/// What an [`Opening`] needs next.
#[derive(Debug)]
pub enum Progress {
    /// Build a transaction with this output and call [`Opening::fund`]. Do not broadcast it yet.
    NeedsFunding(TxOut),
    /// The channel exists, and is connected. Log its image; the messages wait for that, and so
    /// does the broadcast of the funding transaction if it is ours.
    Funded(Box<Channel>),
}

/// Reads the peer's keys and limits from the fields that both of its first messages have.
macro_rules! peer_party {
    ($fields:expr, $reserve:expr, $delay:expr) => {
        Party {
            keys: Basepoints {
                funding: $fields.funding_pubkey.into(),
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
            funding_pubkey: ours.keys.funding.key(),
            revocation_basepoint: ours.keys.revocation.key(),
            payment_basepoint: ours.keys.payment.key(),
            delayed_payment_basepoint: ours.keys.delayed_payment.key(),
            htlc_basepoint: ours.keys.htlc.key(),
            first_per_commitment_point: curve::public_key(&secrets.commitment_secret(FIRST)),
            shutdown_scriptpubkey: Some(ScriptBuf::new()),
            channel_type: Some(channel_type($opening.terms.alias_only)),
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
        let fields = &open.common_fields;
        let proposal = Proposal {
            capacity: Amount::from_sat(fields.funding_satoshis),
            push: Msat(open.push_msat),
            public: fields.channel_flags & ANNOUNCE != 0,
        };
        let feerate = Feerate(fields.commitment_feerate_sat_per_1000_weight);
        require!(fields.chain_hash == env.chain_hash, "this node is on another chain");
        let alias_only = !proposal.public && fields.channel_type == Some(channel_type(true));
        require!(
            fields.channel_type == Some(channel_type(alias_only)),
            "this node accepts only anchor channels that wait for confirmation"
        );

        let mut opening = Opening::new(env, (key, peer), Side::Remote, proposal, feerate)?;
        opening.id = fields.temporary_channel_id.into();
        opening.peer_point = fields.first_per_commitment_point.into();
        let terms = &mut opening.terms;
        terms.alias_only = alias_only;
        terms.remote = peer_party!(fields, terms.remote.reserve, terms.remote.delay);
        terms.remote.reserve = terms.remote.reserve.max(terms.remote.dust_limit);
        terms.local.reserve = Amount::from_sat(open.channel_reserve_satoshis);
        terms.local.delay = fields.to_self_delay;
        terms.local.dust_limit = terms.local.dust_limit.min(terms.local.reserve);
        opening.check_peer(env)?;

        let minimum_depth = opening.terms.minimum_depth;
        effects.messages.push(encode(&msgs::AcceptChannel {
            common_fields: our_fields!(CommonAcceptChannelFields, opening, env, { minimum_depth }),
            channel_reserve_satoshis: opening.terms.remote.reserve.to_sat(),
        }));
        Ok(opening)
    }

    /// Sends `open_channel`. An error says what is wrong with the proposal, and is not for the peer.
    pub fn propose(
        env: &Env,
        key: ChannelKey,
        peer: NodeId,
        proposal: Proposal,
        effects: &mut Effects,
    ) -> Result<Opening, Violation> {
        let feerate = env.feerate.max(Feerate::FLOOR);
        let opening = Opening::new(env, (key, peer), Side::Local, proposal, feerate)?;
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

    /// An opening with our terms on both sides, for the peer's messages to overwrite.
    fn new(
        env: &Env,
        (key, peer): (ChannelKey, NodeId),
        funder: Side,
        Proposal { capacity, push, public }: Proposal,
        feerate: Feerate,
    ) -> Result<Opening, Violation> {
        let limits = env.limits;
        require!(
            (limits.min_capacity..=Amount::MAX_MONEY).contains(&capacity),
            "a channel must hold at least {} sat, and no more than exist",
            limits.min_capacity.to_sat()
        );
        require!(feerate >= Feerate::FLOOR, "a fee rate of {feerate} is too low to relay");
        require!(
            Msat::from(capacity).saturating_sub(push) >= funder_cost(feerate, 0).into(),
            "after the amount pushed, the funder cannot pay the commitment fee"
        );
        let share = u128::from(capacity.to_sat()) * u128::from(limits.reserve_ppm) / 1_000_000;
        let ours = Party {
            keys: env.keys.channel(key).basepoints(),
            dust_limit: limits.dust_limit,
            reserve: Amount::from_sat(share as u64).max(MIN_RESERVE).max(limits.dust_limit),
            delay: limits.to_self_delay,
            htlc_minimum: limits.htlc_minimum,
            max_accepted_htlcs: limits.max_accepted_htlcs.min(MAX_HTLCS),
            max_in_flight: capacity.into(),
            upfront_script: None,
        };
        let terms = Terms {
            funding: OutPoint::null(),
            capacity,
            funder,
            pushed: push,
            public,
            alias_only: false,
            minimum_depth: limits.minimum_depth,
            local: ours.clone(),
            remote: ours,
        };
        let awaiting = if funder == Side::Local { Step::Accept } else { Step::FundingCreated };
        let id = env.keys.temporary_id(key);
        Ok(Opening { key, peer, id, feerate, terms, peer_point: peer, awaiting })
    }

    fn check_peer(&self, env: &Env) -> Result<(), Violation> {
        let (terms, limits) = (&self.terms, env.limits);
        let (ours, theirs) = (&terms.local, &terms.remote);
        require!(
            (MIN_DUST_LIMIT..=limits.max_peer_dust_limit).contains(&theirs.dust_limit),
            "the dust limit must be {} to {} sat",
            MIN_DUST_LIMIT.to_sat(),
            limits.max_peer_dust_limit.to_sat()
        );
        let dust_limit = ours.dust_limit.max(theirs.dust_limit);
        require!(
            ours.reserve.min(theirs.reserve) >= dust_limit,
            "each reserve must be at least both dust limits"
        );
        require!(ours.reserve <= terms.capacity / 5, "the reserve is over a fifth of the capacity");
        require!(
            ours.delay <= limits.max_to_self_delay,
            "`to_self_delay` must be at most {} blocks",
            limits.max_to_self_delay
        );
        require!(
            (1..=MAX_HTLCS).contains(&theirs.max_accepted_htlcs),
            "`max_accepted_htlcs` must be 1 to {MAX_HTLCS}"
        );
        require!(theirs.htlc_minimum < terms.capacity.into(), "`htlc_minimum_msat` is too high");
        require!(
            theirs.upfront_script.as_deref().is_none_or(is_close_script),
            "the upfront shutdown script is not a segwit script"
        );
        let first = self.first_contents(Side::Local);
        require!(
            first.payout(terms, Side::Local) > ours.reserve
                || first.payout(terms, Side::Remote) > theirs.reserve,
            "neither side would start above its reserve"
        );
        Ok(())
    }

    /// The node's own name for the channel.
    pub fn key(&self) -> ChannelKey {
        self.key
    }

    /// The id that the peer's next message will carry: the temporary one, until
    /// [`Opening::fund`].
    pub fn id(&self) -> ChannelId {
        self.id
    }

    /// Takes the peer's next message.
    pub fn handle(
        &mut self,
        env: &Env,
        message: Message,
        effects: &mut Effects,
    ) -> Result<Progress, Violation> {
        match (self.awaiting, message) {
            (Step::Accept, Message::AcceptChannel(accept)) => self.on_accept(env, &accept),
            (Step::FundingCreated, Message::FundingCreated(created)) => {
                let vout = created.funding_output_index.into();
                self.terms.funding = OutPoint::new(created.funding_txid, vout);
                let channel = self.funded(env, &created.signature)?;
                let (channel_id, signature) = (channel.id().into(), self.sign_first(env));
                effects.messages.push(encode(&msgs::FundingSigned { channel_id, signature }));
                Ok(Progress::Funded(channel))
            }
            (Step::FundingSigned, Message::FundingSigned(signed)) => {
                self.funded(env, &signed.signature).map(Progress::Funded)
            }
            (_, Message::Error(msgs::ErrorMessage { data, .. }))
            | (_, Message::Warning(msgs::WarningMessage { data, .. })) => {
                Err(Violation::Fail(format!("the peer refused the channel: {data:?}")))
            }
            _ => Err(Violation::Fail("a message came out of turn in opening a channel".into())),
        }
    }

    fn on_accept(
        &mut self,
        env: &Env,
        accept: &msgs::AcceptChannel,
    ) -> Result<Progress, Violation> {
        let (fields, terms) = (&accept.common_fields, &mut self.terms);
        require!(fields.channel_type == Some(channel_type(false)), "the channel type was changed");
        require!(
            fields.minimum_depth <= MAX_MINIMUM_DEPTH,
            "`minimum_depth` must be at most {MAX_MINIMUM_DEPTH}"
        );
        terms.remote = peer_party!(fields, terms.remote.reserve, terms.remote.delay);
        terms.local.reserve = Amount::from_sat(accept.channel_reserve_satoshis);
        terms.local.delay = fields.to_self_delay;
        terms.minimum_depth = terms.minimum_depth.max(fields.minimum_depth);
        self.peer_point = fields.first_per_commitment_point.into();
        self.check_peer(env)?;
        self.awaiting = Step::Wallet;
        Ok(Progress::NeedsFunding(self.terms.funding_output()))
    }

    /// Sends `funding_created` for the output that [`Progress::NeedsFunding`] asked for. All of
    /// its transaction's inputs must be segwit, so that its id cannot change.
    pub fn fund(
        &mut self,
        env: &Env,
        funding: OutPoint,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        require!(self.awaiting == Step::Wallet, "the channel is not waiting for its funding");
        let Ok(funding_output_index) = funding.vout.try_into() else {
            return Err(Violation::Fail("the funding output's index is over 65,535".into()));
        };
        self.terms.funding = funding;
        effects.messages.push(encode(&msgs::FundingCreated {
            temporary_channel_id: self.id.into(),
            funding_txid: funding.txid,
            funding_output_index,
            signature: self.sign_first(env),
        }));
        (self.id, self.awaiting) = (ChannelId::of_funding(funding), Step::FundingSigned);
        Ok(())
    }

    fn first_contents(&self, owner: Side) -> Contents {
        let (kept, pushed) =
            (Msat::from(self.terms.capacity) - self.terms.pushed, self.terms.pushed);
        let (local, remote) =
            if self.terms.funder == Side::Local { (kept, pushed) } else { (pushed, kept) };
        Contents { owner, number: FIRST, feerate: self.feerate, local, remote, htlcs: Vec::new() }
    }

    fn sign_first(&self, env: &Env) -> Signature {
        let (secrets, contents) = (env.keys.channel(self.key), self.first_contents(Side::Remote));
        let commitment =
            Commitment::derive(&self.terms, &secrets, &contents, self.peer_point.key());
        sign_commitment(&self.terms, &secrets, &commitment).0
    }

    fn funded(&self, env: &Env, signature: &Signature) -> Result<Box<Channel>, Violation> {
        let (secrets, contents) = (env.keys.channel(self.key), self.first_contents(Side::Local));
        let point = curve::public_key(&secrets.commitment_secret(FIRST));
        let commitment = Commitment::derive(&self.terms, &secrets, &contents, point);
        verify_commitment(&self.terms, &commitment, signature, &[])?;
        let (names, terms) = ((self.key, self.peer), self.terms.clone());
        let signature = (*signature).into();
        Ok(Box::new(Channel::funded(env.keys, names, terms, &contents, self.peer_point, signature)))
    }
}

fn channel_type(alias_only: bool) -> ChannelTypeFeatures {
    let mut features = ChannelTypeFeatures::anchors_zero_htlc_fee_and_dependencies();
    if alias_only {
        features.set_scid_privacy_required();
    }
    features
}
