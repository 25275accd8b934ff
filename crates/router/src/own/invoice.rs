//! An invoice (BOLT 11), and what pays it.

use std::time::Duration;

use bitcoin::Network;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::Secp256k1;
use lightning::bolt11_invoice::{Currency, InvoiceBuilder, MAX_LENGTH, PaymentSecret, RouteHint};
use picket_channel::{Height, Keys, Msat, PaymentHash, Preimage, ShortChannelId, Source, text};
use picket_history::{Own, OwnKind};
use picket_onchain::deadlines::CONFIRM;
use serde::{Deserialize, Serialize};

use super::Refused;

/// With a preimage out, a silent peer's channel is closed by `2 * CONFIRM` blocks before the expiry.
/// The rest is the peer's time to answer.
const MIN_FINAL_BLOCKS: u16 = 3 * CONFIRM as u16;
/// Core Lightning gives a keysend 22, whatever its payee asks, and blocks may come meanwhile.
const KEYSEND_FINAL_BLOCKS: u16 = 2 * CONFIRM as u16 + 4;
/// As in LND. A later settlement would leave the peer no time to answer before that close.
const CANCEL_AHEAD_BLOCKS: u32 = 2 * CONFIRM + 2;
/// A payer may add so many blocks to an invoice's own, to hide where its route ends.
const PADDING_BLOCKS: u32 = 1008;
const MAX_HINTS: usize = 20;
const MAX_LIFETIME: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// What an invoice says that it is for.
#[derive(Clone, Debug)]
pub enum Description {
    /// At most 639 bytes.
    Text(String),
    /// The SHA-256 of a longer one.
    Hash([u8; 32]),
}

/// An invoice to make.
#[derive(Clone, Debug)]
pub struct NewInvoice {
    /// `None` lets the payer choose.
    pub amount: Option<Msat>,
    /// What it is for.
    pub description: Description,
    /// For how long it may be paid.
    pub lifetime: Duration,
    /// The blocks that an HTLC must have left when it comes.
    pub final_blocks: u16,
    /// `None` draws one.
    pub preimage: Option<Preimage>,
    /// Makes it a hold invoice for this hash, whose preimage the node learns only to settle it.
    pub hold: Option<PaymentHash>,
    /// Ways to this node that the graph does not show.
    pub hints: Vec<RouteHint>,
}

impl Default for NewInvoice {
    /// LND's defaults.
    fn default() -> Self {
        Self {
            amount: None,
            description: Description::Text(String::new()),
            lifetime: Duration::from_secs(24 * 60 * 60),
            final_blocks: 80,
            preimage: None,
            hold: None,
            hints: Vec::new(),
        }
    }
}

/// An invoice of this node's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invoice {
    /// Its number, from 1, once it has been added.
    pub index: u64,
    /// The hash of `preimage`.
    pub hash: PaymentHash,
    /// What the payer gets. A hold invoice has zeros here until it is paid.
    pub preimage: Preimage,
    /// What the payer's onion must hold.
    pub secret: [u8; 32],
    /// `None` lets the payer choose.
    pub amount: Option<Msat>,
    /// When it was made.
    pub created_unix_s: u64,
    /// From when it is no longer accepted.
    pub expires_unix_s: u64,
    /// The blocks that an HTLC must have left when it comes.
    pub final_blocks: u16,
    /// The text for the payer. Empty if it only records a keysend.
    pub request: String,
    /// Whether it has been paid.
    pub state: InvoiceState,
}

/// Where an invoice stands. Stored by variant position: add new variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InvoiceState {
    /// It may be paid.
    Open,
    /// Its preimage is given out.
    Paid(Receipt),
    /// It expired, or the operator withdrew it.
    Cancelled,
    /// A hold invoice that may be paid. From level 2.
    OpenToHold,
    /// Its whole payment waits to be settled or cancelled, with no index yet. From level 2.
    Held(Receipt),
}

impl InvoiceState {
    /// Whether it waits for a payment.
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open | Self::OpenToHold)
    }

    /// Whether it will never change again.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Paid(_) | Self::Cancelled)
    }
}

