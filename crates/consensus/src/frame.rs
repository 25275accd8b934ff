//! What members send each other.
//!
//! Raft's messages are copied into types of our own, so that no protobuf is ever parsed.

use bytes::Bytes;
use picket_kv::{Generation, MemberId, Members, PerMember, Phase, Voters};
use raft::prelude::{Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::comparison::Sample;
use crate::disk::raft_id;
use crate::doubt::Word;
use crate::lineage::Origin;
use crate::pact::Pledge;
use crate::recovery::{Answer, Question, Standing};
use crate::settings::Ticks;
use crate::transfer::Part;
use crate::{CrashVector, Entry, LogId};

/// One message of a session. Its keys and values come to at most
/// [`Settings::frame_bytes`](crate::Settings::frame_bytes) and one largest transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame(pub(crate) Body, pub(crate) Sender, pub(crate) Option<Origin>);

/// What a frame says of the process that sent it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Sender {
    /// Never sent. It keeps the next one's number.
    Unknown,
    /// One of three founders that knows of no change.
    OfThree(Word),
    /// Any other, with the last voters in its log.
    Named(Word, CrashVector, Generation, Voters),
}

impl Sender {
    /// Its machine, and who counts by its log.
    pub fn seat(&self) -> (Generation, Voters) {
        match *self {
            Self::Named(.., generation, voters) => (generation, voters),
            _ => (Generation::default(), Voters::founding(Members::THREE)),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// The first of a session. It says that the sender has ended the one before.
    Hello,
    Ask(Question),
    Tell(Answer),
    Report(Report),
    Raft(RaftMessage),
    /// A client's write, for the leader of this term only.
    Propose {
        term: u64,
        data: Bytes,
    },
    /// Asks the leader for the lead.
    Lead,
    Part(Part),
    /// Asks for another part of an image.
    NextPart,
}

/// What a member tells another several times a second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub phase: Phase,
    pub standing: Standing,
    pub is_leaving: bool,
    pub sync_ticks: Ticks,
    pub missing: Missing,
    pub pledge: Pledge,
    pub sample: Sample,
    /// Whether a quorum without the receiver has the sender's state.
    pub agrees_with_quorum: bool,
}

/// For how long those have been silent that are missing, among the members outside a session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Missing {
    None,
    /// Of three members.
    Third(Ticks),
    Each(PerMember<Option<Ticks>>),
}

impl Missing {
    /// `id` is neither the sender nor the receiver.
    pub fn of(self, id: MemberId) -> Option<Ticks> {
        match self {
            Self::None => None,
            Self::Third(silence) => Some(silence),
            Self::Each(silences) => silences[id.index()],
        }
    }
}

/// The kinds of Raft message that travel, in the order of their numbers on the wire.
const KINDS: [MessageType; 11] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgTimeoutNow,
    MessageType::MsgReadIndex,
    MessageType::MsgReadIndexResp,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: u8,
    term: u64,
    log: LogId,
    commit: LogId,
    entries: Vec<Entry>,
    /// The hint that goes with a rejection.
    reject: Option<u64>,
    context: Bytes,
}

impl RaftMessage {
    pub fn pack(message: Message) -> Self {
        let kind = KINDS.iter().position(|kind| *kind == message.msg_type);
        Self {
            kind: kind.expect("no other kind is sent") as u8,
            term: message.term,
            log: LogId { term: message.log_term, index: message.index },
            commit: LogId { term: message.commit_term, index: message.commit },
            entries: message.entries.iter().map(Entry::from).collect(),
            reject: message.reject.then_some(message.reject_hint),
            context: message.context,
        }
    }

    pub fn unpack(self, from: MemberId, to: MemberId) -> Option<Message> {
        Some(Message {
            msg_type: *KINDS.get(usize::from(self.kind))?,
            from: raft_id(from),
            to: raft_id(to),
            term: self.term,
            log_term: self.log.term,
            index: self.log.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            entries: self.entries.into_iter().map(Into::into).collect(),
            reject: self.reject.is_some(),
            reject_hint: self.reject.unwrap_or(0),
            context: self.context,
            ..Message::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::encode;

    /// Members of two releases exchange them during a rolling upgrade.
    #[test]
    fn frames_have_their_golden_bytes() {
        picket_golden::check::<Frame>(include_str!("../golden/frames.txt"));
    }

    #[test]
    fn a_frame_that_ends_early_is_an_error() {
        let body = Body::Propose { term: 7, data: "write".into() };
        let whole = encode(&Frame(body, Sender::OfThree(Word::default()), Some(Origin::Author(9))));
        assert_eq!(*whole, *b"\x05\x07\x05write\x01\0\0\0\0\0\x01\0\x09");
        let is_read = |length: &usize| postcard::from_bytes::<Frame>(&whole[..*length]).is_ok();
        assert_eq!(Vec::from_iter((0..=whole.len()).filter(is_read)), [whole.len()]);
    }
}
