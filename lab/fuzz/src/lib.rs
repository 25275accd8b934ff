//! Gives one input to the parsers that read what peers send, and panics if they break a rule.
//!
//! An input is a Lightning message with its type, or [`DECRYPTED`] and what an onion or a failure
//! holds behind its HMAC.

mod seeds;

use std::sync::LazyLock;

use bitcoin::constants::ChainHash;
use lightning::ln::msgs::ReplyChannelRange;
use lightning::util::ser::LengthReadable;
use picket_channel::{DecodeError, Keys, PeerAddress, ShortChannelId, channel_named_by, read};
use picket_gossip::{Catalog, Edition, Message, Order, Page, Reader, Request};

pub use self::seeds::seeds;

/// No message has this type.
pub const DECRYPTED: u16 = 0;

static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys::from_seed(&[0; 32]));

/// Returns whether a parser took `input`.
pub fn parse(input: &[u8]) -> bool {
    match picket_channel::decode(input) {
        Ok(picket_channel::Message::OpenChannel(_)) => true,
        Ok(message) => {
            assert_eq!(channel_named_by(input), Some(message.channel_id()));
            true
        }
        Err(DecodeError::OtherType(DECRYPTED)) => picket_channel::read_untrusted(&input[2..]),
        Err(DecodeError::OtherType(picket_channel::onion_message::KIND)) => {
            assert_eq!(picket_channel::onion_message::peel(KEYS.node_secret(), &input[2..]), None);
            read::<lightning::ln::msgs::OnionMessage>(&input[2..]).is_ok()
        }
        Err(DecodeError::OtherType(264)) => parse_list(&input[2..]),
        Err(DecodeError::OtherType(kind)) => parse_gossip(kind, &input[2..]),
        Err(DecodeError::Malformed(_)) => false,
    }
}

fn parse_list(mut body: &[u8]) -> bool {
    let is_list = ReplyChannelRange::read_from_fixed_length_buffer(&mut body).is_ok();
    assert!(picket_gossip::listed_timestamps(body).is_none_or(|all| 8 * all.count() < body.len()));
    is_list
}

fn parse_gossip(kind: u16, body: &[u8]) -> bool {
    match picket_gossip::decode(kind, body) {
        Ok(Message::Node(node)) => {
            for address in node.contents.addresses.into_iter().filter_map(PeerAddress::new) {
                let shown = address.to_string();
                assert!(shown.chars().all(|letter| letter.is_ascii_graphic()), "{shown:?}");
            }
        }
        Ok(Message::Update(update)) => _ = picket_gossip::inbound_fee(&update.contents),
        Ok(Message::Request(request)) => answer(request),
        Ok(Message::Signatures(_) | Message::Channel(_)) => {}
        Ok(Message::Unused) | Err(_) => return false,
    }
    true
}

/// Every query is answered to its end, and a list has just the channels that were asked for.
fn answer(request: Request) {
    const IDS: [u64; 4] = [0, 1 << 40, 800_000 << 40, u64::MAX];
    let (mut reader, catalog, mut sent) = (Reader::default(), Catalog::default(), Vec::new());
    reader.set_edition(Some(Edition::default()));
    reader.request(request.clone(), ChainHash::REGTEST);
    while reader.has_query() {
        if let Some(order) = reader.order() {
            let is_wanted = |id: &_| matches!(order, Order::Ids(start) if *id >= start);
            let ids = IDS.into_iter().map(ShortChannelId).filter(is_wanted).collect();
            reader.handle_page(&order, Page { ids, ..Page::default() });
        }
        sent.extend(reader.step(&catalog, (&KEYS, ChainHash::REGTEST)));
    }
    assert_eq!(sent.len(), usize::from(!matches!(request, Request::Filter(_))));
    if let Request::Range(query) = request {
        let blocks = query.first_blocknum..query.end_blocknum();
        let is_asked_for = |id: &u64| {
            query.chain_hash == ChainHash::REGTEST && blocks.contains(&((id >> 40) as u32))
        };
        let reply: ReplyChannelRange = read(&sent[0][2..]).expect("a list is well formed");
        assert_eq!(reply.short_channel_ids, Vec::from_iter(IDS.into_iter().filter(is_asked_for)));
    }
}
