//! Takes each message from a peer to its channel, and answers a bad one as the BOLTs ask.

use picket_channel::{Channel, ChannelId, ChannelKey, DecodeError, Message, NodeId, Violation};
use picket_sabotage::sabotaged;

use super::Shard;
use super::notes::Heard;
use crate::doubt::Certainty;
use crate::{Link, Stale};

impl Shard {
    /// Takes in one message from a connected peer, with its two-byte type.
    pub fn handle_message(&mut self, peer: NodeId, bytes: &[u8]) {
        if self.session(peer).is_none() {
            // We have hung up, and this was already on its way.
            return;
        } else if self.trial.is_some() {
            return self.overhear(peer, bytes).unwrap_or_default();
        }
        let handled = match self.decode_from(peer, bytes) {
            Ok(message) => return self.dispatch(peer, self.hear(message, bytes)),
            Err(DecodeError::OtherType(picket_channel::onion_message::KIND)) => {
                return self.take_onion_message(peer, &bytes[2..]);
            }
            Err(DecodeError::OtherType(super::feerates::PONG)) => return self.take_pong(peer),
            Err(DecodeError::OtherType(kind)) => self.handle_gossip(peer, kind, &bytes[2..]),
            Err(error) => match self.channel_named_by(peer, bytes) {
                Some(key) => return self.refuse_malformed(peer, key, &error),
                None => Err(error),
            },
        };
        match handled {
            Ok(()) => {}
            Err(DecodeError::OtherType(kind)) if kind % 2 == 1 => {}
            Err(error) => self.disconnect(peer, ChannelId::ALL, &error.to_string()),
        }
    }

    fn channel_named_by(&self, peer: NodeId, bytes: &[u8]) -> Option<ChannelKey> {
        self.peers.contacts[&peer].channels.get(&picket_channel::channel_named_by(bytes)?).copied()
    }

    fn refuse_malformed(&mut self, peer: NodeId, key: ChannelKey, error: &DecodeError) {
        self.take_in_unread(key);
        if self.session(peer).is_some() {
            self.refuse_message(peer, key, &error.to_string());
        }
    }

    pub(super) fn dispatch(&mut self, peer: NodeId, Heard { message, note }: Heard) {
        let id = message.channel_id();
        let key = self.peers.contacts[&peer].channels.get(&id).copied();
        match (message, key) {
            (Message::Warning(warning), Some(key)) => {
                if self.channel(key).is_some_and(Channel::is_pausing) {
                    self.decide(key, |channel, _, fx| channel.splice_warned(&warning.data, fx));
                }
                self.note_warning(peer, key, &warning.data);
                if self.channel(key).is_some_and(|it| it.is_closed() || it.is_shutting_down()) {
                    self.decide(key, Channel::raise_close);
                }
                self.retry_refuted(peer, key);
            }
            (Message::Warning(warning), None) => {
                tracing::debug!(%peer, channel = %id, text = ?warning.data, "a peer warned");
            }
            (error @ Message::Error(_), _) if id == ChannelId::ALL => {
                self.openings.abandon(peer);
                for key in self.channels_with(peer) {
                    self.receive(peer, key, Heard { message: error.clone(), note: None });
                }
            }
            // Its id is a temporary one, so it must not reach a channel that happens to share it.
            (Message::OpenChannel(open), _) => self.accept_channel(peer, id, &open),
            (message, Some(key)) => self.receive(peer, key, Heard { message, note }),
            (message, None) => self.continue_opening(peer, id, message),
        }
    }

