//! Opening a channel, in either role, up to the exchange of the first signatures.
//!
//! Nothing here is durable: BOLT 2 lets both sides forget an opening until `funding_signed`.

mod limits;
mod offers;

use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use lightning::ln::msgs;

pub(crate) use self::limits::DUST_LIMIT_SAT;
pub use self::offers::Acceptance;
use crate::channel::{sign_commitment, verify_commitment};
use crate::commitment::{Commitment, Contents, Keyring};
use crate::effects::require;
use crate::message::encode;
use crate::{
    Channel, ChannelId, ChannelKey, CommitmentNumber, Effects, Env, Feerate, Funding, Message,
    Msat, NodeId, Point, Side, Terms, Violation, curve,
};

const FIRST: CommitmentNumber = CommitmentNumber(0);

/// A channel that is being opened. Drop it on a disconnect or a [`Violation`].
#[derive(Debug)]
pub struct Opening {
    key: ChannelKey,
    peer: NodeId,
    temporary_id: ChannelId,
    id: ChannelId,
    feerate: Feerate,
    /// Filled in as the messages arrive.
    terms: Terms,
    funding: Funding,
    /// Whether the channel type has `option_zeroconf`.
    zero_conf: bool,
    peer_point: Point,
    awaiting: Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Answer,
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
    /// Whether to use it before it confirms.
    pub zero_conf: bool,
}

/// The terms of a proposed channel that the operator has chosen in place of the settings'.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChosenTerms {
    /// Blocks for which the peer's commitment locks its coins, which is our time to punish a cheat.
    pub contest_delay: Option<u32>,
    /// The only script that a close by agreement may pay us: BOLT 2's upfront shutdown script.
    pub close_script: Option<ScriptBuf>,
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

impl Opening {
    /// What the peer gives us, if it is the funder.
    pub fn pushed_to_us(&self) -> Msat {
        if self.terms.funder == Side::Remote { self.terms.pushed } else { Msat::ZERO }
    }

    /// What a channel that we fund gives away: its push, and what its first commitment pays if the peer
    /// broadcasts that.
    pub fn cost(&self) -> Msat {
        self.terms.pushed + crate::commitment::funder_cost(self.feerate, 0).into()
    }

    /// What [`Channel::on_trust`] will be.
    pub fn on_trust(&self) -> Amount {
        if self.terms.is_zero_conf() { self.funding.capacity } else { Amount::ZERO }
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

    /// The id in `open_channel`, by which a peer refuses anything up to `funding_created`.
    pub fn temporary_id(&self) -> ChannelId {
        self.temporary_id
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
                self.place(OutPoint::new(created.funding_txid, vout));
                let channel = self.funded(env, &created.signature)?;
                let (channel_id, signature) = (channel.id().into(), self.sign_first(env));
                effects.messages.push(encode(&msgs::FundingSigned { channel_id, signature }));
                channel.send_channel_ready(&env.keys.channel(self.key), effects);
                Ok(Progress::Funded(channel))
            }
            (Step::FundingSigned, Message::FundingSigned(signed)) => {
                let channel = self.funded(env, &signed.signature)?;
                channel.send_channel_ready(&env.keys.channel(self.key), effects);
                Ok(Progress::Funded(channel))
            }
            (_, Message::Error(msgs::ErrorMessage { data, .. }))
            | (_, Message::Warning(msgs::WarningMessage { data, .. })) => {
                Err(Violation::Fail(format!("the peer refused the channel: {data:?}")))
            }
            _ => Err(Violation::Fail("a message came out of turn in opening a channel".into())),
        }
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
        self.place(funding);
        effects.messages.push(encode(&msgs::FundingCreated {
            temporary_channel_id: self.id.into(),
            funding_txid: funding.txid,
            funding_output_index,
            signature: self.sign_first(env),
        }));
        (self.id, self.awaiting) = (self.terms.id, Step::FundingSigned);
        Ok(())
    }

    fn place(&mut self, funding: OutPoint) {
        (self.funding.outpoint, self.terms.id) = (funding, ChannelId::of_funding(funding));
    }

    fn first_contents(&self, owner: Side) -> Contents {
        let (kept, pushed) =
            (Msat::from(self.funding.capacity) - self.terms.pushed, self.terms.pushed);
        let (local, remote) =
            if self.terms.funder == Side::Local { (kept, pushed) } else { (pushed, kept) };
        Contents { owner, number: FIRST, feerate: self.feerate, local, remote, htlcs: Vec::new() }
    }

    fn sign_first(&self, env: &Env) -> Signature {
        let (secrets, contents) = (env.keys.channel(self.key), self.first_contents(Side::Remote));
        let keyring = Keyring::new(&self.terms, &self.funding, &secrets);
        let commitment =
            Commitment::derive(&self.terms, &keyring, &contents, self.peer_point.key());
        sign_commitment(&self.terms, &keyring, &commitment).0
    }

    fn funded(&self, env: &Env, signature: &Signature) -> Result<Box<Channel>, Violation> {
        let (secrets, contents) = (env.keys.channel(self.key), self.first_contents(Side::Local));
        let point = curve::public_key(&secrets.commitment_secret(FIRST));
        let keyring = Keyring::new(&self.terms, &self.funding, &secrets);
        let commitment = Commitment::derive(&self.terms, &keyring, &contents, point);
        verify_commitment(&keyring, &commitment, signature, &[])?;
        let (names, terms) = ((self.key, self.peer), (self.terms.clone(), self.funding));
        let signature = (*signature).into();
        Ok(Box::new(Channel::funded(env.keys, names, terms, &contents, self.peer_point, signature)))
    }
}
