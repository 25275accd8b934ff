//! The wallet's transactions and coins.

use bitcoin::hashes::Hash;
use bitcoin::{Address, Network, Script, TxOut, Txid};
use picket_chain::Purse;
use picket_config::Config;
use picket_history::{Block, Kind, Line, clock};
use tonic::Status;

use super::sat;
use crate::Failure;
use crate::active::Active;
use crate::books::TransactionPage;
use crate::books::names::name;
use crate::instance::Instance;
use crate::proto::lnrpc::*;
use crate::proto::walletrpc::ListSweepsRequest;
use crate::proto::walletrpc::list_sweeps_response::{Sweeps, TransactionIDs};

/// Empty if the script has none.
pub fn address(output: &TxOut, config: &Config) -> String {
    let network: Network = config.network.bitcoin();
    Address::from_script(&output.script_pubkey, network)
        .map(|it| it.to_string())
        .unwrap_or_default()
}

pub fn confirmations(height: Option<u32>, purse: &Purse) -> u32 {
    height.map_or(0, |height| purse.height.0.saturating_sub(height) + 1)
}

pub fn outpoint(bitcoin::OutPoint { txid, vout }: bitcoin::OutPoint) -> OutPoint {
    OutPoint {
        txid_bytes: txid.to_byte_array().into(),
        txid_str: txid.to_string(),
        output_index: vout,
    }
}

pub fn check_account(account: &str) -> Result<(), Status> {
    match account {
        "" | "default" => Ok(()),
        _ => Err(Status::not_found("the wallet has only the account `default`")),
    }
}

/// As in LND, the newest come first, and an end of 0 or -1 takes in the unconfirmed ones.
pub async fn list(
    instance: &Instance,
    request: GetTransactionsRequest,
) -> Result<TransactionDetails, Status> {
    select(instance, request, None).await
}

/// One of those.
pub async fn find(instance: &Instance, txid: Txid) -> Result<Transaction, Status> {
    let mut found = select(instance, GetTransactionsRequest::default(), Some(txid)).await?;
    found.transactions.pop().ok_or_else(|| Status::not_found("the wallet has no such transaction"))
}

async fn select(
    instance: &Instance,
    request: GetTransactionsRequest,
    only: Option<Txid>,
) -> Result<TransactionDetails, Status> {
    check_account(&request.account)?;
    let config = instance.config.clone();
    let list = move |node: &dyn crate::Node| {
        let GetTransactionsRequest { start_height, end_height, index_offset, .. } = request;
        let bound = |height: i32| u32::try_from(height).unwrap_or(u32::MAX);
        let ends =
            [bound(start_height), if end_height == 0 { u32::MAX } else { bound(end_height) }];
        let heights = ends[0].min(ends[1])..=ends[0].max(ends[1]);
        let limit = if request.max_transactions == 0 { u32::MAX } else { request.max_transactions };

        // One that confirms between these two reads is in both, rather than in neither.
        let purse = node.accounts().purse()?;
        let page =
            TransactionPage::new(heights, index_offset, limit, &purse.unconfirmed).with_only(only);
        let (blocks, unconfirmed) = node.accounts().fill(page)?.finish(&purse.unconfirmed);
        let confirmed = blocks
            .iter()
            .flat_map(|block| block.transactions.iter().map(move |tx| (tx, Some(block))));
        let page = confirmed.chain(unconfirmed.iter().map(|tx| (tx, None)));
        let mut transactions: Vec<_> =
            page.map(|(tx, block)| transaction(tx, block, &purse, &config)).collect();
        transactions.reverse();
        let first_index = index_offset.into();
        let last_index = first_index + (transactions.len() as u64).saturating_sub(1);
        Ok(TransactionDetails { transactions, first_index, last_index })
    };
    Ok(instance.active()?.query(list).await?)
}

/// The transactions that claim a closed channel's outputs for the wallet.
pub async fn sweeps(instance: &Instance, request: ListSweepsRequest) -> Result<Sweeps, Status> {
    let since = GetTransactionsRequest { start_height: request.start_height, ..Default::default() };
    let mut transactions = list(instance, since).await?.transactions;
    transactions.retain(|tx| tx.kind == name(Kind::Sweep));
    Ok(if request.verbose {
        Sweeps::TransactionDetails(TransactionDetails { transactions, ..Default::default() })
    } else {
        let transaction_ids = transactions.into_iter().map(|tx| tx.tx_hash).collect();
        Sweeps::TransactionIds(TransactionIDs { transaction_ids })
    })
}

fn transaction(
    record: &picket_history::Transaction,
    block: Option<&Block>,
    purse: &Purse,
    config: &Config,
) -> Transaction {
    let tx: bitcoin::Transaction =
        bitcoin::consensus::deserialize(&record.raw).expect("the node encoded it");
    let output = |(index, output): (u32, &TxOut)| OutputDetail {
        output_type: script_type(&output.script_pubkey).into(),
        address: address(output, config),
        pk_script: output.script_pubkey.to_hex_string(),
        output_index: index.into(),
        amount: sat(output.value),
        is_our_address: record.own_outputs.binary_search(&index).is_ok(),
    };
    let input = |(index, input): (u32, &bitcoin::TxIn)| PreviousOutPoint {
        outpoint: input.previous_output.to_string(),
        is_our_output: record.own_inputs.binary_search(&index).is_ok(),
    };
    let output_details: Vec<_> = (0..).zip(&tx.output).map(output).collect();
    let addresses = output_details.iter().map(|output| output.address.clone());
    let now_s = (clock::unix_ms() / 1000) as i64;
    let (txid, kind) = (tx.compute_txid(), name(record.kind).trim_end_matches("-fee").to_owned());
    let lines = block.iter().flat_map(|block| &block.lines);
    let mut lines = lines.filter(|it| it.reference.map(hex::encode) == Some(txid.to_string()));
    let label = lines.find_map(Line::label).or(purse.labels.get(&txid).map(String::as_str));
    Transaction {
        tx_hash: txid.to_string(),
        amount: record.amount_sat,
        num_confirmations: confirmations(block.map(|block| block.height), purse) as i32,
        block_hash: block.map(|block| hex::encode(block.hash)).unwrap_or_default(),
        block_height: block.map_or(0, |block| block.height as i32),
        time_stamp: block.map_or(now_s, |block| block.unix_s.into()),
        total_fees: record.fee_sat.unwrap_or(0) as i64,
        dest_addresses: addresses.filter(|address| !address.is_empty()).collect(),
        raw_tx_hex: hex::encode(&record.raw),
        label: label.unwrap_or(&kind).to_owned(),
        kind,
        previous_outpoints: (0..).zip(&tx.input).map(input).collect(),
        output_details,
    }
}

