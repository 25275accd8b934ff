//! The data of an entry of the Raft log.

use bytes::Bytes;
use picket_format::Level;
use picket_kv::{Txn, Voters};
use serde::{Deserialize, Serialize};

/// Tells the process that took a call which entry or read is that call's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tag {
    pub incarnation: u64,
    pub serial: u64,
}

/// One write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Command {
    pub tag: Tag,
    /// It travels with the transaction, so that members with different quotas stay alike.
    pub room_bytes: u64,
    pub txn: Txn,
}

/// A stored format: a new variant goes at the end.
#[derive(Serialize, Deserialize)]
enum Data {
    /// As it is proposed. In a log of level 1, its author follows in eight bytes, unless that ran 0.5.0.
    Bare(Command),
    /// With the [incarnation](crate::Settings::incarnation) of the leader that appended it.
    Authored(u64, Command),
    /// The same once the members have changed. So the end of a log tells who counts, whatever is unread.
    Rostered(Voters, u64, Command),
}

/// How [`Data`] begins.
#[derive(Deserialize)]
enum Opening {
    Bare,
    Authored,
    Rostered(Voters),
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("it has no map or sequence of unknown length").into()
}

impl Command {
    pub fn into_proposal(self) -> Bytes {
        encode(&Data::Bare(self))
    }

    pub fn into_entry(self, author: u64, level: Level, voters: Voters) -> Bytes {
        let data = match level >= Level::TWO {
            _ if voters.version > 0 => encode(&Data::Rostered(voters, author, self)),
            true => encode(&Data::Authored(author, self)),
            false => encode(&(Data::Bare(self), author.to_be_bytes())),
        };
        // The log keeps it, and counts only its length.
        Vec::from(data).into_boxed_slice().into()
    }

    /// Reads a proposal or an entry, and its author if it names one.
    pub fn decode(data: &[u8]) -> Option<(Self, Option<u64>)> {
        Some(match postcard::take_from_bytes(data).ok()? {
            (Data::Bare(command), rest) => (command, rest.try_into().ok().map(u64::from_be_bytes)),
            (Data::Authored(author, command) | Data::Rostered(_, author, command), _) => {
                (command, Some(author))
            }
        })
    }
}

/// The leader that appended an entry's data, unless that ran 0.5.0.
pub(crate) fn author(data: &[u8]) -> Option<u64> {
    Command::decode(data)?.1
}

/// Who counts from the entry with this data on, unless the founders do.
pub(crate) fn voters(data: &[u8]) -> Option<Voters> {
    match postcard::take_from_bytes(data).ok()?.0 {
        Opening::Bare | Opening::Authored => None,
        Opening::Rostered(voters) => Some(voters),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_have_their_golden_bytes() {
        picket_golden::check::<Data>(include_str!("../golden/commands.txt"));
    }

    #[test]
    fn an_entry_of_any_level_or_release_gives_its_command_and_author() {
        let txn = Txn { puts: vec![("k".into(), "v".into())], ..Txn::default() };
        let command = Command { tag: Tag { incarnation: 1, serial: 2 }, room_bytes: 3, txn };
        let of_0_5_0 = b"\0\x01\x02\x03\0\0\0\x01\x01k\x01v\0";
        let three = Voters::founding(picket_kv::Members::THREE);
        let [first, second] =
            [Level::ONE, Level::TWO].map(|it| command.clone().into_entry(9, it, three));
        assert_eq!(first, [&of_0_5_0[..], b"\0\0\0\0\0\0\0\x09"].concat());
        assert_eq!(second, [b"\x01\x09", &of_0_5_0[1..]].concat());
        for (data, author) in [(&of_0_5_0[..], None), (&first, Some(9)), (&second, Some(9))] {
            assert_eq!(Command::decode(data), Some((command.clone(), author)));
        }
    }
}
