//! The node's books, against the chain's record and the peers' own balances.

use std::collections::BTreeMap;
use std::thread::{scope, sleep};
use std::time::Duration;

use bitcoin::{Address, Network, OutPoint, Script};
use picket_peers::{Answer, ChannelIndex, Cheat, Outcome, Payment, PeerIndex, Presence};
use picket_testbed::{Action, Fault, Target};
use serde_json::{Value, json};

use crate::books::{ANCHOR, DEPOSIT};
use crate::opening::wait_until_wallet_is_whole;
use crate::stage::{SHARE, Stage, output, with_fee, with_peers};

fn msat(sat: u64) -> i64 {
    sat as i64 * 1000
}

/// The total of each kind of line.
pub fn totals(stage: &Stage, arguments: &str) -> BTreeMap<String, i64> {
    let total =
        |row: Value| (row["kind"].as_str().unwrap().into(), row["change_msat"].as_i64().unwrap());
    stage.rows(&format!("export --summary{arguments}")).into_iter().map(total).collect()
}

/// Waits until the books hold what the chain has for the node's seed, and what the peers of the
/// `open` channels say that they do not own.
#[track_caller]
fn assert_agrees(stage: &Stage, open: &[(usize, u64)]) {
    let mut last = None;
    stage.eventually("the books to agree with the chain and the peers", || {
        let reports = stage.swarm.channels();
        let ours = |&(channel, capacity): &(usize, u64)| {
            Some(msat(capacity) - reports[channel].peer_balance_msat? as i64)
        };
        let due = open.iter().map(ours).sum::<Option<i64>>()?
            + msat(stage.books.wallet_sat(&stage.chain));
        let difference = totals(stage, "").values().sum::<i64>() - due;
        if last.replace(difference) != Some(difference) {
            println!("the books are {difference} msat ahead");
        }
        (difference == 0).then_some(())
    });
}

fn fee(stage: &Stage, txid: &Value) -> u64 {
    let txid = txid.as_str().unwrap()[..64].parse().unwrap();
    stage.eventually("the transaction", || stage.chain.transaction(txid).unwrap()).fee.to_sat()
}

#[test]
fn the_wallets_spending_is_booked_across_takeovers_and_a_reorganisation() {
    with_peers(2, |stage| {
        wait_until_wallet_is_whole(stage);
        let mut open = vec![(0, 2 * SHARE), (1, 2 * SHARE)];
        let to = Address::p2wsh(Script::new(), Network::Regtest);
        let sent = stage.rows(&format!("wallet send {to} 30000 --fee-rate 2")).remove(0);
        let withdrawal_fee = fee(stage, &sent["txid"]);
        let child =
            stage.rows(&format!("wallet bump {} --fee-rate 9", sent["txid"].as_str().unwrap()));
        let bump_fee = fee(stage, child[0].as_object().unwrap().values().next().unwrap());
        let unconfirmed =
            stage.rows("transactions").into_iter().filter(|tx| tx["height"].is_null());
        assert_eq!(unconfirmed.count(), 2);
        stage.take_over();
        stage.mine(1);
        assert_agrees(stage, &open);
        stage.chain.reorg(1, Vec::new()).unwrap();
        stage.take_over();
        assert_agrees(stage, &open);
        assert_eq!(totals(stage, "")["withdrawal"], 0);
        stage.mine(1);
        assert_agrees(stage, &open);

        let peer = stage.swarm.identity(PeerIndex(1)).0;
        stage.pay(0, 1, 10_000);
        let opened = stage.rows(&format!("open {peer} 3000000 --push-sat 400000")).remove(0);
        let open_fee = fee(stage, &opened["channel_point"]);
        stage.take_over();
        stage.eventually("the channel", || {
            stage.mine(1);
            stage.swarm.channels().get(2)?.live.then_some(())
        });
        open.push((2, 3_000_000));
        stage.pay(2, 0, 12_345);
        assert_agrees(stage, &open);

        let before_close = stage.rows("export").pop().unwrap();
        stage.picket(&["close", &stage.funding(2).to_string()]);
        let [close] = stage.confirm([stage.funding(2)]);
        assert_agrees(stage, &open[..2]);
        // Each side's share loses its millisatoshis, which add up to one satoshi of the fee.
        let close_fee = fee(stage, &json!(close.compute_txid())) - 1;
        let expected = [
            ("opening-balance", 0),
            ("deposit", msat(DEPOSIT)),
            ("push", msat(2 * SHARE - 400_000)),
            ("withdrawal", -msat(30_000)),
            ("withdrawal-fee", -msat(withdrawal_fee)),
            ("bump-fee", -msat(bump_fee)),
            ("open", 0),
            ("open-fee", -msat(open_fee)),
            ("forward-fees", 2_000 + 2_000 + 2_234),
            ("close", 0),
            ("close-fee", -msat(close_fee)),
            ("remainder", -234),
        ];
        assert_eq!(totals(stage, ""), expected.map(|(kind, sum)| (kind.to_owned(), sum)).into());
        let since = format!(" --since {}", before_close["time"].as_str().unwrap());
        assert_eq!(totals(stage, &since)["forward-fees"], 2_234);

        let listed = stage.rows("transactions");
        let listed: Vec<_> = listed.iter().map(|tx| [&tx["kind"], &tx["fee_sat"]]).collect();
        let expected = json!([
            ["deposit", null],
            ["withdrawal", withdrawal_fee],
            ["bump", bump_fee],
            ["open", open_fee],
            ["close", null]
        ]);
        assert_eq!(json!(listed), expected);
        let coins =
            stage.rows("coins").into_iter().map(|coin| coin["amount_sat"].as_u64().unwrap());
        assert_eq!(coins.sum::<u64>(), stage.books.wallet_sat(&stage.chain));
        let actions = stage.rows("actions");
        let calls: Vec<_> = actions.iter().map(|it| [&it["call"], &it["outcome"]]).collect();
        assert_eq!(
            json!(calls),
            json!(["Withdraw", "Bump", "OpenChannel", "CloseChannel"].map(|it| [it, "ok"]))
        );
    });
}

