//! Towers beside a whole cluster. `crates/chain/tests/chain/towers.rs` has the kinds of cheat.

use bitcoin::OutPoint;
use picket_lab::Tower;
use picket_peers::{Answer, ChannelIndex, Cheat};
use picket_testbed::{Action, Fault, Host, LAB_ADDRESS, Target, host_address};

use crate::stage::{Stage, output, with_peers};

fn metric(stage: &Stage, name: &str, port: u16) -> Option<f64> {
    stage.metric(&format!("tower_{name}{{tower=\"{LAB_ADDRESS}:{port}\"}}"))
}

#[test]
fn a_tower_follows_a_takeover_and_punishes_while_no_instance_runs_and_the_books_add_up() {
    with_peers(2, |stage| {
        let (mut tower, _dead) =
            (Tower::add(stage, 9741).unwrap(), Tower::add(stage, 9742).unwrap());
        let on_a_host = format!(
            "tower add {} --pay-to {} --chain http://127.0.0.1:1 --out /nonexistent",
            host_address(Host::ALL[0]),
            tower.pay_to
        );
        let refusal = stage.try_picket(&Vec::from_iter(on_a_host.split(' '))).unwrap_err();
        assert!(refusal.contains("a machine of its own"), "{refusal}");

        let refusal = Tower::add(stage, 9741).err().unwrap().to_string();
        assert!(refusal.contains("picket tower remove"), "{refusal}");

        // Neither runs yet.
        stage.pay(0, 1, 10_000);
        tower.restart().unwrap();
        stage.take_over();
        stage.hold_for(0, 1, 700_000, 500, Answer::Settle);
        stage.pay(1, 0, 20_000);
        stage.wait_for_rest(1, 1);
        let rested = std::time::Instant::now();
        stage.eventually("the tower to have all", || {
            let (waited, lag) =
                (rested.elapsed().as_secs_f64(), metric(stage, "lag_seconds", 9741)?);
            (lag < waited && metric(stage, "lag_blocks", 9741)? == 0.0).then_some(())
        });
        let status = stage.testbed.command(stage.testbed.active(), &["status"]).output().unwrap();
        let status = String::from_utf8(status.stderr).unwrap();
        assert!(
            status.contains(":9741 is ") && status.contains(":9742 has not caught up"),
            "{status}"
        );

        assert_eq!(tower.channels(stage).unwrap(), 2);

        // It misses the last states, and starts empty once the node has stopped.
        tower.erase().unwrap();
        stage.pay(1, 0, 20_000);
        stage.wait_for_rest(1, 1);
        assert!(stage.with_receipt("stop"));
        tower.restart().unwrap();
        stage.eventually("a standby to tell it", || {
            (tower.channels(stage).ok()? == 2).then_some(())
        });

        let off = |host| Fault::new(Target::Instance(host), Action::Kill, 600.0);
        stage.testbed.inject(&Host::ALL.map(off));
        tower.restart().unwrap();
        let cheat = Cheat {
            channel: ChannelIndex(1),
            states_back: 1,
            with_htlcs: true,
            second_stage: true,
        };
        let txid = stage.swarm.cheat(cheat).unwrap().txid;
        let revoked = stage.chain.transaction(txid).unwrap().unwrap().tx;
        stage.mine(1);
        let success = stage.await_spend(output(&revoked, 700_000));
        let delayed =
            revoked.output.iter().find(|it| it.script_pubkey == success.output[0].script_pubkey);
        let balance_sat = delayed.unwrap().value.to_sat();
        stage.mine(7);
        for at in [output(&revoked, balance_sat), OutPoint::new(success.compute_txid(), 0)] {
            assert_eq!(stage.await_spend(at).output[0].script_pubkey, tower.pay_to.script_pubkey());
        }
        stage.mine(1);

        stage.testbed.end_faults();
        stage.eventually("the start", || stage.with_receipt("start").then_some(()));
        stage.eventually("the books to have the penalties", || {
            let books: Vec<serde_json::Value> =
                serde_json::from_str(&stage.try_picket(&["export", "--json"]).ok()?).ok()?;
            let paid = books.iter().filter(|line| line["kind"] == "withdrawal");
            let paid_msat: i64 = paid.filter_map(|line| line["change_msat"].as_i64()).sum();
            (paid_msat == -1000 * (balance_sat as i64 + 700_000)).then_some(())
        });
        stage.balance();
        stage.picket(&["tower", "remove", &format!("{LAB_ADDRESS}:9742")]);
        stage.eventually("one tower", || (stage.metric("towers")? == 1.0).then_some(()));
    });
}

#[test]
fn an_active_that_has_lost_its_quorum_still_tells_a_tower() {
    with_peers(2, |stage| {
        let mut tower = Tower::add(stage, 9741).unwrap();
        stage.pay(0, 1, 10_000);
        let lost = |host| [Target::Instance(host), Target::Member(host)];
        let lost = stage.testbed.active().others().into_iter().flat_map(lost);
        stage.testbed.inject(&Vec::from_iter(lost.map(|it| Fault::new(it, Action::Kill, 600.0))));
        stage.wait_for_log("parked: the lease could not be renewed");
        tower.restart().unwrap();
        stage.eventually("the tower to be told", || {
            (tower.channels(stage).ok()? == 2).then_some(())
        });
        stage.testbed.end_faults();
    });
}
