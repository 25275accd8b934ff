//! The way of a message between a connection and LDK: recorded, put to the script, and followed.

use std::time::Instant;

use lightning::ln::msgs::RoutingMessageHandler;
use lightning::ln::types::ChannelId;

use super::Peer;
use crate::witness::Numbering;
use crate::{ChannelIndex, Content, Direction, Event, Message, Outgoing, Received, Step, Verdict};

/// A `revoke_and_ack` on its way out. It answers the node's `signatures`-th signature.
pub(super) struct Revocation {
    channel: ChannelIndex,
    signatures: u64,
}

/// Messages that a script has stopped, and those behind them.
#[derive(Default)]
pub(super) struct Withheld {
    to_node: Vec<Message>,
    from_node: Vec<(Message, Instant)>,
}

fn slots_named_by(message: &Message) -> Option<(ChannelId, u16)> {
    Some(match message {
        Message::OpenChannel(it) => {
            (it.common_fields.temporary_channel_id, it.common_fields.max_accepted_htlcs)
        }
        Message::AcceptChannel(it) => {
            (it.common_fields.temporary_channel_id, it.common_fields.max_accepted_htlcs)
        }
        _ => return None,
    })
}

impl Peer {
    fn channel_of(&self, message: &Message) -> Option<ChannelIndex> {
        self.by_id.get(&message.channel_id()?).copied()
    }

    fn report_wire(&self, serial: u32, direction: Direction, said: Option<&Message>, at: Instant) {
        if self.shared().options.reports_wire {
            let (connection, host) = (self.connection_id(serial), self.connections[&serial].host);
            let bytes = said.map(Message::to_wire).unwrap_or_default();
            self.observe_at(at, Event::Wire { connection, host, direction, bytes });
        }
    }

    /// Reports a message from the node, or bytes that made none, on any connection.
    pub(super) fn record(&mut self, serial: u32, message: Option<&Message>, arrived: Instant) {
        self.report_wire(serial, Direction::FromNode, message, arrived);
        let channel = message.and_then(|message| self.channel_of(message));
        let connection = self.connections.get_mut(&serial).expect("it is being read");
        let numbered = channel.and_then(|index| {
            Some((
                &mut self.channels.get_mut(&index)?.witness,
                connection.numbering.get_mut(&index)?,
            ))
        });
        let content = match (message, numbered) {
            (None, _) => Content::Transport,
            (Some(Message::CommitmentSigned(signed)), Some((witness, numbering))) => {
                Content::Signature { commitment: witness.signature(numbering, signed) }
            }
            (Some(Message::RevokeAndACK(revoked)), Some((witness, numbering))) => {
                Content::Revocation { commitment: witness.revocation(numbering, revoked) }
            }
            (Some(Message::UpdateAddHTLC(add)), _) => Content::Add {
                htlc_id: add.htlc_id,
                payment: self.context.shared.payment(&add.payment_hash).map(|payment| payment.id),
            },
            (Some(Message::UpdateFulfillHTLC(end)), _) => Content::Fulfill { htlc_id: end.htlc_id },
            (Some(Message::UpdateFailHTLC(end)), _) => Content::Fail { htlc_id: end.htlc_id },
            (Some(Message::UpdateFailMalformedHTLC(end)), _) => {
                Content::Fail { htlc_id: end.htlc_id }
            }
            (Some(Message::ErrorMessage(error)), _) => Content::Error(error.data.clone()),
            (Some(Message::WarningMessage(warning)), _) => Content::Warning(warning.data.clone()),
            (Some(other), _) => Content::Other(other.kind()),
        };
        if let (Some(Message::FundingSigned(_)), Some(index)) = (message, channel) {
            connection.numbering.insert(index, Numbering::AFTER_FUNDING);
        }
        let host = connection.host;
        let received = Received { connection: self.connection_id(serial), host, channel, content };
        self.observe_at(arrived, Event::Received(received));
    }

    pub(super) fn heard(&mut self, serial: u32, message: Message, arrived: Instant) {
        self.record(serial, Some(&message), arrived);
        if self.current == Some(serial) {
            self.screen_inbound(message, arrived);
        }
    }

    fn verdict(&mut self, direction: Direction, message: &mut Message) -> Verdict {
        self.script.as_mut().map_or(Verdict::Pass, |script| script(direction, message))
    }

    fn screen_inbound(&mut self, mut message: Message, arrived: Instant) {
        let Some(connection) = self.current_mut() else { return };
        let verdict = match connection.withheld.from_node.is_empty() {
            true => self.verdict(Direction::FromNode, &mut message),
            false => Verdict::Withhold,
        };
        match (verdict, self.current_mut()) {
            (Verdict::Pass, _) => self.deliver(message, arrived),
            (Verdict::Withhold, Some(current)) => {
                current.withheld.from_node.push((message, arrived))
            }
            (Verdict::HangUp, _) => self.disconnect(),
            _ => {}
        }
    }

    fn screen_outbound(&mut self, mut message: Message) {
        let Some(connection) = self.current_mut() else { return };
        let verdict = match connection.withheld.to_node.is_empty() {
            true => self.verdict(Direction::ToNode, &mut message),
            false => Verdict::Withhold,
        };
        match (verdict, self.current_mut()) {
            (Verdict::Pass, _) => self.transmit(message),
            (Verdict::Withhold, Some(current)) => current.withheld.to_node.push(message),
            (Verdict::HangUp, _) => self.disconnect(),
            _ => {}
        }
    }

