//! The operator's commands.

use picket_api::model::{Fees, Stage};
use picket_channel::ChannelKey;
use picket_config::HostId;
use picket_history::{Forward, Kind, Transaction};
use picket_log::Offline;

use crate::fixture::*;

#[track_caller]
fn assert_fails(outcome: Result<String, String>, with: &str) {
    let error = outcome.unwrap_err();
    assert!(error.contains(with), "{error}");
}

#[test]
fn a_peers_text_stays_text_in_every_format() {
    let cluster = Cluster::start(&[Stage::Active]);
    let [table, json, csv] =
        ["peers", "peers --json", "peers --csv"].map(|command| cluster.picket(command).unwrap());
    let error = cluster.picket(&format!("open {} 100000", node_id(1))).unwrap_err();
    for output in [&table, &json, &csv, &error] {
        assert!(!output.contains(['\u{1b}', '\u{202e}']) && output.contains('é'), "{output:?}");
    }
    assert_eq!(cluster.json("peers")[0]["alias"], HOSTILE);
    let record = csv::Reader::from_reader(csv.as_bytes()).records().next().unwrap().unwrap();
    assert_eq!(&record[6], r#"'=<img src=x id=evil>\u{1b}[2J\u{202e},"é"#);
}

#[test]
fn id_tells_peers_whom_to_dial_and_where() {
    let row = &Cluster::start(&[]).json("id")[0];
    let (id, address) = row["uri"].as_str().unwrap().split_once('@').unwrap();
    assert!(id == row["node_id"] && id.len() == 66);
    address.parse::<std::net::SocketAddr>().unwrap();
}

#[test]
fn status_works_without_this_hosts_instance_and_fails_with_the_reason_when_offline() {
    let cluster = Cluster::start(&[]);
    cluster.stop_api(1);
    assert_eq!(cluster.json("status")[0]["role"], "active");
    assert_fails(cluster.picket("status --host 2"), "no host answers");
    cluster.world.lock().offline = Some(Offline::StoreFull);
    assert_fails(cluster.picket("status"), "no instance is active: the store is full");
}

#[test]
fn status_fails_with_the_reason_when_the_active_is_cut_off() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().out_of_reach = vec![HostId::ALL[2]];
    cluster.picket("status").unwrap();
    cluster.world.lock().out_of_reach = HostId::ALL.into();
    assert_fails(cluster.picket("status"), "host-1 is active, but it reaches no peer");
}

#[test]
fn a_handover_goes_to_the_named_standby_and_shows_in_the_history() {
    let cluster = Cluster::start(&[]);
    // Host 1 is active already, so nothing happens.
    assert_eq!(cluster.json("handover --to 1")[0]["cause"], "first-start");
    assert_eq!(cluster.json("handover --to 3")[0]["host"], "host-3");
    assert_eq!(
        cluster.picket("history").unwrap(),
        "EPOCH  TIME                      HOST    CAUSE        OUTAGE_MS\n    \
             1  1970-01-01T00:01:00.000Z  host-1  first-start          -\n    \
             2  1970-01-01T00:02:00.000Z  host-3  handover           612\n"
    );
}

#[test]
fn a_handover_that_committed_is_a_success_whatever_befalls_the_successor() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().offline_after_handover = Some(Offline::NoQuorum);
    assert_eq!(cluster.json("handover --to 3")[0]["host"], "host-3");
}

#[test]
fn a_handover_to_a_host_that_is_not_ready_is_refused_with_the_reason() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().out_of_reach = vec![HostId::ALL[2]];
    assert_fails(cluster.picket("handover --to 3"), "host-3 cannot take over: it reaches no peer");
    cluster.world.lock().out_of_reach.push(HostId::ALL[1]);
    assert_fails(cluster.picket("handover"), "no standby is ready");
    assert_eq!(cluster.world.lock().takeovers.len(), 1);
}

#[test]
fn fees_change_only_what_is_named_and_nothing_on_an_error() {
    let cluster = Cluster::start(&[Stage::Active; 2]);
    assert_fails(cluster.picket("fees --rate-ppm 5"), "required");
    assert_fails(cluster.picket("fees --all"), "required");
    assert_fails(cluster.picket("fees 100x1x0 7x7x7 --rate-ppm 5"), "there is no channel 7x7x7");
    assert_fails(cluster.picket("fees 100x1x65536 --rate-ppm 5"), "neither");
    assert_fails(cluster.picket("fees --all --expiry-delta 3"), "`fees.expiry_delta` is 3");
    assert_fails(cluster.picket("fees --all --rate-ppm 1000001"), "from 0 to 1000000");
    assert!(cluster.world.lock().fees.is_empty());

    cluster.picket("fees 101x1x0 --rate-ppm 5").unwrap();
    cluster.picket("fees --all --base-msat 0").unwrap();
    let fees = cluster.world.lock().fees[&ChannelKey(1)];
    assert_eq!(fees, Fees { base_msat: 0, rate_ppm: 5, ..DEFAULT_FEES });
    let listed = cluster.picket("fees --csv").unwrap();
    assert!(listed.contains("\n100x1x0,0,100,80,777,") && listed.contains("\n101x1x0,0,5,80,777,"));
}

