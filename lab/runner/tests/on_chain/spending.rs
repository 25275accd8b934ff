//! The spending policy, against a caller that has the admin token.

use std::thread::scope;

use bitcoin::{Address, Amount, Network, Psbt, Script};
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::lnrpc::{self, *};
use picket_api::proto::picket::operator_client::OperatorClient;
use picket_api::proto::picket::{self, *};
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_api::proto::routerrpc::{SendPaymentRequest, SendToRouteRequest};
use picket_api::proto::signrpc::signer_client::SignerClient;
use picket_api::proto::signrpc::{KeyLocator, SharedKeyRequest};
use picket_api::proto::walletrpc::wallet_kit_client::WalletKitClient;
use picket_api::proto::walletrpc::{
    BumpFeeRequest, BumpForceCloseFeeRequest, FinalizePsbtRequest, FundPsbtRequest,
};
use picket_api::spending::rules::{Rule, changes, rule_of};
use picket_lab::api::Transport;
use picket_peers::PeerIndex;
use picket_testbed::Host;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::lnd_calls::{closing, to_standby};
use crate::opening::wait_until_wallet_is_whole;
use crate::stage::{Stage, with_peers};

const LIMIT: u64 = 50_000;
const TOO_MUCH: u64 = LIMIT + 1;
/// No transaction is so small that it could pay this within the limit.
const DEAR_RATE: u64 = 500;
const BUMP_CLOSE: &str = "/walletrpc.WalletKit/BumpForceCloseFee";

fn address(number: u8) -> String {
    bitcoin::Address::p2wsh(Script::from_bytes(&[number]), Network::Regtest).to_string()
}

fn run(stage: &Stage, line: &str) -> Result<Vec<Value>, String> {
    stage.ask(stage.testbed.active(), line)
}

#[track_caller]
fn refusal(stage: &Stage, line: &str) -> String {
    let refusal = run(stage, line).unwrap_err();
    assert!(refusal.contains("spending policy"), "{line}: {refusal}");
    refusal
}

fn used(stage: &Stage) -> u64 {
    stage.rows("spending")[0]["used_sat"].as_u64().unwrap()
}