    /// Lets the first withheld message of each direction go, and puts the rest to the script.
    pub fn resume(&mut self) {
        let Some(connection) = self.current_mut() else { return };
        let Withheld { to_node, from_node } = std::mem::take(&mut connection.withheld);
        let (mut to_node, mut from_node) = (to_node.into_iter(), from_node.into_iter());
        if let Some((message, arrived)) = from_node.next() {
            self.deliver(message, arrived);
        }
        if let Some(message) = to_node.next() {
            self.transmit(message);
        }
        from_node.for_each(|(message, arrived)| self.screen_inbound(message, arrived));
        to_node.for_each(|message| self.screen_outbound(message));
    }

    /// Gives LDK a message, and notes what it means for the payments on its channel.
    fn deliver(&mut self, message: Message, arrived: Instant) {
        let index = self.channel_of(&message);
        self.note_blinded_failure(&message);
        let mut covered = Vec::new();
        if let Some((index, channel)) = index.and_then(|i| Some((i, self.channels.get_mut(&i)?))) {
            match &message {
                Message::UpdateAddHTLC(add) => {
                    let payment = self.context.shared.payment(&add.payment_hash);
                    channel
                        .unsigned_arrivals
                        .extend(payment.map(|it| (it.id, add.htlc_id, add.amount_msat)));
                }
                Message::CommitmentSigned(_) => {
                    let last_round =
                        channel.signed_at.replace(arrived).zip(channel.revoked_at.take());
                    let arrivals = channel.unsigned_arrivals.drain(..);
                    covered.extend(arrivals.map(|(payment, htlc_id, amount_msat)| {
                        (
                            payment,
                            Step::Arrived { channel: index, htlc_id, amount_msat, last_round },
                        )
                    }));
                    channel.offers.signature_received();
                }
                Message::RevokeAndACK(_) => channel.offers.revocation_received(),
                Message::ChannelReestablish(_) | Message::FundingSigned(_) => {
                    channel.is_live = true
                }
                _ => {}
            }
        }
        for (payment, step) in covered {
            self.observe_at(arrived, Event::Payment(payment, step));
        }
        self.slots_named.extend(slots_named_by(&message));
        self.terms_changed |= matches!(message, Message::ChannelUpdate(_));
        self.terms_changed |=
            !self.has_announced && matches!(message, Message::ChannelReestablish(_));
        let node_id = self.node_id();
        message.deliver(node_id, &self.stir().manager);
    }

    /// Sends what LDK says on the current connection. Without one, LDK says it again later.
    pub(super) fn say(&mut self, output: Outgoing) {
        for mut message in output.messages {
            if let Message::UpdateAddHTLC(add) = &mut message {
                self.blind(add);
            }
            self.note_outbound(&message);
            self.screen_outbound(message);
        }
        if output.hang_up {
            self.disconnect();
        }
    }

    fn note_outbound(&mut self, message: &Message) {
        let numbering = match (message, &self.ldk.gossip) {
            (Message::UpdateAddHTLC(add), _) => return self.offered(add),
            (Message::ChannelAnnouncement(own), Some(gossip)) => {
                return drop(gossip.handle_channel_announcement(None, own));
            }
            (Message::FundingSigned(_), _) => Numbering::AFTER_FUNDING,
            // Zero is LDK's way to ask for a force close, and resumes nothing.
            (Message::ChannelReestablish(ours), _) if ours.next_local_commitment_number > 0 => {
                Numbering::after(ours)
            }
            _ => return,
        };
        if let (Some(index), Some(current)) = (self.channel_of(message), self.current_mut()) {
            current.numbering.insert(index, numbering);
        }
    }

    /// Sends a message on the current connection, past the script.
    pub fn transmit(&mut self, message: Message) {
        if let Some(serial) = self.current {
            self.report_wire(serial, Direction::ToNode, Some(&message), Instant::now());
        }
        let revocation = matches!(message, Message::RevokeAndACK(_)).then(|| {
            let channel = self.channel_of(&message)?;
            Some(Revocation { channel, signatures: self.channels[&channel].offers.signatures() })
        });
        if let Some(current) = self.current_mut()
            && let Some(session) = &mut current.session
        {
            session.send(message);
            current.unsent.get_or_insert_default().extend(revocation.flatten());
        }
    }

    pub(super) fn revocation_written(&mut self, revocation: Revocation, at: Instant) {
        let Some(channel) = self.channels.get_mut(&revocation.channel) else { return };
        channel.revoked_at = Some(at);
        for payment in channel.offers.revocation_written(revocation.signatures) {
            self.observe_at(at, Event::Payment(payment, Step::LockedIn));
        }
    }

    /// Tells the node the peer's alias and address, once, on a connection that has asked for gossip.
    pub(super) fn announce(&mut self) {
        if self.has_announced {
            return;
        }
        let address = self.shared().identity(self.index).address;
        let mut alias = [0; 32];
        alias.iter_mut().zip(self.spec.alias.bytes()).for_each(|(slot, byte)| *slot = byte);
        let features = self.ldk.manager.node_features();
        if let Some(current) = self.current_mut()
            && let Some(session) = &mut current.session
        {
            let was_asked = session.announce(features, alias, address);
            current.unsent.get_or_insert_default();
            self.has_announced = was_asked;
        }
    }
}
