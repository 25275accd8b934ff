//! What an operator chooses of openings and withdrawals, across takeovers and under a spending policy.

use bitcoin::{Address, Network, OutPoint, Script};
use picket_api::proto::lnrpc::{
    self, GetTransactionsRequest, ListChannelsRequest, OpenChannelRequest, SendCoinsRequest,
};
use picket_peers::PeerIndex;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::accounting::totals;
use crate::lnd_calls::standby;
use crate::opening::wait_until_wallet_is_whole;
use crate::stage::{Stage, with_peers};

fn address(number: u8) -> Address {
    Address::p2wsh(Script::from_bytes(&[number]), Network::Regtest)
}

fn peer(stage: &Stage) -> String {
    stage.swarm.identity(PeerIndex(1)).0.to_string()
}

#[track_caller]
fn assert_refused(stage: &Stage, line: &str, reason: &str) {
    let refusal = stage.ask(stage.testbed.active(), line).unwrap_err();
    assert!(refusal.contains(reason), "{line}: {refusal}");
}

/// Takes over, and mines until the one channel that is opening is in use.
fn see_opened(stage: &Stage, runtime: &Runtime) -> lnrpc::Channel {
    stage.take_over();
    stage.eventually("the funding", || stage.chain.mempool().unwrap().pop());
    stage.eventually("the channel", || {
        stage.mine(1);
        let request = ListChannelsRequest { active_only: true, ..Default::default() };
        let listed = runtime.block_on(standby(stage, runtime).list_channels(request)).ok()?;
        listed.into_inner().channels.into_iter().find(|it| it.initiator)
    })
}

fn notes(stage: &Stage, kind: &str) -> Vec<Value> {
    let lines = stage.rows("export").into_iter().filter(|line| line["kind"] == kind);
    lines.map(|line| line["note"].clone()).collect()
}

/// Change also holds what it takes to raise its payment, of a few coins, in a spike.
fn assert_only_the_reserve_is_left(stage: &Stage) {
    let wallet = stage.rows("wallet").remove(0);
    let [held, reserve] = ["confirmed_sat", "reserve_sat"].map(|it| wallet[it].as_u64().unwrap());
    assert!((reserve + 45_000..reserve + 100_000).contains(&held), "{wallet}");
}

#[test]
fn an_openings_choices_outlast_a_takeover_and_the_peers_close_pays_the_address() {
    with_peers(2, |stage| {
        let (runtime, cold) = (&Runtime::new().unwrap(), address(1));
        wait_until_wallet_is_whole(stage);
        let request = OpenChannelRequest {
            node_pubkey_string: peer(stage),
            fund_max: true,
            close_address: cold.to_string(),
            remote_csv_delay: 1008,
            fee_rate: 2500,
            use_fee_rate: true,
            base_fee: 77,
            memo: "a shop".into(),
            ..Default::default()
        };
        runtime.block_on(standby(stage, runtime).open_channel_sync(request)).unwrap();
        let channel = see_opened(stage, runtime);
        let delay = channel.remote_constraints.unwrap().csv_delay;
        assert_eq!((channel.close_address, delay), (cold.to_string(), 1008));
        assert_eq!(channel.memo, "a shop");
        assert_eq!(notes(stage, "open"), ["memo: a shop"]);
        let fees = stage.rows("fees");
        let chosen = Vec::from_iter(fees.iter().filter(|it| it["rate_ppm"] == 2500));
        assert!(chosen.len() == 1 && chosen[0]["base_msat"] == 1000, "{fees:?}");
        assert_only_the_reserve_is_left(stage);
        assert_refused(stage, &format!("open {} max", peer(stage)), "nothing is left");
        let point = channel.channel_point;
        assert_refused(stage, &format!("close {point} --to {}", address(2)), "another address");

        stage.swarm.close(picket_peers::ChannelIndex(2)).unwrap();
        let [close] = stage.confirm([point.parse().unwrap()]);
        assert_eq!(close.output[0].script_pubkey, cold.script_pubkey());
        let paid_msat = close.output[0].value.to_sat() as i64 * 1000;
        stage.eventually("the withdrawal", || {
            (totals(stage, "").get("withdrawal") == Some(&-paid_msat)).then_some(())
        });
        assert_eq!(notes(stage, "withdrawal"), [cold.to_string()]);
        stage.balance();
    });
}

#[test]
fn a_spending_policy_covers_a_close_address_a_contest_delay_and_a_sweep() {
    with_peers(2, |stage| {
        let (runtime, cold, other) = (&Runtime::new().unwrap(), address(1), address(2));
        let open = format!("open {} 5000000", peer(stage));
        wait_until_wallet_is_whole(stage);
        for delay in [143, 2017, 65_536 + 288] {
            assert_refused(stage, &format!("{open} --contest-delay {delay}"), "144 to 2016");
        }
        let legacy = "mipcBbFg9gMiCh81Kj8tqqdgoZub1ZJRfn";
        assert_refused(stage, &format!("{open} --close-to {legacy}"), "segwit");
        stage.rows("settings set channels.contest_delay_blocks=500");
        stage.rows(&format!("spending set --limit 50000 --allow {cold}"));
        let folder = tempfile::tempdir().unwrap();
        for line in [
            format!("{open} --close-to {other}"),
            format!("{open} --close-to {other} --skip-absent"),
            format!("{open} --close-to {other} --psbt {}/psbt", folder.path().display()),
            format!("{open} --contest-delay 499"),
            format!("wallet send {other} --all"),
            format!("wallet send {cold} --all --fee-rate 500"),
        ] {
            assert_refused(stage, &line, "spending policy");
        }

        let coin = stage.rows("coins")[0]["outpoint"].as_str().unwrap().to_owned();
        let line = format!("{open} --close-to {cold} --coin {coin} --memo shop --label first");
        stage.rows(&line);
        let point = see_opened(stage, runtime).channel_point;
        assert_refused(stage, &line, "not a free, confirmed coin");
        assert_eq!(notes(stage, "open"), ["memo: shop; label: first"]);

        let (addr, label) = (cold.to_string(), "sweep".to_owned());
        let request = SendCoinsRequest { addr, send_all: true, label, ..Default::default() };
        let sent = runtime.block_on(standby(stage, runtime).send_coins(request)).unwrap();
        let txid = sent.into_inner().txid;
        let is_listed = |is_mined: bool| {
            let request = GetTransactionsRequest::default();
            let listed = runtime.block_on(standby(stage, runtime).get_transactions(request));
            let mut listed = listed.ok()?.into_inner().transactions.into_iter();
            let tx = listed.find(|it| it.tx_hash == txid && (it.block_height > 0) == is_mined)?;
            assert_eq!((&*tx.label, &*tx.kind), ("sweep", "withdrawal"));
            Some(())
        };
        stage.take_over();
        stage
            .eventually("the sweep", || stage.chain.mempool().unwrap().pop().and(is_listed(false)));
        stage.mine(1);
        stage.eventually("its block", || is_listed(true));
        assert_eq!(notes(stage, "withdrawal"), [format!("{cold}; label: sweep")]);
        assert_only_the_reserve_is_left(stage);

        stage.rows(&format!("spending set --disallow {cold}"));
        assert_refused(stage, &format!("close {point}"), "spending policy");
        stage.rows(&format!("close {point} --force"));
        stage.await_spend(point.parse::<OutPoint>().unwrap());
        stage.balance();
    });
}