#[test]
fn ending_a_payment_passes_on_the_outcome_and_brings_back_a_refusal() {
    let (cluster, hash) = (Cluster::start(&[Stage::Active]), "07".repeat(32));
    let end = |how: &str| cluster.picket(&format!("end-payment {hash} {how}"));
    assert_fails(end("--failed"), "with a preimage: false");
    assert_fails(end(&format!("--preimage {hash}")), "with a preimage: true");
}

#[test]
fn a_close_that_cannot_work_or_could_lose_the_channel_is_refused() {
    let cluster = Cluster::start(&[Stage::Inactive, Stage::InDoubt]);
    assert_fails(cluster.picket("close 100x1x0"), "not connected");
    assert_fails(cluster.picket("close 101x1x0 --force"), "picket vouch");
    assert_eq!(cluster.world.lock().count("close"), 0);
    cluster.picket(&format!("close {} --force", funding(0))).unwrap();
    assert_eq!(cluster.world.lock().count("close"), 1);
}

#[test]
fn the_wallet_shows_the_money_in_every_stage_and_its_reserve() {
    let cluster = Cluster::start(&[Stage::Active, Stage::Opening, Stage::Closed]);
    let wallet = &cluster.json("wallet")[0];
    for column in ["in_channels_sat", "opening_sat", "closing_sat"] {
        assert_eq!(wallet[column], 599_000, "{column}");
    }
    assert_eq!(wallet["reserve_sat"], 156_100);
}

#[test]
fn the_wallet_names_what_a_peak_needs() {
    let cluster = Cluster::start(&[Stage::Active, Stage::Inactive]);
    let (plan, needed) = (&cluster.json("wallet peak 10")[0], 2 * (10 * 31_950 + 2 * 46_100));
    assert_eq!([&plan["needed_sat"], &plan["reserve_sat"]], [needed, 2 * needed]);
}

#[test]
fn the_wallet_takes_an_unconfirmed_sweep_off_what_is_closing() {
    let cluster = Cluster::start(&[Stage::Closed]);
    for (amount_sat, closing_sat) in [(400_000, 198_500), (600_000, 0)] {
        cluster.world.lock().accounts.unconfirmed = vec![Transaction {
            raw: Vec::new(),
            kind: Kind::Sweep,
            amount_sat,
            fee_sat: Some(500),
            own_inputs: Vec::new(),
            own_outputs: vec![0],
        }];
        assert_eq!(cluster.json("wallet")[0]["closing_sat"], closing_sat);
    }
}

#[test]
fn a_false_channel_is_not_listed_under_a_real_ones_point() {
    let cluster = Cluster::start(&[Stage::Active, Stage::Opening, Stage::Opening, Stage::Opening]);
    cluster.world.lock().edit = Some(|it| {
        for (impostor, real) in [(1, 0), (2, 3)] {
            it.channels[impostor].funding.outpoint = it.channels[real].funding.outpoint;
            std::sync::Arc::make_mut(&mut it.channels[impostor].terms).funder =
                picket_channel::Side::Remote;
            std::sync::Arc::make_mut(&mut it.channels[real].terms).funder =
                picket_channel::Side::Local;
        }
    });
    let pending = cluster.json("channels --pending");
    assert_eq!(pending[0]["peer"], node_id(4).to_string(), "{pending:?}");
    assert!(pending.get(1).is_none(), "{pending:?}");
}

#[test]
fn coins_go_to_no_address_of_another_network() {
    let cluster = Cluster::start(&[]);
    let mainnet = bitcoin::Address::p2wsh(bitcoin::Script::new(), bitcoin::Network::Bitcoin);
    assert_fails(
        cluster.picket(&format!("wallet send {mainnet} 5000")),
        "not an address on regtest",
    );
    assert_eq!(cluster.world.lock().count("withdraw"), 0);
}

#[test]
fn an_export_has_every_forward_of_its_period_once() {
    let cluster = Cluster::start(&[Stage::Active; 2]);
    let (incoming_scid, outgoing_scid) = (scid(0), scid(1));
    let forward = |n| Forward {
        unix_ms: n * 1000,
        incoming_scid,
        outgoing_scid,
        amount_msat: n,
        fee_msat: 1,
    };
    cluster.world.lock().forwards = (0..200_000).map(forward).collect();
    let csv = cluster.picket("forwards --since 1970-01-02 --until 1970-01-03 --csv").unwrap();
    let amounts =
        csv.lines().skip(1).map(|line| line.split(',').nth(3).unwrap().parse::<u64>().unwrap());
    assert!(amounts.eq(86_400..172_800));
    assert_eq!(cluster.json("forwards --since 7d"), serde_json::json!([]));
}