/// Has the method `name` take more than the policy allows. `stuck` is an unconfirmed withdrawal.
async fn steal(stage: &Stage, link: Transport, name: &str, stuck: &str) -> tonic::Result<()> {
    let (mut lnd, mut operator) =
        (LightningClient::new(link.clone()), OperatorClient::new(link.clone()));
    let (mut router, mut wallet) =
        (RouterClient::new(link.clone()), WalletKitClient::new(link.clone()));
    let (thief, his_address) = (stage.swarm.identity(PeerIndex(0)).0, address(2));
    let (node_pubkey, peer) = (thief.serialize().to_vec(), thief.to_string());
    let (local_funding_amount, push_sat) = (1_000_000, TOO_MUCH as i64);
    let opening = OpenChannelRequest {
        node_pubkey: node_pubkey.clone(),
        local_funding_amount,
        push_sat,
        ..Default::default()
    };
    let gift =
        OpenRequest { peer, capacity_sat: 1_000_000, push_sat: TOO_MUCH, ..Default::default() };
    let plain = OpenRequest { push_sat: 0, ..gift.clone() };
    let dear = Some(DEAR_RATE as f64);
    let close = CloseRequest { channel: stage.funding(0).to_string(), ..Default::default() };
    let expiry = stage.height() + 83;
    let hop = Hop {
        chan_id: stage.channels[0].short_channel_id,
        pub_key: thief.to_string(),
        amt_to_forward_msat: push_sat * 1000,
        expiry,
        ..Default::default()
    };
    let route = Route {
        total_amt_msat: push_sat * 1000,
        total_time_lock: expiry,
        hops: vec![hop],
        ..Default::default()
    };
    let along =
        SendToRouteRequest { payment_hash: vec![1; 32], route: Some(route), ..Default::default() };
    match name {
        "/routerrpc.Router/SendPaymentV2" => {
            let (dest, payment_hash, amt) = (node_pubkey, vec![1; 32], push_sat);
            let request = SendPaymentRequest { dest, payment_hash, amt, ..Default::default() };
            router.send_payment_v2(request).await.map(drop)
        }
        "/routerrpc.Router/SendToRoute" => router.send_to_route(along).await.map(drop),
        "/routerrpc.Router/SendToRouteV2" => router.send_to_route_v2(along).await.map(drop),
        "/lnrpc.Lightning/SendCoins" => {
            let request =
                SendCoinsRequest { addr: his_address, amount: 1_000, ..Default::default() };
            lnd.send_coins(request).await.map(drop)
        }
        "/lnrpc.Lightning/SendMany" => {
            let addr_to_amount = [(address(1), 1_000), (his_address, 1_000)].into();
            lnd.send_many(SendManyRequest { addr_to_amount, ..Default::default() }).await.map(drop)
        }
        "/picket.Operator/Withdraw" => {
            let request = WithdrawRequest {
                address: address(1),
                amount_sat: 1_000,
                sat_per_vb: dear,
                ..Default::default()
            };
            operator.withdraw(request).await.map(drop)
        }
        "/picket.Operator/Bump" => {
            let request = BumpRequest { txid: stuck.into(), sat_per_vb: DEAR_RATE as f64 };
            operator.bump(request).await.map(drop)
        }
        "/walletrpc.WalletKit/BumpFee" => {
            let outpoint = Some(lnrpc::OutPoint { txid_str: stuck.into(), ..Default::default() });
            let request =
                BumpFeeRequest { outpoint, sat_per_vbyte: DEAR_RATE, ..Default::default() };
            wallet.bump_fee(request).await.map(drop)
        }
        BUMP_CLOSE => {
            let (chan_point, starting_feerate) = (closing(stage.funding(0)).channel_point, 30);
            let request =
                BumpForceCloseFeeRequest { chan_point, starting_feerate, ..Default::default() };
            wallet.bump_force_close_fee(request).await.map(drop)
        }
        "/walletrpc.WalletKit/FinalizePsbt" => {
            let request = ProposeRequest { channels: vec![plain], skip_absent: false };
            let Proposed { psbt, channels } =
                operator.propose_channels(request).await.unwrap().into_inner();
            let request = FundPsbtRequest { psbt, sat_per_vbyte: 3, ..Default::default() };
            let funded = wallet.fund_psbt(request).await.unwrap().into_inner();
            let inputs = Psbt::deserialize(&funded.funded_psbt).unwrap().inputs;
            assert!(inputs.iter().all(|it| it.final_script_witness.is_none()));
            let request =
                FinalizePsbtRequest { funded_psbt: funded.funded_psbt, ..Default::default() };
            let signed = wallet.finalize_psbt(request).await.map(drop);
            stage.rows(&format!("fund --cancel {}", hex::encode(&channels[0].pending_id)));
            signed
        }
        "/lnrpc.Lightning/OpenChannel" => lnd.open_channel(opening).await.map(drop),
        "/lnrpc.Lightning/OpenChannelSync" => lnd.open_channel_sync(opening).await.map(drop),
        "/lnrpc.Lightning/BatchOpenChannel" => {
            let one = BatchOpenChannel {
                node_pubkey,
                local_funding_amount,
                push_sat,
                ..Default::default()
            };
            let request = BatchOpenChannelRequest { channels: vec![one], ..Default::default() };
            lnd.batch_open_channel(request).await.map(drop)
        }
        "/picket.Operator/OpenChannel" => operator.open_channel(gift).await.map(drop),
        "/picket.Operator/OpenChannels" => {
            let request =
                OpenManyRequest { channels: vec![plain], sat_per_vb: dear, ..Default::default() };
            operator.open_channels(request).await.map(drop)
        }
        "/picket.Operator/OpenPresent" => {
            let request =
                OpenManyRequest { channels: vec![gift], sat_per_vb: None, ..Default::default() };
            operator.open_present(request).await.map(drop)
        }
        "/picket.Operator/ProposeChannels" => {
            let request = ProposeRequest { channels: vec![gift], skip_absent: false };
            operator.propose_channels(request).await.map(drop)
        }
        "/lnrpc.Lightning/CloseChannel" => {
            let request =
                CloseChannelRequest { delivery_address: his_address, ..closing(stage.funding(0)) };
            lnd.close_channel(request).await.map(drop)
        }
        "/picket.Operator/CloseChannel" => {
            operator.close_channel(CloseRequest { sat_per_vb: dear, ..close }).await.map(drop)
        }
        "/picket.Operator/CloseChannelOnTerms" => {
            let request = CloseRequest { address: Some(his_address), ..close };
            operator.close_channel_on_terms(request).await.map(drop)
        }
        "/picket.Operator/Splice" => {
            let (channel, out_sat, address) = (close.channel, Some(10_000), Some(his_address));
            operator
                .splice(SpliceRequest { channel, out_sat, address, ..Default::default() })
                .await
                .map(drop)
        }
        "/picket.Operator/ChangeSpendingPolicy" => {
            let request = SpendingChange { allow: vec![his_address], ..Default::default() };
            operator.change_spending_policy(request).await.map(drop)
        }
        "/picket.Operator/ChangeSettings" => {
            let (key, value) = ("channels.zero_conf_peers".into(), Some(thief.to_string()));
            let changes = vec![picket::SettingChange { key, value }];
            operator.change_settings(SettingChanges { changes }).await.map(drop)
        }
        "/picket.Operator/AddTower" => {
            let folder = tempfile::tempdir().unwrap();
            let args = picket_config::tower::Args {
                address: "127.0.0.9".parse().unwrap(),
                pay_to: address(1),
                chain: vec!["http://127.0.0.1:1".into()],
                chain_ca: None,
                out: folder.path().into(),
                port: 1,
                data_dir: "data".into(),
                seal: false,
                unseal_command: None,
            };
            let hosts =
                operator.list_towers(Empty {}).await.unwrap().into_inner().hosts_certificate;
            let tower = args.write(picket_config::Network::Regtest, &hosts).unwrap();
            operator.add_tower(EnrolledTower::from(&tower)).await.map(drop)
        }
        "/picket.Operator/RemoveTower" => {
            let name = "127.0.0.9:1".into();
            operator.remove_tower(picket::RemoveTowerRequest { name }).await.map(drop)
        }
        "/picket.Operator/Vouch" => {
            operator.vouch(picket::VouchRequest { channel: close.channel }).await.map(drop)
        }
        "/picket.Operator/Stop" => {
            let holder = operator.get_epoch(Empty {}).await.unwrap().into_inner().holder;
            let stop = picket_log::Receipt(rand::random()).stop().to_string();
            operator.stop(picket::StopRequest { holder, stop }).await.map(drop)
        }
        "/signrpc.Signer/DeriveSharedKey" => {
            let request = SharedKeyRequest { ephemeral_pubkey: node_pubkey, ..Default::default() };
            let mut signer = SignerClient::new(link);
            let key_loc = Some(KeyLocator { key_family: 21, key_index: 0 });
            signer
                .derive_shared_key(SharedKeyRequest { key_loc, ..request.clone() })
                .await
                .unwrap();
            signer.derive_shared_key(request).await.map(drop)
        }
        other => panic!("add a theft by {other}"),
    }
}