#[test]
fn dust_htlcs_on_chain_and_a_penalty_are_booked() {
    with_peers(4, |stage| {
        let dust = stage.hold_for(0, 1, 100, 200, Answer::Settle);
        let claimed = stage.hold_for(0, 1, 10_000, 200, Answer::Settle);
        let earned = stage.hold_for(2, 0, 40_000, 200, Answer::Settle);
        stage.pay(0, 3, 20_000);
        stage.wait_for_rest(3, 0);
        stage.set_presence(1, Presence::Offline);
        stage.force_close(1);
        stage.peer_closes(2);
        let cheat = Cheat {
            channel: ChannelIndex(3),
            states_back: 1_000,
            with_htlcs: false,
            second_stage: false,
        };
        stage.swarm.cheat(cheat).unwrap();
        let [ours, theirs, revoked] =
            stage.confirm([1, 2, 3].map(|channel| stage.funding(channel)));
        [claimed, earned].iter().for_each(|payment| stage.swarm.release(payment.id));
        stage.confirm([output(&ours, 10_000), output(&theirs, with_fee(40_000))]);
        assert_eq!(stage.outcome(claimed.id), Outcome::Settled);
        stage.mine(5);
        stage.assert_failed_by_node(dust);
        assert_eq!(
            stage.eventually("the failure", || stage.rows("failures").pop())["reason"],
            "on-chain"
        );
        let forfeit =
            revoked.output.iter().map(|it| it.value.to_sat()).filter(|sat| *sat != ANCHOR).sum();
        stage.audit(&[(1, SHARE - 10_100), (2, SHARE + with_fee(40_000)), (3, forfeit)]);
        assert_agrees(stage, &[(0, 2 * SHARE)]);

        let totals = totals(stage, "");
        let of = |kind: &str| totals[kind];
        assert_eq!(
            [of("dust"), of("htlc-lost"), of("htlc-credit")],
            [-100_000, -10_000_000, 10_000_000]
        );
        assert_eq!(of("penalty"), msat(forfeit - (SHARE - 20_000)));
        let spender =
            stage.spender(OutPoint::new(theirs.compute_txid(), output(&theirs, SHARE).vout));
        let sweep = json!(spender.unwrap().tx.compute_txid());
        let lines = stage.rows("export").into_iter().filter(|line| line["reference"] == sweep);
        assert_eq!(
            lines.map(|it| it["change_msat"].as_i64().unwrap()).sum::<i64>(),
            -msat(fee(stage, &sweep))
        );
    });
}

/// A forward changes two channels on two workers, at different moments.
#[test]
fn the_books_add_up_at_any_moment_of_forwarding() {
    with_peers(6, |stage| {
        scope(|threads| {
            let counts = threads.spawn(|| {
                for round in 0..20 {
                    stage.balance();
                    (round % 10 == 5).then(|| stage.take_over());
                }
            });
            for n in (0..).take_while(|_| !counts.is_finished()) {
                stage.send(stage.payment(1 + n % 5, 1 + (n + 1) % 5, 1_000 + n as u64 % 7));
                sleep(Duration::from_millis(5));
            }
        });
        assert_agrees(stage, &Vec::from_iter((0..6).map(|channel| (channel, 2 * SHARE))));
    });
}

#[test]
fn failures_outlive_a_takeover_by_an_instance_that_has_just_started() {
    with_peers(2, |stage| {
        // A takeover loses those that the standbys have yet to copy.
        stage.eventually("a failure from before a takeover", || {
            stage.outcome(
                stage.send(Payment { answer: Answer::Fail, ..stage.payment(0, 1, 50_000) }),
            );
            sleep(Duration::from_secs(1));
            let active = stage.testbed.active();
            let pause = |host| Fault::new(Target::Instance(host), Action::Freeze, 600.0);
            stage.testbed.inject(&active.others().map(pause));
            assert_eq!(stage.take_over().host, active);
            stage.testbed.end_faults();
            (0..10).find_map(|_| {
                sleep(Duration::from_millis(300));
                stage.rows("failures").pop()
            })
        });
    });
}

#[test]
fn failures_survive_a_takeover() {
    with_peers(4, |stage| {
        stage.pay(0, 1, 4_000_000);
        // A takeover loses those that the standbys have yet to copy.
        let failures = stage.eventually("failures from before a takeover", || {
            stage.outcome(stage.send(stage.payment(2, 1, 2_000_000)));
            stage.outcome(
                stage.send(Payment { answer: Answer::Fail, ..stage.payment(2, 3, 50_000) }),
            );
            sleep(Duration::from_secs(1));
            stage.take_over();
            Some(stage.rows("failures --summary to")).filter(|rows| rows.len() == 2)
        });
        let columns = ["to_alias", "largest_msat", "reason"];
        let failures = Vec::from_iter(failures.iter().map(|it| columns.map(|name| &it[name])));
        let expected =
            json!([["peer-1", 2_000_000_000, "no-balance"], ["peer-3", 50_000_000, "downstream"]]);
        assert_eq!(json!(failures), expected);
    });
}
