//! ldk-node with its defaults. A request's body is a JSON array: the call's name and its arguments.
//!
//! Usage: `ldk-peer FOLDER IP BITCOIND_IP BITCOIND_PORT USER PASSWORD`

use std::sync::Arc;
use std::{env, thread};

use anyhow::{Context, Result, anyhow, bail};
use ldk_node::bitcoin::Network;
use ldk_node::bitcoin::hashes::sha256::Hash;
use ldk_node::bitcoin::hex::FromHex;
use ldk_node::bitcoin::secp256k1::{PublicKey, Secp256k1, SecretKey};
use ldk_node::lightning::ln::channelmanager::PaymentId;
use ldk_node::lightning::routing::router::RouteParametersConfig;
use ldk_node::lightning_invoice::{
    Bolt11InvoiceDescription, Currency, Description, InvoiceBuilder, PaymentSecret, RouteHint,
    RouteHintHop, RoutingFees,
};
use ldk_node::lightning_types::payment::{PaymentHash, PaymentPreimage};
use ldk_node::{Builder, ChannelDetails, LightningBalance, Node, UserChannelId};
use serde_json::{Value, json};
use tiny_http::{Response, Server};

const INVOICE_LIFE_S: u32 = 86_400;

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [folder, address, chain, port, user, password] =
        arguments.try_into().map_err(|_| anyhow!("six arguments are needed"))?;
    let listen = format!("{address}:9735").parse().map_err(|error| anyhow!("{error:?}"))?;
    let mut builder = Builder::new();
    builder.set_network(Network::Regtest).set_storage_dir_path(folder);
    builder.set_chain_source_bitcoind_rpc(chain, port.parse()?, user, password);
    builder.set_node_alias("ldk".into())?.set_listening_addresses(vec![listen])?;
    let node = Arc::new(builder.build()?);
    node.start()?;
    let listener = Arc::clone(&node);
    thread::spawn(move || -> Result<()> {
        loop {
            println!("{:?}", listener.wait_next_event());
            listener.event_handled()?;
        }
    });
    let server = Server::http(format!("{address}:8080")).map_err(|error| anyhow!(error))?;
    for mut request in server.incoming_requests() {
        let call: Vec<String> = serde_json::from_reader(request.as_reader())?;
        let call: Vec<_> = call.iter().map(String::as_str).collect();
        request.respond(match answer(&node, &call) {
            Ok(value) => Response::from_string(value.to_string()),
            Err(error) => Response::from_string(error.to_string()).with_status_code(400),
        })?;
    }
    Ok(())
}

fn answer(node: &Node, call: &[&str]) -> Result<Value> {
    let bolt11 = node.bolt11_payment();
    let blank = Bolt11InvoiceDescription::Direct(Description::empty());
    let bytes = <[u8; 32]>::from_hex;
    Ok(match *call {
        ["id"] => json!(node.node_id().to_string()),
        ["height"] => json!(node.status().current_best_block.height),
        ["address"] => json!(node.onchain_payment().new_address()?.to_string()),
        ["open", peer, address, capacity_sat, push_msat] => {
            let address = address.parse().map_err(|error| anyhow!("{error:?}"))?;
            let (capacity, push) = (capacity_sat.parse()?, Some(push_msat.parse()?));
            node.open_announced_channel(peer.parse()?, address, capacity, push, None)?;
            json!(null)
        }
        ["channels"] => node.list_channels().iter().filter_map(|c| describe(node, c)).collect(),
        ["close", point, how] => {
            let (id, peer) = find(node, point)?;
            match how {
                "force" => json!(node.force_close_channel(&id, peer, None)?),
                _ => json!(node.close_channel(&id, peer)?),
            }
        }
        ["splice-in", point, sat] => {
            let (id, peer) = find(node, point)?;
            json!(node.splice_in(&id, peer, sat.parse()?)?)
        }
        ["splice-out", point, sat] => {
            let ((id, peer), to) = (find(node, point)?, node.onchain_payment().new_address()?);
            json!(node.splice_out(&id, peer, &to, sat.parse()?)?)
        }
        ["invoice", msat] => {
            let invoice = bolt11.receive(msat.parse()?, &blank, INVOICE_LIFE_S)?;
            json!([invoice.to_string(), invoice.payment_hash().to_string()])
        }
        ["pay", invoice] => {
            json!(
                bolt11.send(&invoice.parse().map_err(|error| anyhow!("{error:?}"))?, None).is_ok()
            )
        }
        ["pay", invoice, most_blocks] => {
            // With no room left, LDK adds nothing to the last hop's expiry.
            let limits = RouteParametersConfig::default()
                .with_max_total_cltv_expiry_delta(most_blocks.parse()?);
            let invoice = invoice.parse().map_err(|error| anyhow!("{error:?}"))?;
            json!(bolt11.send(&invoice, Some(limits)).is_ok())
        }
        ["offer", msat] => {
            json!(node.bolt12_payment().receive(msat.parse()?, "offer", None, None)?.to_string())
        }
        ["pay-offer", offer] => {
            let offer = offer.parse().map_err(|error| anyhow!("{error:?}"))?;
            json!(node.bolt12_payment().send(&offer, None, None, None)?.to_string())
        }
        ["keysend", payee, msat] => {
            json!(node.spontaneous_payment().send(msat.parse()?, payee.parse()?, None)?.to_string())
        }
        ["forge", key, hash, msat, expiry, ref hint @ ..] => {
            json!(forge(&key.parse()?, hash.parse()?, msat.parse()?, expiry.parse()?, hint)?)
        }
        ["status", hash] => {
            json!(node.payment(&PaymentId(bytes(hash)?)).map(|paid| format!("{:?}", paid.status)))
        }
        ["hold", msat, hash] => {
            let hash = PaymentHash(bytes(hash)?);
            json!(bolt11.receive_for_hash(msat.parse()?, &blank, INVOICE_LIFE_S, hash)?.to_string())
        }
        ["settle", preimage] => {
            let preimage = PaymentPreimage(bytes(preimage)?);
            json!(bolt11.claim_for_hash(preimage.into(), u64::MAX, preimage)?)
        }
        ["cancel", hash] => json!(bolt11.fail_for_hash(PaymentHash(bytes(hash)?))?),
        _ => bail!("no such call"),
    })
}

