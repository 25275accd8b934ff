//! Earnings, liquidity and failures, and the private page that shows them.

use base64::Engine;
use picket_api::model::{Snapshot, Stage};
use picket_chain::Funds;
use picket_channel::{ChannelKey, Msat, ShortChannelId};
use picket_config::{HostId, Service};
use picket_history::{FAILURES_KEPT, Failed, Forward, Limit, Reason, clock};
use picket_log::Cause;
use picket_onchain::CloseKind;
use picket_testbed::isolated;
use serde_json::{Value, json};

use crate::browser::Tab;
use crate::fixture::{Cluster, HOSTILE, scid};
use crate::lnd::confirmed_close;
use crate::macaroons::named;
use crate::rest::{call, prepare};

const OVERVIEW: &str = "GET /picket/overview";

fn minutes_ago(minutes: u64) -> u64 {
    clock::unix_ms() - minutes * 60_000
}

fn failed(minutes: u64, to: u64, limit: Option<Limit>) -> Failed {
    Failed {
        unix_ms: minutes_ago(minutes),
        incoming_scid: scid(0),
        outgoing_scid: scid(to),
        amount_msat: 1_000_000,
        fee_msat: 1_000 * to,
        reason: limit.map_or(Reason::Downstream, Limit::reason),
        limit,
    }
}

fn earn(cluster: &Cluster, days_ago: u64, fee_sat: u64) {
    cluster.world.lock().forwards.push(Forward {
        unix_ms: minutes_ago(days_ago * 24 * 60),
        incoming_scid: scid(0),
        outgoing_scid: scid(1),
        amount_msat: 1_000_000,
        fee_msat: fee_sat * 1_000,
    });
}

/// Its channels are balanced, drained, full, offline and not yet open.
fn busy_cluster() -> Cluster {
    use Stage::*;
    let cluster = Cluster::start(&[Active, Active, Active, Inactive, Opening]);
    for (days_ago, fee_sat) in [(40, 9), (20, 300_000), (3, 20_000), (0, 1_000)] {
        earn(&cluster, days_ago, fee_sat);
    }
    let [balance, cover] = [Limit::Balance, Limit::Cover].map(Some);
    cluster.world.lock().accounts.failures = [
        vec![failed(61, 1, balance), failed(30, 3, cover)],
        vec![failed(5, 1, balance); 2],
        vec![failed(2, 2, None); 4],
    ]
    .concat();
    cluster.world.lock().edit = Some(|Snapshot { channels, .. }| {
        channels[1].balances.local = Msat(31_000_000);
        channels[2].balances.remote = Msat(20_000_000);
    });
    cluster
}

fn overview(cluster: &Cluster) -> Value {
    let (status, answer) = call(cluster, &cluster.admin_token(), OVERVIEW);
    assert_eq!(status, 200, "{answer}");
    answer
}

#[test]
fn the_apis_port_tells_nothing_without_a_credential_and_the_health_port_takes_none() {
    let cluster = busy_cluster();
    let shop = named(&cluster, "shop invoice").unwrap();
    let reader = named(&cluster, "reader info:read offchain:read onchain:read").unwrap();
    for request in [OVERVIEW, "GET /status.json"] {
        let codes = [&[][..], &shop, &reader].map(|token| call(&cluster, token, request).0);
        assert_eq!(codes, [401, 403, 200], "{request}");
    }
    assert_eq!(cluster.get(0, "/picket/overview").0, 404);
}

#[test]
fn only_the_active_gives_metrics_of_money_and_only_for_a_token() {
    let cluster = busy_cluster();
    let scrape = |host: usize, token: &str| {
        let config = &cluster.configs[host];
        let (client, request) = prepare(&cluster, &[], "GET /").bearer_auth(token).build_split();
        let mut request = request.unwrap();
        *request.url_mut() = (config.url(config.host, Service::Api) + "/metrics").parse().unwrap();
        let response = client.execute(request).unwrap();
        (response.status().as_u16(), response.text().unwrap())
    };
    let token = cluster.configs[0].readonly_token().unwrap();
    let (_, text) = scrape(0, token.expose());
    for line in ["local_sat 1827001.0", "earned_week_sat 21000.0", "wallet_reserve_sat 156100.0"] {
        assert!(text.contains(&format!("\npicket_{line}\n")), "{line} is not in {text}");
    }
    assert_eq!(scrape(1, token.expose()), (200, "# EOF\n".into()));
    assert_eq!(scrape(0, "guess").0, 401);
    assert!(!cluster.get(0, "/metrics").1.contains("local_sat"));
}

