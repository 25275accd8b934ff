//! The least node around our channels: a log, a standby that replays it, and forwarding.

use std::collections::{HashMap, VecDeque};

use bitcoin::constants::ChainHash;
use bitcoin::hashes::Hash;
use bitcoin::{ScriptBuf, WPubkeyHash};
use picket_channel::commitment::{Commitment, CommitmentKeys, Keyring, htlc_script};
use picket_channel::*;
use picket_format::Level;

use crate::peer::START;
use crate::splices::wallet;

pub struct Settings {
    pub keys: Keys,
    pub limits: Limits,
    pub feerate: Feerate,
    pub least_feerate: Feerate,
    pub close_script: ScriptBuf,
    pub level: Level,
    pub height: Height,
    pub unix_ms: u64,
}

impl Settings {
    pub fn new() -> Settings {
        Settings {
            keys: Keys::from_seed(&[9; 32]),
            limits: Limits::default(),
            feerate: Feerate(500),
            least_feerate: Feerate::FLOOR,
            close_script: ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(b"hub")),
            level: Level::NEWEST,
            height: START,
            unix_ms: 1_800_000_000_000,
        }
    }

    pub fn env(&self) -> Env<'_> {
        Env {
            keys: &self.keys,
            limits: &self.limits,
            chain_hash: ChainHash::REGTEST,
            height: self.height,
            feerate: self.feerate,
            least_feerate: self.least_feerate,
            peak_feerate: Feerate::FLOOR,
            max_onions: usize::MAX,
            consent: &|_, _| Ok(()),
            level: self.level,
            unix_ms: self.unix_ms,
            may_pay: &|_| true,
            channel_with: &|_| None,
            close_script: &self.close_script,
        }
    }
}

/// One channel, with what the store holds for it and what it has sent.
pub struct End {
    pub channel: Channel,
    pub outbox: VecDeque<Vec<u8>>,
    pub notices: Vec<Notice>,
    /// Bytes of events, over the channel's life.
    pub logged: usize,
    image: Vec<u8>,
    log: Vec<Vec<u8>>,
    /// The durable notices since the image.
    expected: Vec<Notice>,
    /// Every commitment of the peer's that we signed.
    signed: Vec<Commitment>,
    /// The peer's messages that have had no logged effect.
    unsigned: Vec<Message>,
}

pub struct Hub {
    pub settings: Settings,
    pub ends: Vec<End>,
    /// Fails every forward with this, if set.
    pub refuse: Option<FailureCode>,
    pub refusals: Vec<Refusal>,
    outcomes: HashMap<Source, Outcome>,
    preimages: HashMap<Source, Preimage>,
}

pub fn image(channel: &Channel) -> Vec<u8> {
    postcard::to_stdvec(channel).unwrap()
}

impl End {
    pub fn new(channel: Channel) -> End {
        End {
            image: image(&channel),
            channel,
            outbox: VecDeque::new(),
            notices: Vec::new(),
            logged: 0,
            log: Vec::new(),
            expected: Vec::new(),
            signed: Vec::new(),
            unsigned: Vec::new(),
        }
    }

    pub fn checkpoint(&mut self) {
        (self.image, self.log, self.expected) = (image(&self.channel), Vec::new(), Vec::new());
    }

    /// What a standby has: it must be what the active has.
    fn replay(&self) -> Channel {
        let mut channel: Channel = postcard::from_bytes(&self.image).unwrap();
        let mut notices = Vec::new();
        for event in &self.log {
            channel.apply(&postcard::from_bytes(event).unwrap(), &mut notices);
        }
        assert_eq!(image(&channel), image(&self.channel));
        assert_eq!(notices, self.expected);
        channel
    }
}

impl Hub {
    pub fn new(settings: Settings, ends: Vec<End>) -> Hub {
        let (outcomes, preimages) = Default::default();
        Hub { settings, ends, refuse: None, refusals: Vec::new(), outcomes, preimages }
    }

