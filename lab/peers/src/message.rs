//! The messages between a peer and the node, as LDK decodes them.

use bitcoin::secp256k1::PublicKey;
use lightning::io;
use lightning::ln::msgs::{
    self, ChannelMessageHandler, DecodeError, ErrorAction, MessageSendEvent,
};
use lightning::ln::types::ChannelId;
use lightning::ln::wire::Type;
use lightning::util::ser::{LengthReadable, Writeable, Writer};

macro_rules! messages {
    ($($name:ident = $kind:literal),*) => {
        /// One message, in either direction.
        #[derive(Clone, Debug, PartialEq)]
        pub enum Message {
            $(
                #[doc = concat!("LDK's `", stringify!($name), "`.")]
                $name(Box<msgs::$name>),
            )*
            /// Any type, and any bytes after it.
            Raw(u16, Vec<u8>),
        }

        $(impl From<msgs::$name> for Message {
            fn from(message: msgs::$name) -> Self {
                Self::$name(Box::new(message))
            }
        })*

        impl Message {
            /// Reads a message that starts with its type.
            pub fn from_wire(bytes: &[u8]) -> Result<Self, DecodeError> {
                let (kind, mut body) = bytes.split_first_chunk().ok_or(DecodeError::ShortRead)?;
                Ok(match u16::from_be_bytes(*kind) {
                    $($kind => msgs::$name::read_from_fixed_length_buffer(&mut body)?.into(),)*
                    kind => Self::Raw(kind, body.to_vec()),
                })
            }
        }

        impl Type for Message {
            fn type_id(&self) -> u16 {
                match self {
                    $(Self::$name(_) => $kind,)*
                    Self::Raw(kind, _) => *kind,
                }
            }
        }

        impl Writeable for Message {
            fn write<W: Writer>(&self, writer: &mut W) -> Result<(), io::Error> {
                match self {
                    $(Self::$name(message) => msgs::$name::write(message, writer),)*
                    Self::Raw(_, bytes) => writer.write_all(bytes),
                }
            }
        }
    };
}

messages! {
    WarningMessage = 1, ErrorMessage = 17, Ping = 18,
    OpenChannel = 32, AcceptChannel = 33, FundingCreated = 34, FundingSigned = 35,
    ChannelReady = 36, Shutdown = 38, ClosingSigned = 39,
    UpdateAddHTLC = 128, UpdateFulfillHTLC = 130, UpdateFailHTLC = 131, CommitmentSigned = 132,
    RevokeAndACK = 133, UpdateFee = 134, UpdateFailMalformedHTLC = 135, ChannelReestablish = 136,
    ChannelAnnouncement = 256, NodeAnnouncement = 257, ChannelUpdate = 258,
    AnnouncementSignatures = 259
}

impl Message {
    /// Its type on the wire.
    pub fn kind(&self) -> u16 {
        Type::type_id(self)
    }

    /// Its type and its body.
    pub fn to_wire(&self) -> Vec<u8> {
        [&self.kind().to_be_bytes()[..], &self.encode()].concat()
    }

    /// The funded channel that it names, if it names one.
    pub fn channel_id(&self) -> Option<ChannelId> {
        Some(match self {
            Self::FundingSigned(message) => message.channel_id,
            Self::ChannelReady(message) => message.channel_id,
            Self::Shutdown(message) => message.channel_id,
            Self::ClosingSigned(message) => message.channel_id,
            Self::UpdateAddHTLC(message) => message.channel_id,
            Self::UpdateFulfillHTLC(message) => message.channel_id,
            Self::UpdateFailHTLC(message) => message.channel_id,
            Self::UpdateFailMalformedHTLC(message) => message.channel_id,
            Self::UpdateFee(message) => message.channel_id,
            Self::CommitmentSigned(message) => message.channel_id,
            Self::RevokeAndACK(message) => message.channel_id,
            Self::ChannelReestablish(message) => message.channel_id,
            Self::AnnouncementSignatures(message) => message.channel_id,
            Self::ErrorMessage(message) => message.channel_id,
            _ => return None,
        })
    }

