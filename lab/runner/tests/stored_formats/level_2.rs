//! What only format level 2 stores: fundings by PSBT, a held payment, a keysend and macaroons.

use std::fs;
use std::path::Path;

use bitcoin::{EcdsaSighashType, OutPoint, Psbt, Transaction};
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::lnrpc::{AddInvoiceResponse, Invoice, PaymentHash};
use picket_channel::Preimage;
use picket_config::Config;
use picket_lab::Scenario;
use picket_peers::{ChannelIndex, PeerIndex};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use crate::client::{AMOUNT_SAT, Client, round};
use crate::open::insist;
use crate::vault::{Vault, segwit, signature, with_signature};
use crate::{ask, ask_text};

const HELD: Preimage = Preimage([71; 32]);
const KEYSEND: Preimage = Preimage([72; 32]);
const CAPACITY_SAT: u64 = 1_000_000;

#[derive(Serialize, Deserialize)]
pub struct Left {
    /// An open channel that the outside wallet funded.
    pub funded: OutPoint,
    /// A funding that has its commitment, and that nobody has broadcast.
    unpublished: Transaction,
}

/// Peers 0 to 2 must be there.
pub fn do_one_of_each(scenario: &Scenario, folder: &Path) -> Left {
    let picket = |line: &str| scenario.eventually(line, || ask_text(folder, line).ok());
    for name in ["kept", "revoked"] {
        picket(&format!("macaroon bake {name} readonly --out {}", folder.join(name).display()));
    }
    picket("macaroon revoke revoked");

    picket("settings set receive.keysend=true");
    let mut route = round(scenario, 0, [0, 0], &AddInvoiceResponse::default(), AMOUNT_SAT);
    route.hops[1].mpp_record = None;
    route.hops[1].custom_records.insert(picket_channel::Path::KEYSEND, KEYSEND.0.into());
    let attempt = Runtime::new().unwrap().block_on(async {
        Client::new(scenario, scenario.testbed.active()).send(KEYSEND.hash().0.into(), route).await
    });
    assert_eq!(attempt.unwrap().preimage, KEYSEND.0);

    let funded = OutPoint::new(fund(scenario, folder, 0, "").compute_txid(), 0);
    scenario.eventually("the funded channel", || {
        scenario.chain.mine(1).unwrap();
        ask(folder, &format!("fees {funded} --rate-ppm 55")).ok()
    });
    let unpublished = fund(scenario, folder, 1, " --no-publish");

    let line = format!("invoice {AMOUNT_SAT} --hold {} --final-blocks 144", held_hash());
    let invoice = ask(folder, &line).unwrap()[0]["invoice"].as_str().unwrap().parse().unwrap();
    scenario.swarm.pay_invoice(ChannelIndex(2), invoice).unwrap();
    insist(folder, "the held payment", || expect_held(folder));
    Left { funded, unpublished }
}

fn fund(scenario: &Scenario, folder: &Path, peer: usize, flags: &str) -> Transaction {
    let (vault, scratch) = (Vault::new(scenario, segwit()), tempfile::tempdir().unwrap());
    let (file, node) = (scratch.path().join("psbt"), scenario.swarm.identity(PeerIndex(peer)).0);
    let open = format!("open {node} {CAPACITY_SAT} --psbt {}", file.display());
    insist(folder, &open, || ask(folder, &open).map(drop));
    let psbt = vault.fund(&Psbt::deserialize(&fs::read(&file).unwrap()).unwrap());
    let psbt = with_signature(&psbt, signature(&psbt, EcdsaSighashType::All));
    fs::write(&file, psbt.serialize()).unwrap();
    let fund = format!("fund {}{flags}", file.display());
    insist(folder, &fund, || ask_text(folder, &fund).map(drop));
    psbt.extract_tx().unwrap()
}

fn held_hash() -> String {
    hex::encode(HELD.hash().0)
}

fn expect_held(folder: &Path) -> Result<(), String> {
    let rows = ask(folder, &format!("invoices {}", held_hash()))?;
    (rows[0]["state"] == "held").then_some(()).ok_or(format!("{rows:?}"))
}

/// Requires what no listing shows: that each macaroon can do what it could, and no more.
pub fn assert_known(folder: &Path) {
    insist(folder, "the held payment", || expect_held(folder));
    insist(folder, "the setting", || {
        let row = ask(folder, "settings")?.into_iter().find(|it| it["key"] == "receive.keysend");
        assert_eq!(row.unwrap()["value"].to_string().trim_matches('"'), "true");
        Ok(())
    });

    let (config, runtime) = (Config::load(&folder.join("host-1/picket.toml")), Runtime::new());
    let (config, runtime) = (config.unwrap(), runtime.unwrap());
    let _inside = runtime.enter();
    let holder = |name| {
        let macaroon = fs::read(folder.join(name)).unwrap();
        LightningClient::new(picket_lab::api::connect(&config, &macaroon).unwrap())
    };
    let look_up = |name| {
        let hash = PaymentHash { r_hash: KEYSEND.hash().0.into(), ..PaymentHash::default() };
        runtime.block_on(holder(name).lookup_invoice(hash))
    };
    insist(folder, "the keysend", || {
        let invoice = look_up("kept").map_err(|it| it.to_string())?.into_inner();
        assert!(invoice.is_keysend && invoice.settled && invoice.amt_paid_sat == AMOUNT_SAT);
        Ok(())
    });
    assert_eq!(look_up("revoked").unwrap_err().code(), tonic::Code::Unauthenticated);
    let write = runtime.block_on(holder("kept").add_invoice(Invoice::default()));
    assert_eq!(write.unwrap_err().code(), tonic::Code::PermissionDenied);
}

impl Left {
    /// Confirms the funding that was left to the outside wallet, and returns its output.
    pub fn publish(&self, chain: &picket_simchain::Client) -> OutPoint {
        chain.mine_with(vec![self.unpublished.clone()]).unwrap();
        OutPoint::new(self.unpublished.compute_txid(), 0)
    }
}

/// Once its channel has closed by force, the held payment can still be taken.
pub fn claim_held(folder: &Path, chain: &picket_simchain::Client) {
    let settle = format!("settle-invoice {}", hex::encode(HELD.0));
    insist(folder, &settle, || ask(folder, &settle).map(drop));
    insist(folder, "the claim", || {
        let inputs = chain.mempool().unwrap().into_iter().flat_map(|it| it.tx.input);
        let mut witnesses = inputs.flat_map(|input| input.witness.to_vec());
        witnesses.find(|item| *item == HELD.0).map(drop).ok_or(String::new())
    });
}
