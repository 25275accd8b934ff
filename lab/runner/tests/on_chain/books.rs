//! The node's money, worked out from the chain and the seed alone.

use std::collections::{HashMap, HashSet};

use bitcoin::bip32::{DerivationPath, Xpriv};
use bitcoin::secp256k1::Secp256k1;
use bitcoin::{Amount, Network, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use picket_config::Config;
use picket_lab::Scenario;
use picket_simchain::{Client, Sender};
use picket_testbed::Host;

pub const DEPOSIT: u64 = 20_000_000;
pub const ANCHOR: u64 = 330;

pub struct Books {
    /// The first scripts of the BIP 84 wallet of the node's seed.
    scripts: HashSet<ScriptBuf>,
}

impl Books {
    /// Makes the deposit.
    pub fn open(scenario: &Scenario) -> Books {
        let config = Config::load(&scenario.testbed.config_path(Host::ALL[0])).unwrap();
        let master = Xpriv::new_master(Network::Regtest, config.seed().unwrap().expose()).unwrap();
        let secp = Secp256k1::new();
        let script = |keychain: u32, index: u32| {
            let path: DerivationPath = format!("m/84'/1'/0'/{keychain}/{index}").parse().unwrap();
            let key = master.derive_priv(&secp, &path).unwrap().to_priv().public_key(&secp);
            ScriptBuf::new_p2wpkh(&key.wpubkey_hash().unwrap())
        };
        let deposit = TxOut { value: Amount::from_sat(DEPOSIT), script_pubkey: script(0, 0) };
        scenario.chain.fund(vec![deposit]).unwrap();
        Books { scripts: (0..100).map(|index| script(1, index)).chain([script(0, 0)]).collect() }
    }

    pub fn wallet_sat(&self, chain: &Client) -> u64 {
        self.unspent_sat(&confirmed(chain))
    }

    fn unspent_sat(&self, txs: &HashMap<Txid, Transaction>) -> u64 {
        let spent: HashSet<_> = txs.values().flat_map(spends).collect();
        let outputs = txs
            .iter()
            .flat_map(|(txid, tx)| (0..).map(|vout| OutPoint::new(*txid, vout)).zip(&tx.output));
        let ours = outputs.filter(|(at, output)| {
            !spent.contains(at) && self.scripts.contains(&output.script_pubkey)
        });
        ours.map(|(_, output)| output.value.to_sat()).sum()
    }

    /// What the wallet should hold less what it does hold, given what each closed channel owed the
    /// node. The only leaks allowed are the fees of the node's own transactions and, where the node
    /// funded a channel, the closing transaction's fee and anchors.
    pub fn discrepancy(&self, chain: &Client, due_sat: &[(OutPoint, u64)]) -> i64 {
        let txs = confirmed(chain);
        let value = |at: OutPoint| txs[&at.txid].output[at.vout as usize].value.to_sat() as i64;
        let paid = |tx: &Transaction| {
            tx.output.iter().map(|output| output.value.to_sat() as i64).collect::<Vec<_>>()
        };
        let sent = chain
            .broadcasts()
            .unwrap()
            .into_iter()
            .filter(|sent| matches!(sent.from, Sender::Rpc(_)));
        let nodes: HashSet<_> = sent.map(|sent| sent.tx.compute_txid()).collect();
        let fundings: HashSet<_> = due_sat.iter().map(|(funding, _)| *funding).collect();

        let mut expected = (DEPOSIT + due_sat.iter().map(|(_, sat)| sat).sum::<u64>()) as i64;
        for (txid, tx) in &txs {
            let spent = tx.input[0].previous_output;
            if fundings.contains(&spent) {
                if nodes.contains(&spent.txid) {
                    // The node put in the capacity, and pays for the close.
                    let kept: i64 = paid(tx).into_iter().filter(|sat| *sat != ANCHOR as i64).sum();
                    expected -= value(spent) + (value(spent) - kept);
                }
            } else if nodes.contains(txid) {
                let anchors: i64 = spends(tx).map(value).filter(|sat| *sat == ANCHOR as i64).sum();
                expected -=
                    spends(tx).map(value).sum::<i64>() - paid(tx).iter().sum::<i64>() - anchors;
            }
        }
        expected - self.unspent_sat(&txs) as i64
    }
}

pub fn confirmed(chain: &Client) -> HashMap<Txid, Transaction> {
    let blocks = chain.blocks_since(None).unwrap().blocks;
    let txs = blocks.into_iter().flat_map(|block| block.txdata.into_iter().skip(1));
    txs.map(|tx| (tx.compute_txid(), tx)).collect()
}

fn spends(tx: &Transaction) -> impl Iterator<Item = OutPoint> {
    tx.input.iter().map(|input| input.previous_output)
}
