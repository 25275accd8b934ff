//! Checks of what callers send.

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::PublicKey;
use bitcoin::{Address, Amount, FeeRate, Network, TxOut, Txid};
use picket_chain::Payees;
use picket_channel::{ChosenTerms, Msat, NodeId, PeerAddress, Point, Proposal};
use picket_config::Config;
use picket_onchain::Outlay;
use picket_router::{InboundFee, OpenChoices, OpenRequest};
use tonic::Status;

use crate::instance::Instance;
use crate::model::{Bounds, Channel, Fees, View};
use crate::proto::picket;
use crate::short_id;

pub fn parse_node_id(text: &str) -> Result<NodeId, Status> {
    let key = text.parse::<PublicKey>();
    key.map(|key| Point(key.serialize()))
        .map_err(|_| Status::invalid_argument(format!("{text:?} is not a node id (66 hex digits)")))
}

pub fn parse_peer_address(text: &str) -> Result<PeerAddress, Status> {
    text.parse().map_err(Status::invalid_argument)
}

pub fn parse_amount(sat: u64) -> Result<Amount, Status> {
    Some(Amount::from_sat(sat))
        .filter(|amount| (Amount::ONE_SAT..=Amount::MAX_MONEY).contains(amount))
        .ok_or_else(|| Status::invalid_argument("an amount is from 1 sat to 21 million bitcoin"))
}

pub fn parse_fee_rate(sat_per_vb: f64) -> Result<FeeRate, Status> {
    (sat_per_vb > 0.0)
        .then(|| FeeRate::from_sat_per_kwu((sat_per_vb.min(1e9) * 250.0).ceil() as u64))
        .ok_or_else(|| Status::invalid_argument("a fee rate is a positive number of sat/vB"))
}

pub fn parse_address(text: &str, config: &Config) -> Result<Address, Status> {
    let network: Network = config.network.bitcoin();
    (text.parse::<Address<_>>().and_then(|to| to.require_network(network)))
        .map_err(|_| Status::invalid_argument(format!("{text:?} is not an address on {network}")))
}

pub fn parse_output(address: &str, sat: u64, config: &Config) -> Result<TxOut, Status> {
    let script_pubkey = parse_address(address, config)?.script_pubkey();
    Ok(TxOut { value: parse_amount(sat)?, script_pubkey })
}

/// One address, which gets `sat`, or with `all` the most that the wallet can spare.
pub fn parse_payee(address: &str, sat: u64, all: bool, config: &Config) -> Result<Payees, Status> {
    match (all, sat) {
        (false, _) => Ok(Payees::Each(vec![parse_output(address, sat, config)?])),
        (true, 0) => Ok(Payees::Most(parse_address(address, config)?.script_pubkey())),
        (true, _) => Err(Status::invalid_argument("give an amount or send all, and not both")),
    }
}

fn parse_label(text: &str) -> Result<String, Status> {
    // As in LND.
    const MOST_BYTES: usize = 500;
    (text.len() <= MOST_BYTES).then(|| text.to_owned()).ok_or_else(|| {
        Status::invalid_argument(format!("a label or a memo has {MOST_BYTES} bytes at most"))
    })
}

pub fn parse_outlay(
    feerate: Option<FeeRate>,
    coins: &[String],
    label: &str,
) -> Result<Outlay, Status> {
    let coin = |text: &String| {
        text.parse()
            .map_err(|_| Status::invalid_argument(format!("{text:?} is not a coin (TXID:0)")))
    };
    let coins = coins.iter().map(coin).collect::<Result<_, _>>()?;
    Ok(Outlay { feerate, coins, label: parse_label(label)?, ..Outlay::default() })
}