    /// Lets one channel decide, then logs and sends what came of it.
    pub fn with<T>(
        &mut self,
        link: usize,
        decide: impl FnOnce(&mut Channel, &Env, &mut Effects) -> T,
    ) -> T {
        let (end, mut effects) = (&mut self.ends[link], Effects::default());
        let result = decide(&mut end.channel, &self.settings.env(), &mut effects);
        for event in &effects.events {
            let bytes = postcard::to_stdvec(event).unwrap();
            end.logged += bytes.len();
            end.log.push(bytes);
            if matches!(event, Event::Signed { .. }) {
                end.signed.extend(end.channel.remote_commitments(&self.settings.keys).pop());
            }
        }
        for notice in &effects.notices {
            if let Notice::Preimage { source, preimage, .. } = notice {
                self.preimages.insert(*source, *preimage);
                continue;
            }
            if let Notice::Resolved { source, outcome, .. } = notice {
                assert!(self.outcomes.insert(*source, outcome.clone()).is_none());
            }
            end.expected.push(notice.clone());
        }
        end.notices.extend(effects.notices);
        end.outbox.extend(effects.messages);
        result
    }

    /// Hands a message to a channel, and holds it to its promise to change nothing on an error.
    pub fn receive(&mut self, link: usize, message: Message) -> Result<(), Violation> {
        let (heard, before) = (message.clone(), self.ends[link].channel.unsigned_by_peer());
        let handled = self.with(link, |channel, env, effects| {
            let before = image(channel);
            channel.handle(env, message, effects).inspect_err(|_| {
                assert_eq!(image(channel), before);
                assert_eq!(
                    effects.events.len() + effects.messages.len() + effects.notices.len(),
                    0
                );
            })
        });
        let End { channel, unsigned, .. } = &mut self.ends[link];
        if before == 0 {
            unsigned.clear();
        }
        if channel.unsigned_by_peer() > before || matches!(heard, Message::UpdateFee(_)) {
            unsigned.push(heard);
        }
        handled
    }

    /// Signs for the wallet's coins in a splice, if one waits for that.
    pub fn sign_coins(&mut self, link: usize) {
        let Some(splice) = self.ends[link].channel.awaits_witnesses() else { return };
        let sign = |index| wallet::witness(&splice.transaction, index);
        let (txid, witnesses) = (splice.txid(), splice.inputs_of(Side::Local).map(sign).collect());
        self.with(link, |it, env, fx| it.witness_splice(env, txid, witnesses, fx)).unwrap();
    }

    fn unsettled(&self, link: usize) -> Vec<(Source, IncomingHtlc)> {
        let channel = &self.ends[link].channel;
        let open = channel.incoming().filter(|htlc| htlc.is_locked_in() && !htlc.is_settled());
        open.map(|htlc| (Source { channel: channel.key(), htlc: htlc.id }, htlc.clone())).collect()
    }

    /// Settles what came in on `link`, forwards to it, and signs.
    pub fn work(&mut self, link: usize) {
        self.sign_coins(link);
        for (source, htlc) in self.unsettled(link) {
            let known = self.preimages.get(&source).copied().map(Outcome::Fulfilled);
            let outcome = match htlc.route() {
                Some(Route::Reject(failure)) => Some(Outcome::Failed(failure.clone())),
                _ => known.or(self.outcomes.get(&source).cloned()),
            };
            if let Some(outcome) = outcome {
                let extras =
                    self.ends[1 - link].notices.iter().rev().find_map(|notice| match notice {
                        Notice::Preimage { source: it, extras, .. }
                        | Notice::Resolved { source: it, extras, .. }
                            if *it == source =>
                        {
                            Some(extras.clone())
                        }
                        _ => None,
                    });
                let extras = extras.unwrap_or_default();
                assert!(self.with(link, |channel, _, effects| {
                    channel.settle_with(htlc.id, outcome, &extras, effects)
                }));
                if self.ends[link].channel.awaits_revocation() {
                    self.with(link, |channel, env, effects| channel.reveal(env, htlc.id, effects));
                }
            }
        }
        for (source, htlc) in self.unsettled(1 - link) {
            let Some(Route::Forward { amount, expiry, onion, .. }) = htlc.route().cloned() else {
                continue;
            };
            let channel = &mut self.ends[link].channel;
            if self.outcomes.contains_key(&source) || channel.outgoing().any(|h| h.source == source)
            {
                continue;
            }
            let (hash, source_amount) = (htlc.hash, htlc.amount);
            let new = NewHtlc {
                source,
                source_amount,
                amount,
                hash,
                expiry,
                onion,
                extras: Default::default(),
            };
            let code = self.refuse.or_else(|| {
                let refusal = channel.offer(&self.settings.env(), new).err();
                let refusal = refusal.filter(|&refusal| refusal != Refusal::Busy)?;
                self.refusals.push(refusal);
                Some(refusal.code(amount))
            });
            // LDK does not read the update.
            let failure = code.map(|code| Failure::WithUpdate(code, vec![1; 138]));
            self.outcomes.extend(failure.map(|failure| (source, Outcome::Failed(failure))));
        }
        self.with(link, |channel, env, effects| channel.sign(env, effects));
    }