    pub(super) fn deliver(&mut self, peer: NodeId, key: ChannelKey, mut heard: Heard) {
        let (update, mut message) = (heard.update(), heard.message);
        if let Message::RemoveHtlc { outcome, extras, .. } = &mut message {
            self.fit_failure(key, outcome, extras);
        }
        match self.hear_first(key, &message) {
            Ok(true) => {}
            Ok(false) => return,
            Err(violation) => {
                // Parked, it is not named on this connection either.
                self.decide(key, |channel, _, _| channel.park());
                return self.answer_violation(peer, key, violation);
            }
        }
        if matches!(&message, Message::ChannelReady(ready) if self.is_spare_alias(key, ready))
            || matches!(&message, Message::Splice(_, it) if self.declines_splice(key, it))
        {
            return;
        }
        let is_reestablish = matches!(message, Message::Reestablish(_));
        if let Message::Error(error) = &message {
            self.note_error(peer, key, &error.data);
        } else if self.channel(key).is_some_and(Channel::is_unnamed) {
            self.name_channel(key);
        }
        if is_reestablish || matches!(message, Message::Shutdown(_)) {
            self.choose_way_to_close(key);
        }
        if sabotaged("broadcast_revoked") && matches!(message, Message::CommitmentSigned(_)) {
            let mut stale = self.state.links[&key].channel.clone();
            stale.force_close(&mut Default::default());
            self.turn.output.chain.push(picket_onchain::ToChain::Enforce(Box::new(stale)));
        }
        if sabotaged("close_on_reconnect") && is_reestablish {
            self.force_close(key, "the peer reconnected");
        }
        if is_reestablish {
            self.show_refuted_state(peer, key);
        }
        let lacks_signatures =
            matches!(&message, Message::Reestablish(it) if self.asks_for_signatures(key, it));
        let is_withheld = self.state.link(key).is_some_and(Link::is_close_withheld);
        let is_shutdown = matches!(message, Message::Shutdown(_));
        let handle = |shard: &mut Self| {
            shard.decide(key, |channel, env, effects| {
                if let (Message::Reestablish(theirs), true) = (&message, is_withheld) {
                    channel.check_agreement(env, theirs)?;
                }
                channel.handle(env, message, effects)
            })
        };
        let handled = match is_shutdown {
            true => self.explaining(key, "the peer asked to close the channel", handle),
            false => handle(self),
        };
        if let Some(link) = self.state.link(key) {
            self.unsigned.follow(&link.channel, update.filter(|_| matches!(handled, Some(Ok(())))));
        }
        match handled {
            Some(Ok(())) if is_reestablish => {
                self.decide(key, |channel, _, _| channel.expect_repetition());
                self.peer_agreed(key);
                self.channel_reestablished(key);
                if lacks_signatures {
                    self.repeat_signatures(key);
                }
            }
            None | Some(Ok(())) => {}
            Some(Err(violation)) => {
                if is_shutdown {
                    // It has crossed our `stfu`, and would again on the next connection.
                    let reason = "the peer is closing the channel";
                    self.decide(key, |channel, _, fx| channel.withdraw_splice(reason, fx));
                }
                self.answer_violation(peer, key, violation)
            }
        }
    }

    fn answer_violation(&mut self, peer: NodeId, key: ChannelKey, violation: Violation) {
        let id = self.state.links[&key].channel.id();
        match violation {
            Violation::Decline(reason) => self.decline(peer, key, &reason),
            Violation::Warn(reason) => self.refuse_message(peer, key, &reason),
            Violation::Fail(reason) if self.is_resumed(peer) => {
                self.disconnect(peer, id, &reason);
            }
            Violation::Fail(reason) if self.state.links[&key].is_in_doubt() => {
                self.hold_back_close(peer, key, reason);
            }
            Violation::Fail(reason) if self.state.links[&key].is_on_probation() => {
                self.refuse_message(peer, key, &reason);
            }
            Violation::Fail(reason) => self.force_close(key, &reason),
            Violation::ClaimedBehind(reason) => {
                tracing::error!(%peer, channel = %id, reason, "stopped a channel");
                self.decide(key, |channel, _, effects| channel.stop(effects));
            }
            Violation::ProvenBehind { .. }
                if self.state.links[&key].certainty == Certainty::AsImported =>
            {
                self.give_up_refuted(key);
            }
            proof @ Violation::ProvenBehind { revoked, .. } => {
                let reason = format!("on channel {id}, {proof}");
                self.turn.output.halt =
                    Some(Stale { channel: key, reached: revoked.next(), reason });
            }
        }
    }
}
