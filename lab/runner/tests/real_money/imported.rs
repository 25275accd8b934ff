//! A node that moved in from LND is lost, and its peers close with their real commitments.

use std::fs;

use bitcoin::consensus::Decodable;
use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Address, Network, OutPoint, Script, Transaction};
use picket_channel::commitment::to_remote_script;
use picket_config::init;
use picket_import::{Census, Export, fixture};
use picket_recovery::{ChannelList, Listed};
use picket_simchain::{Args, Server, rpc_url};
use picket_testbed::{CHAIN_ADDRESS, isolated};
use serde_json::Value;
use tempfile::TempDir;

use crate::{Safe, mine_until_done, output};

fn decode<T: Decodable>(hex: &Value) -> T {
    deserialize_hex(hex.as_str().unwrap()).unwrap()
}

/// The cluster's own folder is gone when this returns.
fn safe_of_hub() -> (Safe, ChannelList) {
    let (folder, hosts) = (TempDir::new().unwrap(), [1, 2, 3].map(|it| [127, 0, 0, it].into()));
    let args = init::Args::regtest(folder.path(), hosts, &rpc_url(CHAIN_ADDRESS));
    let [config, ..] = init::write(&init::Args { seal: true, moving_in: true, ..args }).unwrap();
    config.unseal_with(&folder.path().join("unseal.key")).unwrap();
    let (to, state) = (config.destination().unwrap(), folder.path().join("state"));
    fs::write(&config.files.imported_keys, fixture::export("hub.keys", &to)).unwrap();
    fs::write(&state, fixture::export("hub.state", &to)).unwrap();
    let export = Export::open(&state, &to, &config.keys().unwrap()).unwrap();
    let proved = export.prove(&Census::read(&fixture::path("hub.census")).unwrap(), !0).unwrap();

    let (safe, mut list) =
        (Safe::of(&config.path, &folder.path().join("recovery.key")), ChannelList::default());
    for it in proved.channels.into_iter().map(|it| it.channel) {
        let listed = Listed {
            spliced: Vec::new(),
            peer: it.peer(),
            since: it.scid().unwrap().block(),
            terms: it.shared_terms(),
            funding: *it.funding(),
        };
        list.channels.insert(it.key(), listed.into());
    }
    list.save(&safe.0.path().join("channels.json"), &config.cluster.id).unwrap();
    (safe, list)
}

#[test]
fn imported_channels_are_recovered_from_the_safe_alone() {
    isolated(|| {
        let (safe, list) = safe_of_hub();
        let server = Server::start(Args { listen: vec![CHAIN_ADDRESS], block_ms: 0 }).unwrap();
        let chain = server.client();
        let recorded: Value = serde_json::from_slice(&fixture::bytes("chain.json")).unwrap();
        let all = |name: &str| recorded[name].as_array().unwrap().iter();
        // Only the transactions come out the same, and the closes need those.
        all("blocks").for_each(|block| _ = chain.replay(decode(block)));
        let closes: Vec<Transaction> = all("latest").map(|it| decode(&it["transaction"])).collect();
        chain.mine_with(closes.clone()).unwrap();

        let to = Address::p2wsh(Script::new(), Network::Regtest);
        let mut recover =
            safe.command(&format!("recover close-all --channels channels.json --to {to}"));
        mine_until_done(&mut recover, &chain);
        let scripts =
            list.channels.values().map(|it| to_remote_script(&it.terms.local.keys.payment));
        let (scripts, mut swept) = (Vec::from_iter(scripts.map(|it| it.to_p2wsh())), 0);
        for close in &closes {
            for (vout, _) in
                (0..).zip(&close.output).filter(|it| scripts.contains(&it.1.script_pubkey))
            {
                let sweep = chain.spender(OutPoint::new(close.compute_txid(), vout)).unwrap();
                assert_eq!(sweep.unwrap().tx.output[0].script_pubkey, to.script_pubkey());
                swept += 1;
            }
        }
        assert_eq!(swept, 3, "the hub has a balance in all channels but one");

        fs::remove_file(safe.0.path().join("imported.keys")).unwrap();
        assert!(output(&mut recover).unwrap_err().contains("imported channels need"));
    });
}
