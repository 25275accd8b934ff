//! Channels that we open: reach the peer, propose, and have the wallet fund what it accepts.
//!
//! Only the wallet logs anything before the channel exists. If a takeover comes between, the
//! successor finds coins reserved for no channel, and frees them.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::secp256k1::PublicKey;
use bitcoin::{Amount, OutPoint, Script, TxOut};
use picket_channel::{
    ChannelId, ChannelKey, ChosenTerms, Effects, Msat, NodeId, Opening, PeerAddress, Proposal,
    Violation, curve,
};
use picket_onchain::{Batch, Outlay, ToChain};
use picket_spending::Charge;
use rand::Rng;

use super::Shard;
use crate::Policy;

/// How long a peer has to answer, and then how long the outcome is kept for the operator.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);
/// Time to fetch a key from a safe. Most peers give up sooner.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// BOLT 2, for a peer without `option_support_large_channel`.
const MAX_SMALL_CHANNEL: Amount = Amount::from_sat((1 << 24) - 1);
/// All that a peer learns of the wallet, or of the spending policy.
const UNFUNDED: &str = "the channel cannot be funded";

/// An operator's request for a channel.
#[derive(Clone, Debug)]
pub struct OpenRequest {
    /// The other end.
    pub peer: NodeId,
    /// Where to dial it.
    pub address: Option<PeerAddress>,
    /// The channel.
    pub proposal: Proposal,
    /// What is not left to the settings and the wallet.
    pub choices: OpenChoices,
    /// The channels that share its funding transaction, if any do.
    pub batch: Option<Batch>,
}

/// What the operator may choose of an opening.
#[derive(Clone, Debug, Default)]
pub struct OpenChoices {
    /// What the peer must agree to.
    pub terms: ChosenTerms,
    /// Its fees from the start.
    pub fees: Option<Policy>,
    /// What the books and the list of channels say of it.
    pub memo: String,
    /// How the wallet pays for it.
    pub outlay: Outlay,
    /// Its capacity is the most that the wallet can spare, which is put in before a shard is asked.
    pub takes_most: bool,
    /// What pays just that, with every coin. A peer that takes less leaves the wallet its choice.
    pub outlay_of_most: Option<Outlay>,
}

pub(super) type Proposals = BTreeMap<ChannelKey, Proposed>;

pub(super) struct Proposed {
    pub request: OpenRequest,
    /// When it is given up.
    pub until: Duration,
    pub stage: Stage,
    pub pause: Pause,
    /// What the spending policy has counted for it.
    charge: Charge,
}

/// The wait between the peer's acceptance and the funding.
pub(super) enum Pause {
    /// The wallet funds it.
    None,
    Ahead,
    At(TxOut),
    /// It has this funding output, which adds so much to the node's funds.
    Resumed(OutPoint, Msat),
}

pub(super) enum Stage {
    Connecting,
    /// The opening is with the peer's other ones, under this id.
    Negotiating(ChannelId),
    Ended(Result<OutPoint, String>),
}

impl Shard {
    /// Starts to open a channel to a peer of this shard. Ask [`Shard::open_outcome`] how it went.
    pub fn open(&mut self, request: OpenRequest) -> ChannelKey {
        self.begin_proposal(request, Pause::None)
    }

    pub(super) fn begin_proposal(&mut self, request: OpenRequest, pause: Pause) -> ChannelKey {
        let key = ChannelKey(self.rng.random());
        if let Some(address) = request.address.clone() {
            self.dial(request.peer, address);
        }
        let until = self.now.online + PATIENCE;
        let (stage, charge) = (Stage::Connecting, Charge::default());
        self.proposals.insert(key, Proposed { request, until, stage, pause, charge });
        self.directory.reserve(key, self.id);
        self.advance_proposal(key);
        key
    }

    /// The funding output of a channel that [`Shard::open`] began, or why there is none. `None`
    /// until that is settled, which takes 30 s at most.
    pub fn open_outcome(&mut self, key: ChannelKey) -> Option<Result<OutPoint, String>> {
        self.advance_proposal(key);
        match self.proposals.get(&key).map(|proposed| &proposed.stage) {
            Some(Stage::Ended(outcome)) => Some(outcome.clone()),
            Some(_) => None,
            None => Some(Err("the request is too old; look for it among the channels".into())),
        }
    }

    pub(super) fn advance_proposals(&mut self) {
        for key in self.proposals.keys().copied().collect::<Vec<_>>() {
            self.advance_proposal(key);
        }
        let now = self.now.online;
        for (key, _) in self.proposals.extract_if(.., |_, it| now >= it.until + PATIENCE) {
            self.directory.proposed.lock().remove(&key);
        }
    }

