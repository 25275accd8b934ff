//! LND's REST interface, over HTTP/1.1 as most of its clients speak it.

use std::io::{BufRead, BufReader};
use std::net::IpAddr;

use base64::Engine;
use picket_api::model::Stage;
use picket_config::{HostId, Service};
use picket_log::{Cause, Offline};
use reqwest::blocking::{Client, RequestBuilder};
use serde_json::{Value, json};

use crate::fixture::{Cluster, node_id, scid};
use crate::macaroons::{named, with};

/// Not the address from which a standby calls.
const FROM: [u8; 4] = [127, 0, 0, 9];

/// `request` is a verb, a path and any body. It goes to a standby.
pub fn prepare(cluster: &Cluster, token: &[u8], request: &str) -> RequestBuilder {
    let config = &cluster.configs[1];
    let ca = reqwest::Certificate::from_pem(config.tls().unwrap().ca_pem.as_bytes()).unwrap();
    let client =
        Client::builder().no_proxy().add_root_certificate(ca).local_address(IpAddr::from(FROM));
    let mut words = request.splitn(3, ' ');
    let [verb, path, body] = [(); 3].map(|()| words.next().unwrap_or_default());
    let url = config.url(config.host, Service::Api) + path;
    let request = client.build().unwrap().request(verb.parse().unwrap(), url).body(body.to_owned());
    request.header("Grpc-Metadata-macaroon", hex::encode_upper(token))
}

pub fn call(cluster: &Cluster, token: &[u8], request: &str) -> (u16, Value) {
    let response = prepare(cluster, token, request).send().unwrap();
    (response.status().as_u16(), serde_json::from_str(&response.text().unwrap()).unwrap())
}

#[test]
fn answers_are_in_lnds_json_and_requests_come_from_the_path_the_query_and_the_body() {
    let cluster = Cluster::start(&[Stage::Active, Stage::Active, Stage::Inactive]);
    let ask = |request: &str| {
        let (status, answer) = call(&cluster, &cluster.admin_token(), request);
        assert_eq!(status, 200, "{request}: {answer}");
        answer
    };
    let first = &ask("GET /v1/channels")["channels"][0];
    assert_eq!(
        (&first["chan_id"], &first["private"]),
        (&json!(scid(0).to_string()), &json!(false))
    );
    let hash = base64::engine::general_purpose::STANDARD.encode([9; 32]);
    assert_eq!(first["pending_htlcs"][0]["hash_lock"], hash);
    assert_eq!(first["pending_htlcs"][0]["expiration_height"], 900);

    let peer = hex::decode(node_id(2).to_string()).unwrap();
    let peer = format!("peer={}", base64::engine::general_purpose::URL_SAFE.encode(peer));
    for (query, count) in [("active_only=True", 2), ("inactiveOnly=1", 1), (&peer, 1)] {
        let listed = ask(&format!("GET /v1/channels?{query}"));
        assert_eq!(listed["channels"].as_array().unwrap().len(), count, "{query}");
    }
    assert_eq!(ask(&format!("GET /v1/graph/edge/{}", scid(0)))["capacity"], "1000000");
    let policy =
        r#"{"global": true, "base_fee_msat": "7", "feeRatePpm": 9, "time_lock_delta": 80}"#;
    assert_eq!(ask(&format!("POST /v1/chanpolicy {policy}")), json!({ "failed_updates": [] }));
    assert!(
        cluster.world.lock().fees.values().map(|it| (it.base_msat, it.rate_ppm)).eq([(7, 9); 3])
    );
}