#[test]
fn an_export_of_several_pages_says_what_lnds_call_does() {
    let cluster = Cluster::start(&[Stage::Active]);
    let forward = |n: u64| {
        let [incoming_scid, outgoing_scid] = [n % 3, n % 7].map(scid);
        Forward {
            unix_ms: 1000 + n % 900,
            incoming_scid,
            outgoing_scid,
            amount_msat: n,
            fee_msat: n % 5,
        }
    };
    cluster.world.lock().forwards = (0..101_000).map(forward).collect();
    let rows = cluster.json("forwards --since 1970-01-01");
    let request = picket_api::proto::lnrpc::ForwardingHistoryRequest {
        index_offset: 99_000,
        num_max_events: 9_000,
        peer_alias_lookup: true,
        ..Default::default()
    };
    let events =
        cluster.wait(cluster.lnd(0).forwarding_history(request)).unwrap().forwarding_events;
    let id = |scid: u64| format!("{}x{}x{}", scid >> 40, (scid >> 16) & 0xff_ffff, scid & 0xffff);
    let expected = events.iter().map(|it| {
        serde_json::json!({
            "time": format!("1970-01-01T00:00:01.{:03}Z", it.timestamp_ns / 1_000_000 - 1000),
            "from": id(it.chan_id_in), "to": id(it.chan_id_out),
            "amount_msat": it.amt_out_msat, "fee_msat": it.fee_msat,
            "from_alias": it.peer_alias_in, "to_alias": it.peer_alias_out,
        })
    });
    assert!(rows.as_array().unwrap()[99_000..].iter().cloned().eq(expected));
}

#[test]
fn the_span_of_forwards_keeps_fractions_of_a_second() {
    let cluster = Cluster::start(&[]);
    let forward = |unix_ms| picket_history::Forward {
        unix_ms,
        incoming_scid: 1,
        outgoing_scid: 2,
        amount_msat: unix_ms,
        fee_msat: 0,
    };
    cluster.world.lock().forwards = [1_249, 1_250, 2_499, 2_500].map(forward).into();
    let rows =
        cluster.json("forwards --since 1970-01-01T00:00:01.25 --until 1970-01-01T00:00:02.5");
    let amounts: Vec<_> = rows.as_array().unwrap().iter().map(|row| &row["amount_msat"]).collect();
    assert_eq!(amounts, [1_250, 2_499]);
}

#[test]
fn settings_change_together_or_not_at_all() {
    let cluster = Cluster::start(&[]);
    let before = cluster.json("settings");
    for (change, error) in [
        ("fees.rate_ppm=1000001", "from 0 to 1000000"),
        ("fees.rate_ppm=cheap", "`fees.rate_ppm`: invalid type"),
        ("fees.max_expiry=60", "must exceed `fees.expiry_delta`"),
        ("channels.confirmations=0", "confirmations must be 1 to"),
        ("channels.deny_peers=mallory", "`channels.deny_peers[0]`"),
        ("node.workers=2", "not a shared setting"),
        ("fees", "expected KEY=VALUE"),
    ] {
        assert_fails(cluster.picket(&format!("settings set fees.base_msat=0 {change}")), error);
    }
    assert_eq!(cluster.json("settings"), before);

    let peers = [1, 2].map(|number| node_id(number).to_string());
    let set =
        format!("settings set channels.max_htlcs=50 channels.allow_peers={}", peers.join(","));
    assert_eq!(cluster.json(&set)[0]["value"], serde_json::json!(peers));
    assert_eq!(cluster.json("settings reset channels.allow_peers channels.max_htlcs"), before);
}

#[test]
fn an_admin_token_cannot_make_another() {
    use picket_api::proto::picket::{AddTokenRequest, operator_client::OperatorClient};
    let cluster = Cluster::start(&[]);
    let mut operator = OperatorClient::new(cluster.connect(1, cluster.admin_token()));
    let request = AddTokenRequest { kind: "admin".into(), sha256: "0".repeat(64), keep_old: false };
    let refusal = cluster.wait(operator.add_token(request)).unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::PermissionDenied);
    assert_fails(cluster.picket("token revoke 0123"), "no valid token has the id");
}

#[test]
fn a_channel_whose_close_has_begun_is_listed_as_closing() {
    assert_eq!(Cluster::start(&[Stage::ShuttingDown]).json("channels")[0]["state"], "closing");
}

#[test]
fn a_host_that_cannot_read_a_token_has_no_say_in_them_and_is_told_of() {
    use picket_api::shared::Choices;
    let cluster = Cluster::start(&[]);
    std::fs::remove_file(&cluster.configs[0].files.admin_token).unwrap();
    let [without, second, third] = cluster.configs.each_ref().map(Choices::from_files);
    assert!(Choices::agreed(&[&without, &without, &second]).is_none());
    let agreed = Choices::agreed(&[&without, &second, &third]).unwrap();
    assert!(
        agreed.ignored_in_files(&cluster.configs[0])[0].contains("cannot read its admin token")
    );
}

#[test]
fn a_host_without_a_quorum_does_not_guess_why() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().offline = Some(picket_log::Offline::NoQuorum);
    let said = cluster.picket("status").unwrap_err();
    assert!(said.contains("`picket store status`") && !said.contains("two members"), "{said}");
}
