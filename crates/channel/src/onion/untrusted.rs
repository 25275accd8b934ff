//! A fuzzer's way to the parsers behind an HMAC, which a peer can make and a fuzzer cannot.

use std::sync::Arc;

use super::{PAYLOADS_LENGTH, read_blinded_payload, read_payload, receive, split};
use crate::blinding::Relay;
use crate::{AddHtlc, ChannelId, Fault, Height, HtlcId, Msat, Onion, PaymentHash, curve};

/// Reads `plain` as an onion's layer, a payee's data and a failure. Returns whether it is any.
pub fn read_untrusted(plain: &[u8]) -> bool {
    read_layer(plain) | read_relay(plain) | read_failure(plain)
}

fn read_layer(start: &[u8]) -> bool {
    let mut plain = start.to_vec();
    plain.resize(2 * PAYLOADS_LENGTH, 1);
    let Some(layer) = split(&plain) else { return false };
    let add = AddHtlc {
        channel_id: ChannelId::ALL,
        id: HtlcId(0),
        amount: Msat(15_000),
        hash: PaymentHash([0; 32]),
        expiry: Height(1_500),
        onion: Arc::new(Onion([0; Onion::LENGTH])),
        onion_key: None,
        path_key: None,
        signals: Default::default(),
    };
    let is_plain = read_payload(layer.payload).is_some()
        | receive(layer.payload, &curve::secret([1; 32]), &add, Height(1_000)).is_some();
    let blinded = read_blinded_payload(layer.payload);
    assert!(!(is_plain && (blinded.is_some() || layer.introduces())), "a payload has two meanings");
    is_plain || blinded.is_some()
}

fn read_relay(data: &[u8]) -> bool {
    let htlcs = [(0, 0), (15_000, 1_500), (u64::MAX, u32::MAX)];
    let is_forwarded = htlcs.map(|(amount, expiry)| {
        let next = Relay::read(data).and_then(|it| it.forward(Msat(amount), Height(expiry)));
        assert!(
            next.is_none_or(|it| it.0.0 <= amount && it.1.0 <= expiry),
            "more goes on than came"
        );
        next.is_some()
    });
    is_forwarded.contains(&true)
}

fn read_failure(message: &[u8]) -> bool {
    message.split_first_chunk().is_some_and(|(code, data)| {
        Fault { from: None, code: u16::from_be_bytes(*code), data: data.to_vec() }
            .update()
            .is_some()
    })
}