/// The payment of an invoice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Its number among receipts, from 1.
    pub index: u64,
    /// When the last part came, or a held payment was settled.
    pub unix_ms: u64,
    /// The tip when the last part came.
    pub height: Height,
    /// The HTLCs.
    pub parts: Vec<Part>,
}

/// An incoming HTLC for this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Which HTLC it is.
    pub source: Source,
    /// Its channel.
    pub scid: ShortChannelId,
    /// Its amount.
    pub amount: Msat,
    /// Its expiry.
    pub expiry: Height,
    /// What the payer meant it to bring, which may be less.
    pub meant: Msat,
    /// What the payer means all parts to bring.
    pub total: Msat,
}

impl NewInvoice {
    /// Writes and signs the invoice. `entropy` must be secret and new.
    pub fn sign(
        self,
        keys: &Keys,
        network: Network,
        unix_s: u64,
        entropy: [u8; 32],
    ) -> Result<Invoice, Refused> {
        let invalid = |why: &str| Refused::Invalid(format!("cannot make the invoice: {why}"));
        if self.final_blocks < MIN_FINAL_BLOCKS {
            return Err(invalid(&format!("its CLTV expiry must be {MIN_FINAL_BLOCKS} or more")));
        }
        if self.lifetime.as_secs() == 0 || self.lifetime > MAX_LIFETIME {
            return Err(invalid("it must expire in between a second and a year"));
        }
        if self.amount.is_some_and(|amount| amount > bitcoin::Amount::MAX_MONEY.into()) {
            return Err(invalid("there are not so many coins"));
        }
        if self.hints.len() > MAX_HINTS || self.hints.iter().any(|hint| hint.0.is_empty()) {
            return Err(invalid(&format!("it may have {MAX_HINTS} route hints, and no empty one")));
        }
        let (hash, preimage, state) = match (self.hold, self.preimage.unwrap_or(Preimage(entropy)))
        {
            (Some(hash), _) => (hash, Preimage([0; 32]), InvoiceState::OpenToHold),
            (None, preimage) => (preimage.hash(), preimage, InvoiceState::Open),
        };
        let (secret, amount) = (keys.payment_secret(hash), self.amount.filter(|a| a.0 > 0));
        let builder = InvoiceBuilder::new(currency(network))
            .payment_hash(sha256::Hash::from_byte_array(hash.0))
            .payment_secret(PaymentSecret(secret))
            .basic_mpp()
            .duration_since_epoch(Duration::from_secs(unix_s))
            .expiry_time(self.lifetime)
            .min_final_cltv_expiry_delta(self.final_blocks.into());
        let builder = amount.iter().fold(builder, |b, amount| b.amount_milli_satoshis(amount.0));
        let builder = self.hints.into_iter().fold(builder, InvoiceBuilder::private_route);
        let builder = match self.description {
            Description::Text(memo) => {
                text::check(&memo, text::is_writable)
                    .map_err(|it| invalid(&format!("its memo has {it}")))?;
                builder.description(memo)
            }
            Description::Hash(hash) => builder.description_hash(Hash::from_byte_array(hash)),
        };
        let signer = Secp256k1::signing_only();
        let request = builder
            .build_signed(|digest| signer.sign_ecdsa_recoverable(digest, &keys.node_secret()))
            .map_err(|error| invalid(&error.to_string()))?
            .to_string();
        if request.len() > MAX_LENGTH {
            return Err(invalid("its route hints are too long"));
        }
        Ok(Invoice {
            index: 0,
            hash,
            preimage,
            secret,
            amount,
            created_unix_s: unix_s,
            expires_unix_s: unix_s + self.lifetime.as_secs(),
            final_blocks: self.final_blocks,
            request,
            state,
        })
    }
}