fn script_type(script: &Script) -> OutputScriptType {
    use OutputScriptType::*;
    let types = [
        (script.is_p2wpkh(), ScriptTypeWitnessV0PubkeyHash),
        (script.is_p2wsh(), ScriptTypeWitnessV0ScriptHash),
        (script.is_p2tr(), ScriptTypeWitnessV1Taproot),
        (script.is_witness_program(), ScriptTypeWitnessUnknown),
        (script.is_p2pkh(), ScriptTypePubkeyHash),
        (script.is_p2sh(), ScriptTypeScriptHash),
        (script.is_p2pk(), ScriptTypePubkey),
        (script.is_multisig(), ScriptTypeMultisig),
        (script.is_op_return(), ScriptTypeNulldata),
    ];
    types.into_iter().find(|(is, _)| *is).map_or(ScriptTypeNonStandard, |(_, kind)| kind)
}

/// As in LND, coins with fewer confirmations than are asked for count as unconfirmed.
pub async fn balance(
    instance: &Instance,
    WalletBalanceRequest { account, min_confs }: WalletBalanceRequest,
) -> Result<WalletBalanceResponse, Status> {
    check_account(&account)?;
    let mut wallet = wallet_balance(instance.active()?).await?;
    if !matches!(min_confs, 0 | 1) {
        let deep =
            unspent(instance, ListUnspentRequest { min_confs, max_confs: i32::MAX, account });
        let deep = deep.await?.iter().map(|it| it.amount_sat).sum();
        wallet.confirmed_balance = wallet.confirmed_balance.min(deep);
        wallet.unconfirmed_balance = wallet.total_balance - wallet.confirmed_balance;
    }
    Ok(wallet)
}

/// As in LND, leased coins are in no figure but their own.
pub async fn wallet_balance(active: &Active) -> Result<WalletBalanceResponse, Failure> {
    let (wallet, reserve) = active.read(|node| node.wallet()).await?;
    Ok(WalletBalanceResponse {
        total_balance: sat(wallet.free + wallet.unconfirmed),
        confirmed_balance: sat(wallet.free),
        unconfirmed_balance: sat(wallet.unconfirmed),
        locked_balance: sat(wallet.leased),
        reserved_balance_anchor_chan: sat(reserve),
    })
}

/// The coins that no transaction of ours spends, and no PSBT holds.
pub async fn unspent(
    instance: &Instance,
    request: ListUnspentRequest,
) -> Result<Vec<Utxo>, Status> {
    let ListUnspentRequest { min_confs, max_confs, account } = request;
    check_account(&account)?;
    if min_confs < 0 || min_confs > max_confs {
        return Err(Status::invalid_argument("min_confs must be from 0 to max_confs"));
    }
    let purse = instance.active()?.read(|node| node.accounts().purse()).await?;
    let utxos = purse.coins.iter().filter(|coin| !coin.is_reserved).map(|coin| Utxo {
        address: address(&coin.output, &instance.config),
        amount_sat: sat(coin.output.value),
        pk_script: coin.output.script_pubkey.to_hex_string(),
        outpoint: Some(outpoint(coin.outpoint)),
        confirmations: confirmations(coin.height.map(|height| height.0), &purse).into(),
    });
    let wanted = i64::from(min_confs)..=i64::from(max_confs);
    Ok(utxos.filter(|utxo| wanted.contains(&utxo.confirmations)).collect())
}

#[cfg(test)]
mod tests {
    use bitcoin::Amount;
    use bitcoin::constants::genesis_block;
    use picket_channel::Height;
    use picket_config::init;

    use super::*;

    #[test]
    fn an_unconfirmed_transaction_is_not_dated_by_an_outvoted_clock() {
        let (folder, hosts) =
            (tempfile::tempdir().unwrap(), [1, 2, 3].map(|n| [127, 0, 0, n].into()));
        let args = init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
        let record = picket_history::Transaction {
            raw: bitcoin::consensus::serialize(&genesis_block(Network::Regtest).txdata[0]),
            kind: Kind::Withdrawal,
            amount_sat: 0,
            fee_sat: None,
            own_inputs: Vec::new(),
            own_outputs: Vec::new(),
        };
        let (coins, unconfirmed, labels) = Default::default();
        let purse =
            Purse { height: Height(0), coins, unconfirmed, labels, raised_closes: Amount::ZERO };
        let true_unix_s = clock::own_unix_ms() / 1000 + 86_400;
        (0..2).for_each(|other| clock::hear(other, true_unix_s * 1000));
        let listed = transaction(&record, None, &purse, &init::write(&args).unwrap()[0]);
        assert!(listed.time_stamp.abs_diff(true_unix_s as i64) < 3_600, "{}", listed.time_stamp);
    }
}