    /// Replaces every channel with a standby's copy, and loses all that was not logged or sent.
    pub fn take_over(&mut self, restore_onions: bool) {
        self.preimages.clear();
        for end in &mut self.ends {
            end.channel = end.replay();
            end.outbox.clear();
        }
        if restore_onions {
            self.restore_onions();
        }
    }

    /// Replaces every channel with a standby's copy that goes on with the same connection.
    pub fn carry_on(&mut self) {
        for link in 0..self.ends.len() {
            let end = &mut self.ends[link];
            let standby = end.replay();
            let lost = std::mem::replace(&mut end.channel, standby);
            end.channel.carry_on();
            lost.footing().into_iter().for_each(|it| end.channel.restore_footing(it));
            lost.revealed().for_each(|id| end.channel.note_revealed(id));
            for message in std::mem::take(&mut end.unsigned) {
                if lost.unsigned_by_peer() > 0 {
                    self.receive(link, message).unwrap();
                }
            }
        }
    }

    fn restore_onions(&mut self) {
        for link in 0..2 {
            for (source, htlc) in self.unsettled(1 - link) {
                let channel = &mut self.ends[link].channel;
                let needy = channel.outgoing().find(|h| h.source == source && h.needs_onion());
                if let (Some(id), Some(Route::Forward { onion, .. })) =
                    (needy.map(|htlc| htlc.id), htlc.route())
                {
                    channel.restore_onion(id, onion.clone());
                }
            }
        }
    }

    /// Every HTLC output of every revoked commitment can be rebuilt from what a penalty is given.
    pub fn assert_can_punish(&self, link: usize) {
        let End { channel, notices, signed, .. } = &self.ends[link];
        let mut records = channel.unretired_htlcs();
        records.extend(notices.iter().filter_map(|notice| match notice {
            Notice::Retired(record) => Some(*record),
            _ => None,
        }));
        let unrevoked = channel.remote_commitments(&self.settings.keys)[0].number;
        let secrets = self.settings.keys.channel(channel.key());
        for commitment in signed {
            let number = channel.terms().commitment_number(&commitment.transaction).unwrap();
            assert_eq!(number, commitment.number);
            let secret = channel.revocation_secret(number);
            assert_eq!(secret.is_some(), number < unrevoked);
            let Some(point) = secret.as_ref().map(curve::public_key) else { continue };
            let keys = CommitmentKeys::remote(
                &Keyring::new(channel.terms(), channel.funding(), &secrets),
                point,
                true,
            );
            let mut rebuilt: Vec<_> = (records.iter())
                .filter(|record| (record.first..=record.last).contains(&number))
                .map(|record| {
                    let offered = record.direction == Direction::Incoming;
                    htlc_script(&keys, offered, &record.hash160, record.expiry)
                })
                .collect();
            let mut actual: Vec<_> =
                commitment.htlcs.iter().map(|out| out.script.clone()).collect();
            rebuilt.sort();
            actual.sort();
            assert_eq!(rebuilt, actual, "commitment {number}");
        }
    }
}
