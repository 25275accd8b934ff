//! This node's layer around an outcome, on its way back to the payer (BOLT 4).

use crate::attribution::Attribution;
use crate::extras::{ATTRIBUTION, FULFILLMENT_PAYLOAD};
use crate::onion::SharedSecret;
use crate::{Extras, Failure};

/// All that it depends on is logged, so a retransmission has the same bytes.
pub(crate) struct Reply<'a> {
    pub secret: &'a SharedSecret,
    /// In tenths of a second. Without one there is no attribution data.
    pub hold: Option<u32>,
    /// What the next peer sent with the outcome.
    pub received: &'a Extras,
}

impl Reply<'_> {
    /// The `reason` of an `update_fail_htlc`, and what follows it.
    pub fn failure(&self, failure: &Failure) -> (Vec<u8>, Extras) {
        let mut packet = failure.packet(self.secret);
        let attribution = self.wrap(&mut packet);
        (packet, Extras::new(attribution.as_ref().map(|it| (ATTRIBUTION, &it.0[..]))))
    }

    /// What follows a preimage.
    pub fn fulfillment(&self) -> Extras {
        let mut payload = self.received.get(FULFILLMENT_PAYLOAD).map(<[u8]>::to_vec);
        let attribution = self.wrap(payload.as_deref_mut().unwrap_or_default());
        let attribution = attribution.iter().map(|it| (ATTRIBUTION, &it.0[..]));
        Extras::new(attribution.chain(payload.as_deref().map(|it| (FULFILLMENT_PAYLOAD, it))))
    }

    fn wrap(&self, packet: &mut [u8]) -> Option<Attribution> {
        let received = Attribution::received(self.received.get(ATTRIBUTION));
        let attribution = self.hold.map(|hold| received.wrap(self.secret, packet, hold));
        self.secret.apply_stream(b"ammag", packet);
        attribution
    }
}

#[cfg(test)]
impl Failure {
    /// Its `reason` from a node that sends no attribution data.
    pub(crate) fn wrap(&self, secret: &SharedSecret) -> Vec<u8> {
        Reply { secret, hold: None, received: &Extras::default() }.failure(self).0
    }
}