    /// Refuses a peer's funding key that is ours.
    pub(super) fn check_not_reflected(&self, funding_key: &PublicKey) -> Result<(), Violation> {
        if self.directory.is_our_funding_key((*funding_key).into()) {
            return Err(Violation::Fail("the peer's funding key is our own".into()));
        }
        Ok(())
    }

    pub(super) fn advance_proposal(&mut self, key: ChannelKey) {
        let Some(Proposed { request, until, stage, pause, .. }) = self.proposals.get(&key) else {
            return;
        };
        let (peer, is_late) = (request.peer, self.now.online >= *until);
        match (stage, self.channel(key).map(|channel| channel.funding().outpoint)) {
            (Stage::Ended(_), _) => {}
            (_, Some(funding)) => self.set_stage(key, Stage::Ended(Ok(funding))),
            (Stage::Connecting, _) if self.session(peer).is_some() => {
                let request = self.fitted_to_peer(request.clone());
                self.proposals.entry(key).and_modify(|it| it.request = request.clone());
                self.propose(key, request)
            }
            (Stage::Connecting, _) if request.address.is_none() => {
                self.end_proposal(key, "the peer is not connected; give its address");
            }
            (Stage::Connecting, _) if is_late => {
                self.end_proposal(key, "the peer cannot be reached")
            }
            (Stage::Negotiating(id), _) if self.openings.key_of(peer, *id) != Some(key) => {
                self.end_proposal(key, "the peer disconnected");
            }
            _ if is_late && matches!(pause, Pause::At(_)) => {
                self.end_proposal(key, "no funding transaction came within an hour");
            }
            _ if is_late => self.end_proposal(key, "the peer did not answer"),
            _ => {}
        }
    }

    /// Cuts a channel of the most that the wallet can spare to what its peer can take.
    fn fitted_to_peer(&self, mut request: OpenRequest) -> OpenRequest {
        let takes_large = self.peer_features(request.peer).is_some_and(|it| it.supports_wumbo());
        match request.choices.outlay_of_most.take() {
            Some(_) if !takes_large && request.proposal.capacity > MAX_SMALL_CHANNEL => {
                request.proposal.capacity = MAX_SMALL_CHANNEL
            }
            Some(outlay) => request.choices.outlay = outlay,
            None => {}
        }
        request
    }

    fn propose(&mut self, key: ChannelKey, request: OpenRequest) {
        let OpenRequest { peer, address, proposal, choices, batch } = request;
        // A batch is dropped if another of its peers fails, and this channel would be in use by then.
        if proposal.zero_conf && batch.is_some() {
            return self.end_proposal(key, "a zero-conf channel must be opened alone");
        }
        if !self.chain.is_fresh {
            return self.end_proposal(key, "the node is not in step with the chain");
        }
        if self.scheduler.store().is_short_of_room {
            return self.end_proposal(key, &crate::own::Refused::ShortOfRoom.to_string());
        }
        if self.admission.storage.is_crowded() {
            return self.end_proposal(key, "the store is short of room; raise `store.quota_mb`");
        }
        if let Err(reason) = self.settings.ceiling.check(Msat::ZERO) {
            return self.end_proposal(key, &reason.to_string());
        }
        if let Err(reason) = self.check_terms(peer, proposal, &choices.terms) {
            return self.end_proposal(key, &reason);
        }
        // A peer that dialled us and announces nothing could not be dialled after a takeover.
        if let Some(address) = address {
            let level = self.settings.level.get();
            self.learn_about(peer, |known| known.suggest(address.clone(), level));
        }
        let funding_key = curve::public_key(&self.settings.keys.channel(key).funding);
        self.directory.proposed.lock().insert(key, funding_key);
        let mut effects = Effects::default();
        let (env, trust) = (self.settings.env(&self.chain), &self.directory.trust);
        match Opening::propose_on_terms(&env, key, peer, proposal, &choices.terms, &mut effects) {
            Ok(opening) if trust.check(opening.on_trust(), env.limits).is_err() => {
                self.end_proposal(key, "it would pass `channels.max_zero_conf_sat`")
            }
            Ok(opening) => {
                let memo = Some(choices.memo).filter(|text| !text.is_empty());
                self.turn.output.chain.extend(memo.map(|text| ToChain::Memo(key, text)));
                self.await_peer(peer, opening, effects)
            }
            Err(violation) => self.end_proposal(key, &violation.to_string()),
        }
    }

    fn check_terms(
        &self,
        peer: NodeId,
        proposal: Proposal,
        terms: &ChosenTerms,
    ) -> Result<(), String> {
        let due = self.settings.limits.contest_delay_for(proposal.capacity);
        // To lower that setting is a loosening.
        if self.settings.guard.has_policy() && terms.contest_delay.is_some_and(|it| it < due.into())
        {
            return Err(format!(
                "under a spending policy the contest delay is at least the {due} blocks that \
                 `channels.contest_delay_blocks` gives this channel"
            ));
        }
        Ok(terms.close_script.iter().try_for_each(|it| self.check_close_script(peer, it))?)
    }