fn find(node: &Node, point: &str) -> Result<(UserChannelId, PublicKey)> {
    let point = Some(point.parse()?);
    let channel = node.list_channels().into_iter().find(|c| c.funding_txo == point);
    channel.map(|it| (it.user_channel_id, it.counterparty_node_id)).context("no such channel")
}

/// An invoice of the node with this key. Its hint, if any, is a node, a channel, a fee and a delta.
fn forge(key: &SecretKey, hash: Hash, msat: u64, expiry: u64, hint: &[&str]) -> Result<String> {
    let mut invoice = InvoiceBuilder::new(Currency::Regtest)
        .description(String::new())
        .payment_hash(hash)
        .payment_secret(PaymentSecret([1; 32]))
        .current_timestamp()
        .min_final_cltv_expiry_delta(expiry)
        .amount_milli_satoshis(msat);
    if let [node, channel, fee_msat, delta] = hint {
        invoice = invoice.private_route(RouteHint(vec![RouteHintHop {
            src_node_id: node.parse()?,
            short_channel_id: channel.parse()?,
            fees: RoutingFees { base_msat: fee_msat.parse()?, proportional_millionths: 0 },
            cltv_expiry_delta: delta.parse()?,
            htlc_minimum_msat: None,
            htlc_maximum_msat: None,
        }]));
    }
    Ok(invoice.build_signed(|hash| Secp256k1::new().sign_ecdsa_recoverable(hash, key))?.to_string())
}

fn describe(node: &Node, channel: &ChannelDetails) -> Option<Value> {
    use LightningBalance::*;
    let (mut balance_sat, mut htlcs) = (0, 0);
    for balance in node.list_balances().lightning_balances {
        match balance {
            ClaimableOnChannelClose {
                channel_id,
                amount_satoshis,
                transaction_fee_satoshis,
                outbound_payment_htlc_rounded_msat: sent,
                inbound_claiming_htlc_rounded_msat: claimed,
                inbound_htlc_rounded_msat: received,
                ..
            } if channel_id == channel.channel_id => {
                balance_sat = amount_satoshis + transaction_fee_satoshis;
                // Dust shows only as a sum.
                htlcs += u32::from(sent + claimed + received > 0);
            }
            MaybeTimeoutClaimableHTLC { channel_id, .. }
            | MaybePreimageClaimableHTLC { channel_id, .. } => {
                htlcs += u32::from(channel_id == channel.channel_id);
            }
            _ => {}
        }
    }
    let (id, point) = (channel.short_channel_id?, channel.funding_txo?.to_string());
    channel.is_channel_ready.then(|| json!([id, point, channel.is_usable, balance_sat, htlcs]))
}