#[test]
fn no_method_takes_more_than_the_policy_allows_and_a_forced_close_is_never_held_back() {
    with_peers(2, |stage| {
        let runtime = &Runtime::new().unwrap();
        let script_pubkey = stage.rows("wallet address")[0]["address"].as_str().unwrap().to_owned();
        let script_pubkey =
            script_pubkey.parse::<Address<_>>().unwrap().assume_checked().script_pubkey();
        wait_until_wallet_is_whole(stage);
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key").display().to_string();
        stage.rows(&format!("spending set --limit {LIMIT} --allow {} --new-key {key}", address(1)));
        stage.chain.fund(vec![bitcoin::TxOut { value: Amount::ONE_BTC, script_pubkey }]).unwrap();
        stage.eventually("a second coin", || {
            stage.mine(1);
            (stage.rows("wallet")[0]["confirmed_sat"].as_u64() > Some(100_000_000)).then_some(())
        });
        let sent = stage.rows(&format!("wallet send {} 3000000", address(1)));
        let (stuck, before) = (sent[0]["txid"].as_str().unwrap(), used(stage));
        assert!((100..LIMIT / 10).contains(&before), "only its fee counts, and not {before}");

        let link = to_standby(stage, runtime);
        let mut guarded = Vec::from_iter(changes().filter(|it| rule_of(it) != Some(Rule::Free)));
        // Its PSBT goes on holding a coin.
        guarded.sort_by_key(|path| path.ends_with("/FinalizePsbt"));
        // That one needs a close, and is tried last.
        for path in guarded.into_iter().filter(|path| *path != BUMP_CLOSE) {
            let refusal =
                runtime.block_on(steal(stage, link.clone(), path, stuck)).expect_err(path);
            assert!(refusal.message().contains("spending policy"), "{path}: {refusal}");
            assert_eq!(used(stage), before, "{path}");
        }
        let id = stage.rows("spending requests")[0]["id"].as_str().unwrap().into();
        let mut operator = OperatorClient::new(link.clone());
        runtime.block_on(operator.approve_with_seed(picket::LooseningId { id })).unwrap_err();
        assert_eq!(stage.chain.mempool().unwrap().len(), 1);
        assert_eq!(stage.rows("channels")[0]["state"], "active");

        stage.rows(&format!("wallet bump {stuck} --fee-rate 50"));
        let mempool = stage.eventually("the child", || {
            Some(stage.chain.mempool().unwrap()).filter(|all| all.len() == 2)
        });
        assert_eq!(used(stage), mempool.iter().map(|it| it.fee.to_sat()).sum::<u64>());

        stage.rows(&format!("spending set --limit 0 --disallow {}", address(1)));
        stage.force_close(0);
        stage.await_spend(stage.funding(0));
        let refusal = runtime.block_on(steal(stage, link, BUMP_CLOSE, stuck)).unwrap_err();
        assert!(refusal.message().contains("spending policy"), "{refusal}");
    });
}