pub fn parse_opening(it: &picket::OpenRequest, instance: &Instance) -> Result<OpenRequest, Status> {
    let peer = parse_node_id(&it.peer)?;
    let capacity = match (it.most, it.capacity_sat) {
        (false, sat) => parse_amount(sat)?,
        (true, 0) => Amount::MAX_MONEY,
        (true, _) => {
            return Err(Status::invalid_argument("give an amount or fund the most, and not both"));
        }
    };
    let address = it.address.as_deref().map(parse_peer_address).transpose()?;
    if it.push_sat > capacity.to_sat() {
        return Err(Status::invalid_argument("the push exceeds the capacity"));
    }
    let (push, public, zero_conf) = (Msat(it.push_sat * 1000), !it.private, it.zero_conf);
    let proposal = Proposal { capacity, push, public, zero_conf };
    let close_script = it.close_address.as_ref().map(|to| parse_address(to, &instance.config));
    let close_script = close_script.transpose()?.map(|to| to.script_pubkey());
    let usual = instance.member.choices().settings().fees;
    let fees = it.base_msat.or(it.rate_ppm).map(|_| {
        let base_msat = it.base_msat.unwrap_or(usual.base_msat);
        let rate_ppm = it.rate_ppm.unwrap_or(usual.rate_ppm);
        checked_fees(usual, base_msat, rate_ppm, usual.expiry_delta.into())
    });
    let choices = OpenChoices {
        terms: ChosenTerms { contest_delay: it.contest_delay, close_script },
        fees: fees.transpose()?,
        memo: parse_label(&it.memo)?,
        outlay: Outlay::default(),
        takes_most: it.most,
        outlay_of_most: None,
    };
    Ok(OpenRequest { peer, address, proposal, choices, batch: None })
}

/// A channel's fees must pass the same checks as the default ones.
pub fn checked_fees(
    defaults: picket_config::Fees,
    base_msat: u32,
    rate_ppm: u32,
    expiry_delta: u32,
) -> Result<Fees, Status> {
    let check = || {
        let expiry_delta = picket_config::Fees::expiry_delta(expiry_delta)?;
        picket_config::Fees { base_msat, rate_ppm, expiry_delta, ..defaults }.check()?;
        anyhow::Ok(Fees { base_msat, rate_ppm, expiry_delta })
    };
    check().map_err(|error| Status::invalid_argument(error.to_string()))
}

/// Payers that do not know inbound fees would fail at any that is not a discount.
pub fn checked_inbound(fee: InboundFee) -> Result<InboundFee, String> {
    match fee {
        (..=0, -1_000_000..=0) => Ok(fee),
        _ => {
            Err("an inbound fee is a discount: a base of 0 or less, and a rate from -1000000 to 0"
                .into())
        }
    }
}

/// The channel's bounds with these changes, if its terms allow them.
pub fn checked_bounds(
    channel: &Channel,
    min: Option<Msat>,
    max: Option<Msat>,
) -> Result<Bounds, String> {
    let (least, most) = Bounds::default().range(&channel.terms, &channel.funding);
    let old = channel.bounds;
    let (low, high) = old.range(&channel.terms, &channel.funding);
    let is_in_order = [least, min.unwrap_or(low), max.unwrap_or(high), most].is_sorted();
    let (min, max) = (min.or(old.min).filter(|min| *min != least), max.or(old.max));
    let bounds = Bounds { min, max: max.filter(|max| *max != most), ..old };
    if bounds == old || is_in_order {
        return Ok(bounds);
    }
    Err(format!(
        "the smallest and the largest HTLC must be in that order, and from {} to {} msat",
        least.0, most.0
    ))
}

pub fn find<'a>(view: &'a View, name: &str) -> Result<&'a Channel, Status> {
    let channel = match (short_id::parse(name), name.parse()) {
        (Some(scid), _) => view.with_scid(scid),
        (_, Ok(funding)) => view.with_funding(funding),
        _ => {
            return Err(Status::invalid_argument(format!(
                "{name:?} is neither a short channel id (103x1x0) nor a channel point (TXID:0)"
            )));
        }
    };
    channel.ok_or_else(|| Status::not_found(format!("there is no channel {name}")))
}

/// LND takes an id as text or as bytes.
pub fn parse_txid(text: &str, bytes: &[u8]) -> Result<Txid, Status> {
    (text.parse().ok().or_else(|| Txid::from_slice(bytes).ok()))
        .ok_or_else(|| Status::invalid_argument("that is not a transaction id (64 hex digits)"))
}