impl Invoice {
    /// One for a keysend that has just come.
    pub(crate) fn for_keysend(preimage: Preimage, amount: Msat, unix_s: u64) -> Self {
        Self {
            index: 0,
            hash: preimage.hash(),
            preimage,
            secret: [0; 32],
            amount: Some(amount),
            created_unix_s: unix_s,
            expires_unix_s: unix_s + 1,
            final_blocks: KEYSEND_FINAL_BLOCKS,
            request: String::new(),
            state: InvoiceState::Open,
        }
    }

    /// The HTLCs that paid it, or are held for it.
    pub fn parts(&self) -> &[Part] {
        match &self.state {
            InvoiceState::Paid(receipt) | InvoiceState::Held(receipt) => &receipt.parts,
            _ => &[],
        }
    }

    /// What they brought.
    pub fn received(&self) -> Msat {
        self.parts().iter().map(|part| part.amount).sum()
    }

    /// The height at which its payment is cancelled, if that is held.
    pub fn held_until(&self) -> Option<Height> {
        let InvoiceState::Held(held) = &self.state else { return None };
        let first = held.parts.iter().map(|part| part.expiry).min()?;
        Some(Self::end_of_hold(first))
    }

    /// The height at which a held HTLC with this expiry is failed.
    pub(crate) fn end_of_hold(expiry: Height) -> Height {
        Height(expiry.0.saturating_sub(CANCEL_AHEAD_BLOCKS))
    }

    /// BOLT 4's checks of the final node, for one part.
    pub(crate) fn accepts(&self, part: &Part, tip: Height, unix_s: u64) -> bool {
        self.state.is_open()
            && unix_s < self.expires_unix_s
            && self.amount.is_none_or(|amount| (amount..=amount + amount).contains(&part.total))
            && part.expiry >= tip.plus(self.final_blocks.into())
    }

    /// The most blocks that an HTLC may have left when it comes. A payer that takes the preimage and
    /// falls silent keeps the money from us until about then.
    pub(crate) fn most_blocks(&self, max_expiry: u16) -> u32 {
        (u32::from(self.final_blocks) + PADDING_BLOCKS).max(max_expiry.into())
    }

    /// About its size in the store.
    pub(crate) fn bytes(&self) -> usize {
        160 + self.request.len() + 48 * self.parts().len()
    }

    pub(crate) fn entry(&self, unix_ms: u64, is_circular: bool) -> Own {
        Own {
            kind: OwnKind::Invoice,
            index: self.index,
            hash: self.hash.0,
            created_unix_s: self.created_unix_s,
            unix_ms,
            amount_msat: self.received().0,
            fee_msat: 0,
            is_circular,
            channels: self.parts().iter().map(|part| (part.scid.0, part.amount.0)).collect(),
            detail: super::encode(self),
        }
    }
}

impl From<Own> for Invoice {
    fn from(entry: Own) -> Self {
        postcard::from_bytes(&entry.detail).expect("verified history decodes")
    }
}

/// How invoices name `network`. The library takes any network that it does not know for regtest.
pub fn currency(network: Network) -> Currency {
    match network {
        Network::Testnet4 => Network::Testnet.into(),
        other => other.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memo_that_payers_must_refuse_is_not_signed() {
        let sign = |memo: &str| {
            let new =
                NewInvoice { description: Description::Text(memo.into()), ..Default::default() };
            new.sign(&Keys::from_seed(&[1; 32]), Network::Regtest, 1, [2; 32])
        };
        assert!(sign("ナンセンス 1杯 ⚡\u{fe0f}").is_ok());
        for (memo, named) in [("a\nb", "U+000A"), ("🏴\u{200d}☠", "U+200D"), ("\u{378}", "U+0378")]
        {
            assert!(sign(memo).unwrap_err().to_string().contains(named));
        }
    }

    #[test]
    fn an_invoice_on_testnet4_is_testnets() {
        let new = NewInvoice { lifetime: Duration::from_secs(600), ..Default::default() };
        let invoice = new.sign(&Keys::from_seed(&[1; 32]), Network::Testnet4, 1, [2; 32]).unwrap();
        assert!(invoice.request.starts_with("lntb1"), "{}", invoice.request);
    }
}