    /// Hands it to LDK's channel manager.
    pub fn deliver(self, from: PublicKey, to: &impl ChannelMessageHandler) {
        match self {
            Self::OpenChannel(message) => to.handle_open_channel(from, &message),
            Self::AcceptChannel(message) => to.handle_accept_channel(from, &message),
            Self::FundingCreated(message) => to.handle_funding_created(from, &message),
            Self::FundingSigned(message) => to.handle_funding_signed(from, &message),
            Self::ChannelReady(message) => to.handle_channel_ready(from, &message),
            Self::Shutdown(message) => to.handle_shutdown(from, &message),
            Self::ClosingSigned(message) => to.handle_closing_signed(from, &message),
            Self::UpdateAddHTLC(message) => to.handle_update_add_htlc(from, &message),
            Self::UpdateFulfillHTLC(message) => to.handle_update_fulfill_htlc(from, *message),
            Self::UpdateFailHTLC(message) => to.handle_update_fail_htlc(from, &message),
            Self::UpdateFailMalformedHTLC(message) => {
                to.handle_update_fail_malformed_htlc(from, &message)
            }
            Self::UpdateFee(message) => to.handle_update_fee(from, &message),
            Self::CommitmentSigned(message) => to.handle_commitment_signed(from, &message),
            Self::RevokeAndACK(message) => to.handle_revoke_and_ack(from, &message),
            Self::ChannelReestablish(message) => to.handle_channel_reestablish(from, &message),
            Self::AnnouncementSignatures(message) => {
                to.handle_announcement_signatures(from, &message)
            }
            Self::ChannelUpdate(message) => to.handle_channel_update(from, &message),
            Self::ErrorMessage(message) => to.handle_error(from, &message),
            Self::ChannelAnnouncement(_)
            | Self::NodeAnnouncement(_)
            | Self::WarningMessage(_)
            | Self::Ping(_)
            | Self::Raw(..) => {}
        }
    }
}

/// What LDK's channel manager wants done on one connection.
#[derive(Debug)]
pub struct Outgoing {
    /// The other end, or `None` for gossip that is meant for everyone.
    pub to: Option<PublicKey>,
    /// The messages, in order.
    pub messages: Vec<Message>,
    /// Whether to close the connection after them.
    pub hang_up: bool,
}

impl From<MessageSendEvent> for Outgoing {
    fn from(event: MessageSendEvent) -> Self {
        use MessageSendEvent as Send;
        let one = |to, message| (Some(to), vec![message]);
        let mut hang_up = false;
        let (to, messages) = match event {
            Send::SendOpenChannel { node_id, msg } => one(node_id, msg.into()),
            Send::SendAcceptChannel { node_id, msg } => one(node_id, msg.into()),
            Send::SendFundingCreated { node_id, msg } => one(node_id, msg.into()),
            Send::SendFundingSigned { node_id, msg } => one(node_id, msg.into()),
            Send::SendChannelReady { node_id, msg } => one(node_id, msg.into()),
            Send::SendShutdown { node_id, msg } => one(node_id, msg.into()),
            Send::SendClosingSigned { node_id, msg } => one(node_id, msg.into()),
            Send::SendRevokeAndACK { node_id, msg } => one(node_id, msg.into()),
            Send::SendChannelReestablish { node_id, msg } => one(node_id, msg.into()),
            Send::SendAnnouncementSignatures { node_id, msg } => one(node_id, msg.into()),
            Send::SendChannelUpdate { node_id, msg } => one(node_id, msg.into()),
            Send::SendChannelAnnouncement { node_id, msg, update_msg } => {
                (Some(node_id), vec![msg.into(), update_msg.into()])
            }
            Send::BroadcastChannelAnnouncement { msg, update_msg } => {
                (None, [msg.into()].into_iter().chain(update_msg.map(Into::into)).collect())
            }
            Send::BroadcastChannelUpdate { msg } => (None, vec![msg.into()]),
            Send::UpdateHTLCs { node_id, updates, .. } => {
                let mut messages = Vec::new();
                messages.extend(updates.update_fulfill_htlcs.into_iter().map(Message::from));
                messages.extend(updates.update_fail_htlcs.into_iter().map(Message::from));
                messages.extend(updates.update_fail_malformed_htlcs.into_iter().map(Message::from));
                messages.extend(updates.update_add_htlcs.into_iter().map(Message::from));
                messages.extend(updates.update_fee.map(Message::from));
                messages.extend(updates.commitment_signed.into_iter().map(Message::from));
                (Some(node_id), messages)
            }
            Send::HandleError { node_id, action } => {
                hang_up = matches!(
                    action,
                    ErrorAction::DisconnectPeer { .. }
                        | ErrorAction::DisconnectPeerWithWarning { .. }
                );
                let message = match action {
                    ErrorAction::DisconnectPeer { msg } => msg.map(Message::from),
                    ErrorAction::SendErrorMessage { msg } => Some(msg.into()),
                    ErrorAction::DisconnectPeerWithWarning { msg }
                    | ErrorAction::SendWarningMessage { msg, .. } => Some(msg.into()),
                    _ => None,
                };
                (Some(node_id), message.into_iter().collect())
            }
            // The rest answer features that nothing in the lab starts: splices and peer storage.
            _ => (None, Vec::new()),
        };
        Self { to, messages, hang_up }
    }
}