    /// Our `shutdown` can never name another script, so one that the peer refuses ends in force.
    pub(super) fn check_close_script(
        &self,
        peer: NodeId,
        script: &Script,
    ) -> Result<(), &'static str> {
        let is_new_segwit =
            script.is_witness_program() && !script.is_p2wpkh() && !script.is_p2wsh();
        let takes_any = self.peer_features(peer).is_some_and(|it| it.supports_shutdown_anysegwit());
        if is_new_segwit && !takes_any {
            return Err("its peer does not offer to close to a taproot address");
        }
        Ok(())
    }

    /// The fees that the operator has chosen for a channel that we propose.
    pub(super) fn first_fees(&self, key: ChannelKey) -> Option<Policy> {
        self.proposals.get(&key)?.request.choices.fees
    }

    /// The peer has accepted.
    pub(super) fn ask_wallet(&mut self, peer: NodeId, opening: Opening, output: TxOut) {
        let key = opening.key();
        // Later a refusal could come after an outside wallet has paid the address.
        match self.settings.guard.charge(self.chain.height, opening.cost()) {
            Ok(charge) => _ = self.proposals.entry(key).and_modify(|it| it.charge = charge),
            Err(refusal) => {
                self.refuse_opening(peer, opening.id(), UNFUNDED);
                return self.end_proposal(key, &refusal.to_string());
            }
        }
        let request = self.proposals.get(&key).map(|proposed| &proposed.request);
        let (outlay, batch) =
            request.map(|it| (it.choices.outlay.clone(), it.batch)).unwrap_or_default();
        match self.proposals.get_mut(&key).filter(|it| matches!(it.pause, Pause::Ahead)) {
            Some(it) => (it.pause, it.until) = (Pause::At(output), self.now.online + LONGEST_PAUSE),
            None => self.turn.output.chain.push(ToChain::Fund { key, output, outlay, batch }),
        }
        self.openings.insert(peer, opening);
    }

    /// The wallet has answered.
    pub(super) fn funded(&mut self, key: ChannelKey, funding: Result<OutPoint, String>) {
        let Some((peer, mut opening)) = self.take_opening(key) else { return };
        let (env, mut effects) = (self.settings.env(&self.chain), Effects::default());
        let id = opening.id();
        match funding
            .and_then(|at| opening.fund(&env, at, &mut effects).map_err(|why| why.to_string()))
        {
            Ok(()) => self.await_peer(peer, opening, effects),
            Err(reason) => {
                self.refuse_opening(peer, id, UNFUNDED);
                self.end_proposal(key, &reason);
            }
        }
    }

    fn await_peer(&mut self, peer: NodeId, opening: Opening, effects: Effects) {
        self.set_stage(opening.key(), Stage::Negotiating(opening.id()));
        self.openings.insert(peer, opening);
        self.send_all(peer, effects.messages);
    }

    fn take_opening(&mut self, key: ChannelKey) -> Option<(NodeId, Opening)> {
        let Proposed { request, stage: Stage::Negotiating(id), .. } = self.proposals.get(&key)?
        else {
            return None;
        };
        self.openings.key_of(request.peer, *id).filter(|found| *found == key)?;
        Some((request.peer, self.openings.take(request.peer, *id)?))
    }

    /// Gives up on a channel that we proposed and that does not exist yet, and frees its coins.
    pub(super) fn end_proposal(&mut self, key: ChannelKey, reason: &str) {
        let Some(peer) = self.proposals.get(&key).map(|proposed| proposed.request.peer) else {
            return;
        };
        if let Some((_, opening)) = self.take_opening(key) {
            self.refuse_opening(peer, opening.id(), reason);
        }
        self.set_stage(key, Stage::Ended(Err(reason.into())));
        let charge = self.proposals.get_mut(&key).map(|it| std::mem::take(&mut it.charge));
        if let Some(charge) = charge.filter(|_| self.channel(key).is_none()) {
            self.settings.guard.refund(charge, Msat::ZERO);
        }
        let soon = self.now.online + PATIENCE;
        self.proposals.entry(key).and_modify(|it| it.until = it.until.min(soon));
        self.directory.release(key);
        self.turn.output.chain.push(ToChain::Forget(key));
        self.stop_dialling(peer);
    }

    fn set_stage(&mut self, key: ChannelKey, stage: Stage) {
        self.proposals.entry(key).and_modify(|proposed| proposed.stage = stage);
    }
}
