//! What an operator changes from day to day.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_lab::{Scenario, Setup};
use picket_peers::{Event, Outcome, PeerIndex, PeerSpec, Wait};
use picket_testbed::{Action, Fault, Target, isolated};

use crate::shared::wait_for_checkpoint;
use crate::{picket, restart_and_hand_over, wait_for_rows};

const UPDATE: u16 = 0x1000;

#[test]
fn a_channel_forwards_only_within_its_bounds_under_every_later_active() {
    isolated(|| {
        let scenario = Scenario::with_peers(4);
        let [_, _, bounded, disabled] = [0, 1, 2, 3].map(|i| scenario.channels[i].short_channel_id);
        picket(
            &scenario,
            &format!("fees {bounded} --min-htlc-msat 5000000 --max-htlc-msat 9000000"),
        );
        picket(&scenario, &format!("fees {disabled} --disable"));
        let host = scenario.testbed.active();
        let crossed = scenario.ask(host, &format!("fees {bounded} --max-htlc-msat 4000000"));
        assert!(crossed.unwrap_err().contains("in that order"));
        wait_for_checkpoint(&scenario);
        restart_and_hand_over(&scenario, host.others()[1]);

        let outcome = |to, sat| scenario.outcome(scenario.send(scenario.payment(0, to, sat)));
        let failed = |code| Outcome::FailedByNode { code: Some(UPDATE | code) };
        let outcomes = [4_999, 5_000, 9_000, 9_001].map(|sat| outcome(2, sat));
        assert_eq!(outcomes, [failed(11), Outcome::Settled, Outcome::Settled, failed(7)]);
        assert_eq!(outcome(3, 5_000), failed(20));
        scenario.pay(3, 0, 5_000);
        let rows = picket(&scenario, "fees");
        assert_eq!(rows.iter().filter(|row| row["max_htlc_msat"] == 9_000_000).count(), 1);
        assert_eq!(rows.iter().filter(|row| row["disabled"] == true).count(), 1);

        picket(&scenario, "fees --all --enable --max-htlc-msat 99999999999999");
        assert_eq!([outcome(2, 9_001), outcome(3, 5_000)], [Outcome::Settled; 2]);
        picket(&scenario, "settings set fees.rate_ppm=90");
        assert!(picket(&scenario, "fees").iter().all(|row| row["rate_ppm"] == 90));
        scenario.assert_safe();
    });
}

#[test]
fn the_fees_token_sets_fees_and_nothing_else() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        let host = scenario.testbed.active().others()[0];
        picket(&scenario, "token rotate fees");
        let file = |name| scenario.testbed.config_path(host).with_file_name(name);
        fs::copy(file("fees.token"), file("admin.token")).unwrap();

        picket(&scenario, "fees --all --rate-ppm 9 --disable");
        let (peer, channel) = (scenario.swarm.identity(PeerIndex(0)).0, &scenario.channels[0]);
        let to = bitcoin::Address::p2wsh(bitcoin::Script::new(), bitcoin::Network::Regtest);
        for line in [
            format!("wallet send {to} 5000"),
            format!("wallet bump {} --fee-rate 9", channel.funding),
            format!("open {peer} 1000000 --push-sat 900000"),
            format!("open {peer} 1000000 {peer} 1000000"),
            format!("close {} --force", channel.funding),
            format!("disconnect {peer}"),
            "settings set fees.rate_ppm=1".into(),
            "handover".into(),
        ] {
            let refusal = scenario.ask(host, &line).unwrap_err();
            assert!(refusal.contains("needs admin.token"), "{line}: {refusal}");
        }
    });
}

#[test]
fn a_stranger_is_connected_and_disconnected_and_a_channel_peer_comes_back() {
    isolated(|| {
        let mut setup = Setup::with_peers(2);
        // One that called again would be missing from the list for only a moment.
        let redial: Wait = Arc::new(|_| Duration::from_secs(3_600));
        setup.peers.push(PeerSpec { redial, ..PeerSpec::default() });
        let scenario = Scenario::start(setup);
        let (stranger, address) = scenario.swarm.identity(PeerIndex(2));
        let is_listed =
            |rows: &[serde_json::Value]| rows.iter().any(|row| row["peer"] == stranger.to_string());
        picket(&scenario, &format!("connect {stranger}@{}", address.unwrap()));
        assert!(is_listed(&picket(&scenario, "peers")));
        picket(&scenario, &format!("disconnect {stranger}"));
        wait_for_rows(&scenario, "peers", |rows| !is_listed(rows));

        let asked = Instant::now();
        picket(&scenario, &format!("disconnect {}", scenario.swarm.identity(PeerIndex(1)).0));
        scenario.wait_for("the hang-up", |seen| {
            let is_it = seen.peer.0 == 1 && matches!(seen.event, Event::Disconnected { .. });
            (is_it && seen.at > asked).then_some(())
        });
        scenario.pay(0, 1, 10_000);
        scenario.assert_safe();
    });
}

#[test]
fn the_floating_address_serves_the_api_of_whichever_host_is_active() {
    isolated(|| {
        let scenario = Scenario::start(Setup { floating_address: true, ..Setup::with_peers(2) });
        let uri = picket(&scenario, "id").remove(0)["uri"].as_str().unwrap().to_owned();
        let floating = uri.split(['@', ':']).nth(1).unwrap();
        let answers = || {
            TcpStream::connect((floating, 10009)).ok()?;
            let (mut stream, mut text) =
                (TcpStream::connect((floating, 9736)).ok()?, String::new());
            write!(stream, "GET /health/active HTTP/1.0\r\n\r\n").ok()?;
            stream.read_to_string(&mut text).ok()?;
            text.starts_with("HTTP/1.0 200").then_some(())
        };
        scenario.eventually("the first active", answers);
        scenario.take_over_by(Fault::new(Target::Active, Action::Kill, 600.0));
        scenario.eventually("its successor", answers);
    });
}
