//! The wallet's addresses, reserve and sweeps.

use bitcoin::{Network, TxOut};
use picket_chain::{OwnAddress, Sweep};
use tonic::Status;

use super::sat;
use super::transactions::{address, check_account, outpoint};
use crate::instance::Instance;
use crate::proto::walletrpc::*;

const MAX_MORE_CHANNELS: u32 = 1_000_000;

pub async fn addresses(
    instance: &Instance,
    request: &ListAddressesRequest,
) -> Result<ListAddressesResponse, Status> {
    check_account(&request.account_name)?;
    let config = instance.config.clone();
    let account = format!("m/84'/{}'/0'", u8::from(config.network.bitcoin() != Network::Bitcoin));
    let derivation_path = account.clone();
    let describe = move |OwnAddress { script, is_change, index, balance }| AddressProperty {
        address: address(&TxOut { value: balance, script_pubkey: script }, &config),
        is_internal: is_change,
        balance: sat(balance),
        derivation_path: format!("{account}/{}/{index}", u8::from(is_change)),
    };
    let addresses =
        instance.active()?.read(|node| Ok(node.addresses()?.into_iter().map(describe).collect()));
    let account = AccountWithAddresses {
        name: "default".into(),
        address_type: AddressType::WitnessPubkeyHash.into(),
        derivation_path,
        addresses: addresses.await?,
    };
    Ok(ListAddressesResponse { account_with_addresses: vec![account] })
}

pub async fn reserve(
    instance: &Instance,
    request: &RequiredReserveRequest,
) -> Result<RequiredReserveResponse, Status> {
    let more = request.additional_public_channels;
    if more > MAX_MORE_CHANNELS {
        return Err(Status::invalid_argument(format!(
            "ask about {MAX_MORE_CHANNELS} more channels at most"
        )));
    }
    let reserve = instance.active()?.read(move |node| node.reserve_with(more as usize)).await?;
    Ok(RequiredReserveResponse { required_reserve: sat(reserve) })
}

pub async fn pending_sweeps(instance: &Instance) -> Result<PendingSweepsResponse, Status> {
    let describe = |sweep: Sweep| PendingSweep {
        outpoint: Some(outpoint(sweep.outpoint)),
        amount_sat: sweep.value.to_sat().try_into().unwrap_or(u32::MAX),
        sat_per_vbyte: sweep.rate.to_sat_per_vb_floor(),
    };
    let sweeps = instance.active()?.read(|node| node.sweeps()).await?;
    Ok(PendingSweepsResponse { pending_sweeps: sweeps.into_iter().map(describe).collect() })
}
