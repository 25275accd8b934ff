//! Reading other nodes' invoices (BOLT 11).

use bitcoin::Network;
use bitcoin::bech32::{Fe32, Fe32IterExt};
use lightning::bolt11_invoice::RawTaggedField::{self, KnownSemantics, UnknownSemantics};
use lightning::bolt11_invoice::{Bolt11Invoice, SignedRawBolt11Invoice};
use lightning::types::features::Bolt11InvoiceFeatures;
use picket_channel::{BlindedPath, text};

use super::{Refused, currency};

/// The field in which LND puts a blinded path, and the features that such an invoice requires.
const BLINDED_PATH: Fe32 = Fe32::_5;
const NEEDS_BLINDED_PATHS: [usize; 2] = [24, 262];

/// The refusal of a text that is no invoice.
pub fn malformed(why: impl std::fmt::Display) -> Refused {
    Refused::Invalid(format!("that is not a BOLT 11 invoice: {why}"))
}

/// Reads an invoice for `network`, as people paste it. It may be one that we cannot pay.
pub fn read(text: &str, network: Network) -> Result<SignedRawBolt11Invoice, Refused> {
    let text = text.trim().to_ascii_lowercase();
    let text = text.strip_prefix("lightning:").unwrap_or(&text);
    if ["lno1", "lni1", "lnr1"].iter().any(|prefix| text.starts_with(prefix)) {
        return Err(Refused::Invalid(
            "that is BOLT 12, and Picket pays no offers; ask the payee for a BOLT 11 invoice"
                .into(),
        ));
    }
    let invoice: SignedRawBolt11Invoice = text.parse().map_err(malformed)?;
    check_fields(&invoice.data.tagged_fields)?;
    if invoice.currency() != currency(network) {
        let theirs = Network::from(invoice.currency());
        return Err(Refused::Invalid(format!("the invoice is for {theirs}, not {network}")));
    }
    Ok(invoice)
}

/// The library skips a field of the wrong length, and takes the first of two. Another reader may
/// take the other, and then the two disagree on what was paid.
fn check_fields(fields: &[RawTaggedField]) -> Result<(), Refused> {
    for tag in [Fe32::P, Fe32::H, Fe32::S, Fe32::N] {
        if fields.iter().any(|it| matches!(it, UnknownSemantics(raw) if raw.first() == Some(&tag)))
        {
            return Err(malformed(format!("its `{tag}` field has the wrong length")));
        }
    }
    for tag in [Fe32::P, Fe32::S] {
        if fields.iter().filter(|it| matches!(it, KnownSemantics(it) if it.tag() == tag)).count()
            > 1
        {
            return Err(malformed(format!("it has more than one `{tag}` field")));
        }
    }
    Ok(())
}

/// The blinded paths that the invoice gives in place of its payee's id.
pub fn blinded_paths(invoice: &SignedRawBolt11Invoice) -> Result<Vec<BlindedPath>, Refused> {
    let fields = invoice.data.tagged_fields.iter().filter_map(|field| match field {
        UnknownSemantics(raw) if raw.first() == Some(&BLINDED_PATH) => raw.get(3..),
        _ => None,
    });
    let read =
        |data: &[Fe32]| BlindedPath::read(&Vec::from_iter(data.iter().copied().fes_to_bytes()));
    fields.map(read).collect::<Option<_>>().ok_or_else(|| malformed("a blinded path is damaged"))
}

/// Whether BOLT 11 lets the invoice be paid, and it asks for nothing that this node lacks.
pub fn payable(invoice: SignedRawBolt11Invoice) -> Result<(), Refused> {
    let description = invoice.description().map_or("", |it| &it.as_inner().0);
    text::check(description, text::is_readable).map_err(|it| {
        Refused::Invalid(format!("the invoice's description has {it}; ask the payee for another"))
    })?;
    let paths = blinded_paths(&invoice)?;
    let checked = match paths.is_empty() {
        true => Bolt11Invoice::from_signed(invoice)
            .map(drop)
            .map_err(|why| format!("it may need AMP ({why})")),
        false => check_blinded(&invoice, &paths).map_err(String::from),
    };
    checked.map_err(|why| Refused::Invalid(format!("Picket cannot pay this invoice: {why}")))
}

/// The library's checks demand a payment secret, which such an invoice hides in its paths.
fn check_blinded(
    invoice: &SignedRawBolt11Invoice,
    paths: &[BlindedPath],
) -> Result<(), &'static str> {
    let mut flags = invoice.features().map(|it| it.le_flags().to_vec()).unwrap_or_default();
    for bit in NEEDS_BLINDED_PATHS {
        flags.get_mut(bit / 8).into_iter().for_each(|byte| *byte &= !(1 << (bit % 8)));
    }
    if invoice.description().is_some() == invoice.description_hash().is_some() {
        Err("it needs either a description or the hash of one")
    } else if Bolt11InvoiceFeatures::from_le_bytes(flags).requires_unknown_bits()
        || paths.iter().all(|path| path.needs_feature)
    {
        Err("it needs an unknown feature")
    } else {
        invoice.check_signature().then_some(()).ok_or("its signature is wrong")
    }
}