#[test]
fn a_bad_request_is_refused_with_its_reason_and_changes_nothing() {
    let cluster = Cluster::start(&[Stage::Active]);
    let large = format!("POST /v1/chanpolicy {}", " ".repeat((4 << 20) + 1));
    let hints = format!(r#"POST /v1/invoices {{"route_hints":[{}]}}"#, ["{}"; 70_000].join(","));
    for (request, status, reason) in [
        (&*hints, 400, "over 65536 fields"),
        (r#"POST /v1/chanpolicy {"global":true,"fee_ppm":1}"#, 400, "fee_ppm"),
        (r#"POST /v1/chanpolicy {"global":true,"time_lock_delta":80}}"#, 400, "trailing"),
        ("POST /v1/chanpolicy global=true", 400, "not the JSON of lnrpc.PolicyUpdateRequest"),
        ("POST /v1/chanpolicy?global.inner=1", 400, "`global` has no fields"),
        ("POST /v1/chanpolicy?chan_point=1", 400, "one of its fields"),
        ("GET /v1/channels?active=true", 400, "no such field"),
        ("GET /v1/channels?active_only=yes", 400, "true or false"),
        ("GET /v1/channels?peer[a]=1", 400, "no map"),
        ("GET /v1/graph/edge/-1", 400, "wrong value"),
        ("GET /v1/graph/edge/1?chan_id=2", 400, "twice"),
        (r#"POST /v1/transactions?amount=2 {"amount":1}"#, 400, "`amount` is given twice"),
        (r#"POST /v1/channels?push_sat=2 {"pushSat":"0"}"#, 400, "`push_sat` is given twice"),
        (r#"POST /v1/channels?push_sat=0 {"push_sat":2}"#, 400, "`push_sat` is given twice"),
        (r#"POST /v1/transactions {"amount":1,"amount":2}"#, 400, "twice"),
        (r#"POST /v1/transactions {"target_conf":1,"targetConf":2}"#, 400, "twice"),
        (r#"POST /v1/transactions/many {"AddrToAmount":{"a":1,"a":2}}"#, 400, "twice"),
        (r#"POST /v1/channels/batch {"channels":[{"push_sat":0,"push_sat":2}]}"#, 400, "twice"),
        ("GET /v1/graph/edge/1", 404, ""),
        ("GET /v1/nothing", 404, "no such path"),
        ("PUT /v1/channels", 501, "takes no PUT"),
        ("POST /v2/wallet/key", 501, "DeriveKey"),
        ("POST /v1/channels/acceptor", 501, "gRPC"),
        (&large, 429, "at most"),
    ] {
        let (given, answer) = call(&cluster, &cluster.admin_token(), request);
        assert!(
            given == status && answer["message"].as_str().unwrap().contains(reason),
            "{given} {answer}"
        );
    }
    assert_eq!(cluster.world.lock().count("set_fees"), 0);
}

#[test]
fn lnds_fields_that_have_no_effect_are_taken() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().is_opening_welcome = true;
    let ask = |request: &str| {
        let (status, answer) = call(&cluster, &cluster.admin_token(), request);
        assert_eq!(status, 200, "{request}: {answer}");
        answer
    };
    let address = &ask("GET /v1/newaddress?type=WITNESS_PUBKEY_HASH")["address"];
    ask("GET /v1/channels?peer_alias_lookup=true");
    ask("GET /v1/peers?latest_error=true");
    let coins =
        r#""label":"rent","spend_unconfirmed":true,"coin_selection_strategy":"STRATEGY_RANDOM""#;
    ask(&format!(
        r#"POST /v1/transactions {{"addr":{address},"amount":900,"send_all":false,{coins}}}"#
    ));
    ask(&format!(r#"POST /v1/transactions/many {{"AddrToAmount":{{{address}:900}},{coins}}}"#));
    let peer = base64::engine::general_purpose::STANDARD.encode(node_id(1).0);
    let channel =
        format!(r#"{{"node_pubkey":"{peer}","local_funding_amount":1000000,"memo":"new"}}"#);
    ask(&format!("POST /v1/channels {channel}"));
    ask(&format!(r#"POST /v1/channels/batch {{"channels":[{channel}],{coins}}}"#));
}

#[test]
fn permissions_the_callers_address_and_the_record_are_those_of_grpc() {
    let cluster = Cluster::start(&[]);
    let [reader, spender] =
        ["reader readonly", "spender onchain:write"].map(|it| named(&cluster, it).unwrap());
    let address = &call(&cluster, &cluster.admin_token(), "GET /v1/newaddress?type=0").1["address"];
    let spend = format!(r#"POST /v1/transactions {{"addr":{address},"amount":5000}}"#);
    for (token, status) in [
        (Vec::new(), 401),
        (reader, 403),
        (with(&spender, "ipaddr 127.0.0.1"), 401),
        (with(&spender, "ipaddr 127.0.0.9"), 200),
    ] {
        assert_eq!(cluster.world.lock().count("withdraw"), 0);
        assert_eq!(call(&cluster, &token, &spend).0, status);
    }
    assert_eq!(cluster.world.lock().count("withdraw"), 1);
    assert_eq!(cluster.json("actions --call SendCoins")[0]["token"], "macaroon:spender");

    // HTTP/1.1 has no way to ask whether a caller still waits.
    cluster.world.lock().offline = Some(Offline::Stopped);
    let (status, answer) = call(&cluster, &spender, &spend);
    assert!(
        status == 503 && answer["message"].as_str().unwrap().contains("may have left"),
        "{answer}"
    );
}

#[test]
fn a_stream_is_lines_of_results_and_ends_with_an_error_at_a_takeover() {
    let cluster = Cluster::start(&[]);
    let response =
        prepare(&cluster, &cluster.admin_token(), "GET /v2/router/htlcevents").send().unwrap();
    let mut lines =
        BufReader::new(response).lines().map(|it| it.unwrap().parse::<Value>().unwrap());
    assert_eq!(lines.next().unwrap()["result"]["subscribed_event"], json!({}));
    cluster.world.lock().take_over(HostId::ALL[2], Cause::Handover);
    assert_eq!(lines.next().unwrap()["error"]["code"], 14);
    assert_eq!(lines.next(), None);
}

#[test]
fn a_call_stops_when_its_caller_hangs_up() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().is_history_endless = true;
    let query = prepare(&cluster, &cluster.admin_token(), "POST /v1/switch {}");
    assert!(query.timeout(std::time::Duration::from_secs(2)).send().unwrap_err().is_timeout());
    while cluster.world.lock().count("abandoned") == 0 {
        let seen = cluster.world.lock().calls.iter().filter(|it| it.0 != "abandoned").count();
        cluster.await_calls(seen + 1);
    }
}
