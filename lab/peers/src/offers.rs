//! Follows a payer's HTLCs through BOLT 2's exchange, to find the message that locks each in.
//!
//! LDK signs an add as it sends it. The node revokes, signs a commitment with the add, and the
//! payer revokes. Retransmission keeps that order, so a new connection changes nothing here.

use crate::PaymentId;

#[derive(Default)]
pub(crate) struct Offers {
    signed: Vec<PaymentId>,
    acknowledged: Vec<PaymentId>,
    /// Each with the count of `signatures` that first covered it.
    covered: Vec<(u64, PaymentId)>,
    signatures: u64,
}

impl Offers {
    pub fn offered(&mut self, payment: PaymentId) {
        self.signed.push(payment);
    }

    pub fn revocation_received(&mut self) {
        self.acknowledged.append(&mut self.signed);
    }

    pub fn signature_received(&mut self) {
        self.signatures += 1;
        self.covered.extend(self.acknowledged.drain(..).map(|payment| (self.signatures, payment)));
    }

    /// How many signatures the node has given.
    pub fn signatures(&self) -> u64 {
        self.signatures
    }

    /// Returns the payments locked in by the answer to that many signatures.
    pub fn revocation_written(&mut self, signatures: u64) -> Vec<PaymentId> {
        let locked_in = self.covered.extract_if(.., |(covered_by, _)| *covered_by <= signatures);
        locked_in.map(|(_, payment)| payment).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_that_crosses_an_add_does_not_lock_it_in() {
        let mut offers = Offers::default();
        offers.offered(PaymentId(1));
        offers.signature_received();
        offers.revocation_received();
        offers.offered(PaymentId(2));
        offers.signature_received();
        assert_eq!(offers.revocation_written(1), []);
        assert_eq!(offers.revocation_written(2), [PaymentId(1)]);
        assert_eq!(offers.revocation_written(2), [], "a retransmission");
    }
}