#[test]
fn a_close_that_is_raised_by_hand_counts_what_each_raise_adds() {
    with_peers(2, |stage| {
        wait_until_wallet_is_whole(stage);
        stage.rows(&format!("spending set --limit {LIMIT}"));
        let id = stage.funding(0);
        assert!(run(stage, &format!("wallet bump {id} --fee-rate 20")).is_err());
        stage.set_presence(0, picket_peers::Presence::Offline);
        stage.force_close(0);
        stage.await_spend(stage.funding(0));
        for rate in [20, 40] {
            let raised = stage.rows(&format!("wallet bump {id} --fee-rate {rate}"));
            let txid = raised[0]["child_txid"].as_str().unwrap().parse().unwrap();
            let child = stage.eventually("the child", || stage.chain.transaction(txid).unwrap());
            assert_eq!(used(stage), child.fee.to_sat());
        }
    });
}

#[test]
fn the_count_outlasts_races_and_takeovers_and_only_the_key_or_the_delay_loosens() {
    with_peers(2, |stage| {
        let folder = tempfile::tempdir().unwrap();
        let [key, other_key] =
            ["key", "other"].map(|it| folder.path().join(it).display().to_string());
        let status =
            || stage.testbed.command(stage.testbed.active(), &["status"]).output().unwrap();
        wait_until_wallet_is_whole(stage);
        assert!(String::from_utf8(status().stderr).unwrap().contains("has no spending policy"));
        stage.rows(&format!("spending set --limit {LIMIT} --delay 144 --new-key {key}"));

        let peer = stage.swarm.identity(PeerIndex(0)).0;
        let gift = |host: usize| {
            let psbt = folder.path().join(format!("{host}.psbt"));
            let line = format!("open {peer} 1000000 --push-sat 30000 --psbt {}", psbt.display());
            stage.ask(Host::ALL[host % 3], &line).is_ok()
        };
        let passed = scope(|threads| {
            let calls = [0, 1, 2].map(|host| threads.spawn(move || gift(host)));
            calls.map(|call| call.join().unwrap())
        });
        assert_eq!(passed.iter().filter(|it| **it).count(), 1);
        let counted = used(stage);
        assert!((30_000..LIMIT).contains(&counted), "{counted}");
        stage.take_over();
        assert_eq!(used(stage), counted);
        stage.pay(0, 1, 1_000_000);

        let raise = "spending set --limit 60000";
        refusal(stage, raise);
        refusal(stage, &format!("spending set --new-key {other_key}"));
        stage.take_over();
        stage.eventually("the alert", || {
            (stage.metric("spending_requests") == Some(2.0)).then_some(())
        });
        let requests = stage.rows("spending requests");
        let [id, other_id] = [0, 1].map(|place| requests[place]["id"].as_str().unwrap());
        refusal(stage, &format!("spending approve {id} --key {other_key}"));
        refusal(stage, raise);
        stage.rows(&format!("spending cancel {other_id}"));
        stage.rows(&format!("spending approve {id} --key {key}"));
        refusal(stage, "spending set --limit 60001");
        assert_eq!(stage.rows(raise)[0]["limit_sat"], 60_000);

        assert!(!stage.with_receipt("stop"));
        let stop = stage.rows("spending requests").pop().unwrap();
        assert!(stop["due_height"].is_null(), "no delay stands in for a key");
        stage.rows(&format!("spending approve {} --key {key}", stop["id"].as_str().unwrap()));
        assert!(stage.with_receipt("stop") && stage.with_receipt("start"));
        assert!(!stage.rows("spending requests").iter().any(|it| it["what"] == stop["what"]));

        refusal(stage, "spending remove");
        let removal = stage.rows("spending requests").pop().unwrap();
        stage.rows(&format!("spending approve {} --seed", removal["id"].as_str().unwrap()));
        stage.rows("spending remove");
        stage.rows(&format!("spending set --limit {LIMIT} --delay 144"));
        assert_eq!(used(stage), counted);

        let risk = "settings set channels.max_dust_sat=900000";
        let due = stage.eventually("the delay to begin", || {
            refusal(stage, risk)
                .rsplit_once("from block ")?
                .1
                .split(' ')
                .next()?
                .parse::<u32>()
                .ok()
        });
        stage.rows("settings set channels.max_dust_sat=9000 fees.rate_ppm=5");
        stage.mine_to(due - 1);
        let has_tip = || (stage.metric("block_height") == Some(f64::from(due - 1))).then_some(());
        stage.eventually("the tip", has_tip);
        refusal(stage, risk);
        stage.mine(1);
        stage.eventually("the delay to end", || run(stage, risk).ok());
        stage.eventually("the count to lapse", || (used(stage) == 0).then_some(()));
    });
}