#[test]
fn an_overview_of_50_000_channels_is_small_and_is_made_once_for_all_readers() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().edit = Some(|Snapshot { channels, .. }| {
        channels.resize(50_000, channels[0].clone());
        (0..).zip(channels).for_each(|(i, it)| it.scid = Some(ShortChannelId(scid(i))));
    });
    cluster.world.lock().accounts.failures =
        (0..FAILURES_KEPT as u64).map(|i| failed(9, i % 50_000, Some(Limit::Balance))).collect();
    let first = overview(&cluster);
    assert!(first.to_string().len() < 4_000, "{first}");
    assert_eq!(first["liquidity"]["balanced_channels"], "50000");
    assert_eq!(first["costliest"][0]["to"], scid(49_999).to_string());
    assert_eq!(first["failures"][0]["count"], "500000");
    assert_eq!(first["failures_since_unix_ms"], first["failures"][0]["first_unix_ms"]);

    // After a change, any other read copies the channels again.
    named(&cluster, "reader readonly").unwrap();
    assert_eq!(overview(&cluster), first);
    assert_eq!(cluster.world.lock().count("snapshot"), 1);
}

#[test]
fn a_slow_history_hides_only_the_earnings() {
    let cluster = busy_cluster();
    cluster.world.lock().is_history_endless = true;
    let answer = overview(&cluster);
    assert_eq!(answer["earned"], Value::Null);
    assert_eq!(answer["earned_error"], "the history is slow to answer");
    assert_eq!(answer["liquidity"]["local_sat"], "1827001");
}

/// One close is unconfirmed, one waits out its delay, and one by agreement has paid the wallet.
#[test]
fn the_page_and_picket_wallet_agree_on_money_in_closes_change_and_leases() {
    isolated(|| {
        use Stage::*;
        let cluster = Cluster::start(&[Active, Opening, Closed, Closed, Closed]);
        let [free, unconfirmed, leased] = [1, 20, 300].map(bitcoin::Amount::from_sat);
        let mut world = cluster.world.lock();
        world.wallet = Funds { free, unconfirmed, leased };
        for (key, kind) in [(3, CloseKind::LocalForce), (4, CloseKind::Cooperative)] {
            world.closes.insert(ChannelKey(key), confirmed_close(key, kind, false));
        }
        world.closes.get_mut(&ChannelKey(4)).unwrap().progress.limbo = bitcoin::Amount::ZERO;
        drop(world);

        let expected = json!([{
            "confirmed_sat": 1, "unconfirmed_sat": 20, "leased_sat": 300, "reserve_sat": 156_100,
            "in_channels_sat": 599_000, "opening_sat": 599_000, "closing_sat": 599_070,
        }]);
        assert_eq!(cluster.json("wallet"), expected);
        let mut tab = Tab::open(&cluster.url(1, "/"));
        tab.await_text("the private page");
        tab.run("document.querySelector('a').click()");
        tab.await_text("Not signed in");
        tab.submit(&hex::encode(named(&cluster, "on-call readonly").unwrap()));
        tab.await_text("in openings 599,000 sat Ours, in closes 599,070 sat");
        tab.await_text("wallet 321 sat 20 sat in the wallet has yet to confirm. 300 sat in the");
        tab.await_text("Offline, closing or in doubt 2 599,070 sat of ours");
    });
}

