//! A channel that `channels.json` lists and the store lacks, as after the store was put back.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, Sequence, Transaction, TxIn, TxOut};
use picket_channel::commitment::{funding_digest, to_remote_script, with_signatures};
use picket_channel::{ChannelKey, Height, Keys, curve};
use picket_config::Config;
use picket_recovery::{ChannelList, FILE_NAME, Listed};
use picket_testbed::Host;

use crate::stage::{Stage, output, with_peers};

const KEY: ChannelKey = ChannelKey(5);
const BALANCE: u64 = 3_000_000;

/// The peer's commitment.
fn close(Listed { terms, funding, .. }: &Listed, both: [&Keys; 2]) -> Transaction {
    let (previous_output, sequence) = (funding.outpoint, Sequence(0x8000_0000));
    let script_pubkey = to_remote_script(&terms.local.keys.payment).to_p2wsh();
    let tx = Transaction {
        version: Version::TWO,
        lock_time: LockTime::from_consensus(0x2000_0000),
        input: vec![TxIn { previous_output, sequence, ..TxIn::default() }],
        output: vec![TxOut { value: Amount::from_sat(BALANCE), script_pubkey }],
    };
    let [ours, theirs] =
        both.map(|keys| curve::sign(funding_digest(funding, &tx), &keys.channel(KEY).funding));
    with_signatures(funding, tx, ours, theirs)
}

fn wait_until_status(stage: &Stage, text: &str, is_wanted: bool) {
    stage.eventually(text, || {
        let said = stage.try_picket(&["status"]).ok()?;
        (said.contains(text) == is_wanted).then_some(())
    });
}

#[test]
fn a_channel_that_only_the_list_has_raises_an_alert_and_its_close_is_swept() {
    with_peers(1, |stage| {
        let configs = Host::ALL.map(|it| Config::load(&stage.testbed.config_path(it)).unwrap());
        let paths = configs.each_ref().map(|it| it.node_dir().join(FILE_NAME));
        let (cluster, mut list) = (&configs[0].cluster.id, ChannelList::default());
        let mut listed = stage.eventually("a list", || {
            list.merge_file(&paths[0], cluster).ok()?;
            list.channels.values().next().cloned()
        });
        let (ours, theirs) = (configs[0].keys().unwrap(), Keys::from_seed(&[9; 32]));
        let terms = std::sync::Arc::make_mut(&mut listed.terms);
        (listed.funding.local_key, terms.local.keys) = ours.channel(KEY).public_keys();
        (listed.funding.remote_key, terms.remote.keys) = theirs.channel(KEY).public_keys();
        let funding = stage.chain.fund(vec![listed.funding.output()]).unwrap();
        listed.funding.outpoint = OutPoint::new(funding.compute_txid(), 0);
        listed.since = Height(stage.height());
        let close = close(&listed, [&ours, &theirs]);
        stage.mine(10);
        list.channels.insert(KEY, listed);
        stage.eventually("the alert", || {
            // A host may be writing its own list just then.
            for path in &paths {
                let has_it = std::fs::read_to_string(path)
                    .is_ok_and(|it| it.contains(&funding.compute_txid().to_string()));
                (!has_it).then(|| list.save(path, cluster).unwrap());
            }
            stage.try_picket(&["status"]).ok()?.contains("not in the store").then_some(())
        });

        let before = stage.balance()["wallet_msat"].as_u64().unwrap();
        stage.chain.mine_with(vec![close.clone()]).unwrap();
        stage.await_spend(output(&close, BALANCE));
        wait_until_status(stage, "have yet to be swept", true);
        stage.chain.reorg(1, Vec::new()).unwrap();
        stage.chain.clear_mempool().unwrap();
        wait_until_status(stage, "not in the store", true);

        stage.chain.mine_with(vec![close]).unwrap();
        stage.take_over();
        stage.eventually("the sweep", || {
            stage.mine(1);
            let now =
                stage.ask(stage.testbed.active(), "balance").ok()?[0]["wallet_msat"].as_u64()?;
            (now > before + (BALANCE - 5_000) * 1000).then_some(())
        });
        wait_until_status(stage, "have yet to be swept", false);
    });
}