#[test]
fn a_reader_signs_in_on_a_standby_and_sees_the_figures_through_a_takeover_until_revoked() {
    isolated(|| {
        let cluster = busy_cluster();
        let macaroon = named(&cluster, "on-call readonly").unwrap();
        let mut tab = Tab::open(&cluster.url(1, "/"));
        let public = tab.await_text("the private page");
        assert!(!public.contains("Sign in") && !public.contains(" sat"), "{public}");
        tab.run("document.querySelector('a').click()");
        tab.await_text("Not signed in");
        assert_eq!(tab.run("location.protocol"), "https:");

        tab.submit("no token!");
        tab.await_text("neither a macaroon nor a token");
        tab.submit(&"0".repeat(64));
        tab.await_text("the token is unknown");
        tab.choose_file(&vec![0; 1 << 20]);
        tab.await_text("neither a macaroon nor a token");
        tab.choose_file(&macaroon);
        let page = tab.await_text("24 hours 1,000 sat Last 7 days 21,000 sat Last 30 days 321,000");
        for expected in [
            "to send 1,827,001 sat Peers', to receive 1,189,998 sat Under way, in plus out 40,000",
            "The wallet should hold 156,100 sat",
            "receive 1 Little to send: under 10% ours 1 Little to receive: over 90% ours 1",
            "in doubt 1 599,000 sat of ours",
            "In the last 60 min, this node refused 3, and 4 failed later",
            "too little money in the outgoing channel What to do: rebalance",
            "cover for claims What to do: deposit what picket wallet peak names 1 3 sat",
            &format!("101x1x0 {HOSTILE} We had too little money"),
        ] {
            let bare = |text: &str| text.replace(' ', "");
            assert!(bare(&page).contains(&bare(expected)), "{expected:?} is not in {page}");
        }
        assert_eq!(tab.run("document.querySelectorAll('img').length"), 0);
        assert_eq!(tab.run("document.documentElement.scrollWidth <= innerWidth"), json!(true));

        cluster.stop_api(0);
        earn(&cluster, 0, 234);
        cluster.world.lock().take_over(HostId::ALL[2], Cause::LeaseExpired);
        tab.await_text("Last 24 hours 1,234 sat");

        let token = std::fs::read_to_string(&cluster.configs[0].files.readonly_token).unwrap();
        let base64 = base64::engine::general_purpose::STANDARD.encode(&macaroon);
        for pasted in [token.trim(), &base64, &hex::encode(&macaroon)] {
            tab.run("document.getElementById('sign-out').click()");
            assert!(!tab.await_text("Not signed in").contains(" sat"));
            assert_eq!(tab.run("sessionStorage.length + localStorage.length"), 0);
            tab.submit(pasted);
            tab.await_text("1,234 sat");
        }
        cluster.picket("macaroon revoke on-call").unwrap();
        tab.await_text("Refused: the macaroon has expired or been revoked");
        assert_eq!(tab.run("document.body.textContent.includes('1,234')"), json!(false));
    });
}

#[test]
fn the_page_and_the_command_tell_each_close_alike_and_a_reason_stays_text() {
    isolated(|| {
        let cluster = Cluster::start(&[Stage::Closed; 5]);
        let mut world = cluster.world.lock();
        world.edit = Some(|Snapshot { channels, .. }| channels[0].is_forced = true);
        use CloseKind::*;
        for (key, kind) in [(1, Cooperative), (2, LocalForce), (3, Breach), (4, Unknown)] {
            let mut close = confirmed_close(key, kind, false);
            close.reason = HOSTILE.into();
            if let Cooperative | Unknown = kind {
                (close.progress.limbo, close.progress.matures) = Default::default();
            }
            world.closes.insert(ChannelKey(key), close);
        }
        drop(world);

        let rows = cluster.json("channels --pending");
        let column = |name| json!([0, 1, 2, 3, 4].map(|row| &rows[row][name]));
        let ids = ["100x1x0", "101x1x0", "102x1x0", "103x1x0", "104x1x0"];
        assert_eq!(column("channel"), json!(ids));
        let kinds = ["local_force", "cooperative", "local_force", "breach", "unknown"];
        assert_eq!(column("kind"), json!(kinds.map(|kind| format!("{kind}_close"))));
        let later = "after block 634, in 134 blocks";
        let returns = ["144 blocks after its close confirms", "returned", later, later, "unknown"];
        assert_eq!(column("returns"), json!(returns));
        assert_eq!(rows[2]["reason"], HOSTILE);

        let mut tab = Tab::open(&cluster.url(1, "/"));
        tab.await_text("the private page");
        tab.run("document.querySelector('a').click()");
        tab.await_text("Not signed in");
        tab.submit(&hex::encode(named(&cluster, "on-call readonly").unwrap()));
        let page = tab.await_text("The peer cheated the peer broadcast a revoked commitment");
        let places = [3, 0, 2, 1, 4].map(|row| page.find(ids[row]).unwrap());
        assert!(places.is_sorted(), "{page}");
        for expected in returns.iter().chain(&["Forced by us, unconfirmed", "By agreement"]) {
            assert!(page.contains(expected), "{expected:?} is not in {page}");
        }
        assert_eq!(tab.run("document.querySelectorAll('img').length"), 0);
        assert_eq!(tab.run("document.documentElement.scrollWidth <= innerWidth"), json!(true));
    });
}
