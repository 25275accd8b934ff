//! The hub of `crates/import/fixtures` moves into a cluster. A second cluster plays one of its peers.

mod exporters;
mod site;

use std::fs;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Address, Amount, OutPoint, Transaction, TxOut};
use picket_channel::Preimage;
use picket_channel::commitment::ANCHOR;
use picket_config::Config;
use picket_import::fixture::Record;
use picket_import::proto::Paid;
use picket_simchain::Client;
use picket_testbed::{isolated, key_service};
use serde_json::Value;

use crate::exporters::{giving, real, stand_in, within};
use crate::site::{Site, eventually, prove, recorded, start_chain};

const KILLED_BEFORE: &str = "kill -9 $PPID";
const KILLED_AFTER: &str = "\"$@\" && kill -9 $PPID";

/// A commit first gets a receipt, which changes nothing.
fn at_finish(script: &str) -> String {
    format!("case \"$*\" in *finish) {script};; *) \"$@\";; esac")
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn deposit(site: &Site, chain: &Client) {
    let address: Address<_> = text(&site.ask("wallet address", &[])[0]["address"]).parse().unwrap();
    let script_pubkey = address.assume_checked().script_pubkey();
    chain.fund(vec![TxOut { value: Amount::ONE_BTC, script_pubkey }]).unwrap();
    chain.mine(1).unwrap();
}

/// Returns it live, with its channels' points.
fn start_peer(name: &str, hub: &Site, chain: &Client) -> (Site, Vec<String>) {
    let peer = Site::new(2);
    let exporter = stand_in(&peer, name, hub);
    deposit(&peer, chain);
    peer.import_keys(&exporter);
    peer.prove(name, &exporter);
    peer.ask("import try --wait 0", &exporter);
    peer.ask("import commit", &exporter);
    let channels = peer.ask("import status --channels", &[]);
    let points = Vec::from_iter(channels.iter().map(|it| text(&it["channel_point"]).to_owned()));
    // It then names its channels first, as any other node does.
    points.iter().for_each(|point| drop(peer.ask(&format!("vouch {point}"), &[])));
    (peer, points)
}

/// Kills the command on either side of the exporter, and the active instance after each try.
#[track_caller]
fn through_kills(hub: &Site, line: &str, lnd: &[String]) {
    for script in [KILLED_BEFORE, KILLED_AFTER] {
        let script = if line == "import commit" { at_finish(script) } else { script.into() };
        hub.attempt(line, &within(&script, lnd)).unwrap_err();
        hub.kill_active();
    }
    hub.insist(line, lnd);
    hub.kill_active();
}

#[test]
fn a_node_moves_in_through_a_kill_at_each_step_and_then_forwards_and_closes() {
    isolated(|| {
        let (server, hub) = (start_chain(), Site::new(1));
        let (chain, lnd) = (server.client(), &real(&hub));
        let (peer, points) = start_peer("b", &hub, &chain);
        deposit(&hub, &chain);
        hub.ask("import keys", lnd);
        hub.refuses(&prove("hub"), lnd, "does not run with this imported.keys");
        hub.import_keys(lnd);
        hub.refuses("invoice 1000", &[], "still moving in");
        hub.refuses("import commit", lnd, "the move is awaiting");

        through_kills(&hub, &prove("hub"), lnd);
        through_kills(&hub, "import try --wait 0", lnd);
        hub.reaches("on trial", "3 agreed, 1 unheard");
        through_kills(&hub, "import undo", lnd);
        hub.reaches("awaiting", "");
        // The exporter would refuse this attempt if the first one's mark were still there.
        hub.prove("hub", lnd);
        hub.ask("import try --wait 0", lnd);
        assert_eq!(hub.ask("channels", &[]).len(), 0);
        through_kills(&hub, "import commit", lnd);
        hub.reaches("live", "1 in doubt, 3 on probation");
        hub.refuses("import undo", lnd, "the move is live");

        let paid = hub.ask("payments", &[]);
        assert_eq!(hub.ask("import status", &[])[0]["payments"], paid.len());
        hub.refuses(&format!("pay {}", exporters::paid_invoice(&hub)), &[], "already paid");

        let mut own = peer.ask("import status --channels", &[]);
        own.sort_by_key(|it| it["local_msat"].as_u64());
        let [to, from] = [0, 2].map(|index| text(&own[index]["channel_point"]));
        peer.insist(&format!("rebalance --from {from} --to {to} --max-fee-sat 500 20000"), &[]);
        assert_eq!(hub.ask("forwards", &[]).len(), 1);

        // On one of them the hub has promised a script that is not in this wallet.
        points.iter().for_each(|point| drop(hub.ask(&format!("close {point}"), &[])));
        eventually("the closes", || {
            let is_spent =
                |point: &String| chain.spender(point.parse().unwrap()).unwrap().is_some();
            points.iter().all(is_spent).then_some(()).ok_or(String::new())
        });
        chain.mine(1).unwrap();
        eventually("the closes in the books", || {
            let lines = hub.attempt("export", &[])?;
            let has = |kind| lines.iter().any(|line| line["kind"] == kind);
            (has("close") && has("withdrawal")).then_some(()).ok_or(format!("{lines:?}"))
        });
    });
}

#[test]
fn a_commit_whose_answer_is_lost_goes_live_and_does_not_blame_the_store() {
    isolated(|| {
        let (_server, hub) = (start_chain(), Site::new(1));
        let lnd = &real(&hub);
        hub.import_keys(lnd);
        hub.prove("hub", lnd);
        hub.ask("import try --wait 0", lnd);
        let mute = within(&at_finish("\"$@\" >/dev/null; exit 255"), lnd);
        let (is_done, _, said) = hub.run("import commit", &mute);
        assert!(is_done && !said.contains("forgotten"), "{said}");
    });
}

#[test]
fn an_old_export_and_an_old_receipt_are_refused() {
    isolated(|| {
        let (server, hub) = (start_chain(), Site::new(1));
        let (peer, _) = start_peer("a", &hub, &server.client());
        let (old_copy, lnd) = (&stand_in(&hub, "hub.old", &peer), &real(&hub));
        hub.import_keys(lnd);
        hub.refuses(&prove("hub"), old_copy, "census");
        hub.prove("hub.old", old_copy);
        hub.refuses("import try", lnd, "`mark` failed");
        assert_eq!(hub.ask("import try --wait 60", old_copy)[0]["phase"], "refuted");
        hub.kill_active();
        hub.refuses("import commit", old_copy, "has proved its state to be old");
        for _ in 0..2 {
            let said = hub.run("import undo", old_copy).2.to_lowercase();
            assert!(said.contains("never start lnd") && !said.contains("start lnd now"), "{said}");
        }
        hub.refuses(&prove("hub.old"), old_copy, "in an earlier trial");
        hub.ask("import history", lnd);
        hub.refuses(&prove("hub.old"), old_copy, "the database is an old copy");

        hub.prove("hub", lnd);
        let kept = hub.folder.path().join("receipt");
        hub.attempt("import try", &within(&format!("\"$@\" > {kept:?}"), lnd)).unwrap_err();
        hub.refuses("import try", &within(&format!("cat {kept:?}"), lnd), "an old receipt");
        hub.ask("import try --wait 0", lnd);
        peer.kill_active();
        hub.reaches("on trial", "1 agreed, 3 unheard");
        assert!(
            server.client().mempool().unwrap().iter().all(|it| it.tx.input[0].witness.len() < 4)
        );
    });
}

/// Confirms the recorded revoked commitments, and waits until all but their anchors are spent.
fn cheat_and_be_punished(hub: &Site, chain: &Client) {
    let read = |it: Value| deserialize_hex::<Transaction>(text(&it["transaction"])).unwrap();
    let cheats = Vec::from_iter(recorded("revoked").into_iter().map(read));
    assert_eq!(chain.broadcasts().unwrap().len(), 0);
    chain.mine_with(cheats.clone()).unwrap();
    let outputs = cheats
        .iter()
        .flat_map(|tx| (0..).map(|vout| OutPoint::new(tx.compute_txid(), vout)).zip(&tx.output));
    let outputs = Vec::from_iter(outputs.filter(|(_, output)| output.value != ANCHOR));
    assert!(outputs.len() > 2 * cheats.len(), "some are HTLCs");
    eventually("the penalties", || {
        let left = outputs.iter().find(|(at, _)| chain.spender(*at).unwrap().is_none());
        left.map_or(Ok(()), |left| Err(format!("{left:?}")))
    });
    eventually("the alert", || {
        let (_, out, _) = hub.run("status", &[]);
        out.contains("2 channels have closed during the move").then_some(()).ok_or(out)
    });
    let is_penalty = |tx: &Transaction| {
        tx.input.iter().all(|input| outputs.iter().any(|(at, _)| *at == input.previous_output))
    };
    assert!(chain.broadcasts().unwrap().iter().all(|it| is_penalty(&it.tx)));
}

/// `balance` fails unless the books add up.
fn await_penalties_in_the_books(hub: &Site) {
    eventually("the penalties in the books", || {
        let now = hub.attempt("balance", &[])?.remove(0);
        (now["unswept_msat"] == 0 && now["wallet_msat"] != 0).then_some(()).ok_or(now.to_string())
    });
}

#[test]
fn cheats_from_before_the_import_that_confirm_during_the_trial_are_punished_whole() {
    isolated(|| {
        let (server, hub) = (start_chain(), Site::new(1));
        let (chain, lnd) = (server.client(), &real(&hub));
        hub.import_keys(lnd);
        hub.insist("import history", lnd);
        for is_undone in [true, false] {
            hub.prove("hub", lnd);
            hub.ask("import try --wait 0", lnd);
            if is_undone {
                hub.ask("import undo", lnd);
            }
        }
        hub.kill_active();
        cheat_and_be_punished(&hub, &chain);
        hub.reaches("on trial", "2 closed, 2 unheard");
        assert_ne!(hub.ask("balance", &[])[0]["unswept_msat"], 0);
        hub.ask("import commit", lnd);
        chain.mine(1).unwrap();
        await_penalties_in_the_books(&hub);
    });
}

#[test]
fn a_move_that_is_undone_in_the_middle_of_a_penalty_leaves_the_books_right() {
    isolated(|| {
        let (server, hub) = (start_chain(), Site::new(1));
        let (chain, lnd) = (server.client(), &real(&hub));
        hub.import_keys(lnd);
        hub.prove("hub", lnd);
        cheat_and_be_punished(&hub, &chain);
        hub.ask("import undo", lnd);
        assert_eq!(hub.ask("balance", &[])[0]["unswept_msat"], 0);
        chain.mine(1).unwrap();
        await_penalties_in_the_books(&hub);
    });
}

#[test]
fn a_lost_store_can_neither_strand_lnd_nor_free_it_and_a_host_needs_the_keys() {
    isolated(|| {
        let (_server, mut hub) = (start_chain(), Site::new(1));
        let lnd = &real(&hub);
        hub.import_keys(lnd);
        hub.prove("hub", lnd);
        hub.ask("import try --wait 0", lnd);
        hub.start_empty();
        hub.ask("import undo", lnd);

        hub.prove("hub", lnd);
        hub.ask("import try --wait 0", lnd);
        hub.attempt("import commit", &within(&at_finish(KILLED_AFTER), lnd)).unwrap_err();
        hub.refuses("import undo", lnd, "past undoing");
        hub.start_empty();
        hub.refuses("import undo", lnd, "mark is final");
        hub.prove("hub", lnd);
        let revoked = |step| hub.ask(step, lnd)[0]["revoked_states"].clone();
        assert_eq!(revoked("import try --wait 0"), revoked("import commit"));
        hub.stop();
        hub.start();
        hub.reaches("live", "4 in doubt");

        hub.configs.iter().for_each(|it| fs::remove_file(&it.files.imported_keys).unwrap());
        hub.kill_active();
        eventually("the refusal", || {
            let has_refused = (0..3).any(|host| hub.log(host).contains("lacks the imported.keys"));
            has_refused.then_some(()).ok_or(String::new())
        });
    });
}

#[test]
fn a_store_that_is_made_anew_during_a_move_finds_the_wallets_coins() {
    isolated(|| {
        let (server, mut hub) = (start_chain(), Site::new(1));
        eventually("the notes", || {
            hub.configs
                .iter()
                .all(|it| it.wallet_since().is_some())
                .then_some(())
                .ok_or(String::new())
        });
        deposit(&hub, &server.client());
        server.client().mine(20).unwrap();
        hub.start_empty();
        eventually("the coins", || {
            let wallet = hub.attempt("wallet", &[])?.remove(0);
            (wallet["confirmed_sat"] == Amount::ONE_BTC.to_sat())
                .then_some(())
                .ok_or(wallet.to_string())
        });
        hub.insist("balance", &[]);
    });
}

#[test]
fn a_past_that_outgrows_the_log_leaves_the_move_in_its_checkpoints() {
    const PAYMENTS: u64 = 30_000;
    let paid = |index: u64| {
        let preimage = Preimage(std::array::from_fn(|at| index.to_le_bytes()[at % 8]));
        let (hash, preimage) = (preimage.hash().0.into(), preimage.0.into());
        let payment_request = "lnbcrt1".repeat(150);
        Record::Paid(Paid {
            index,
            hash,
            preimage,
            amount_msat: 1,
            payment_request,
            ..Paid::default()
        })
    };
    isolated(|| {
        let (_server, mut hub) = (start_chain(), Site::new(1));
        let mut state = hub.records("hub.state");
        state.retain(|record| !matches!(record, Record::Paid(_)));
        state.extend((1..=PAYMENTS).map(paid));
        let lnd = &giving(&hub, hub.records("hub.keys"), state);
        hub.import_keys(lnd);
        hub.prove("hub", lnd);
        let proved = hub.ask("import status", &[]);
        assert_eq!(proved[0]["payments"], PAYMENTS);
        hub.stop();
        hub.start();
        assert_eq!(hub.ask("import status", &[]), proved);
    });
}

#[test]
fn a_proof_needs_a_checked_copy_of_the_imported_keys_and_room_under_the_ceiling() {
    isolated(|| {
        let (_server, mut hub) = (start_chain(), Site::new(1));
        let keys = hub.folder.path().to_owned();
        picket_config::write_seal_keys(&keys).unwrap();
        // The running parents have the seed, and this host's commands need the key.
        let setting = format!("unseal_command = [{:?}]", key_service(&keys).unwrap());
        for config in &mut hub.configs {
            let text = fs::read_to_string(&config.path).unwrap();
            fs::write(&config.path, text.replace("#unseal_command = []", &setting)).unwrap();
            *config = Config::load(&config.path).unwrap();
            config.seal(&keys.join("recovery.pub")).unwrap();
        }
        let confirm = |host: usize| {
            format!("settings set funds.copy_code={}", hub.configs[host].copy_code().unwrap())
        };
        hub.ask(&confirm(0), &[]);
        let lnd = &real(&hub);
        hub.import_keys(lnd);
        let comes_to_refuse = |reason| {
            eventually(reason, || {
                let said = hub.attempt(&prove("hub"), lnd).unwrap_err();
                said.contains(reason).then_some(()).ok_or(said)
            })
        };
        comes_to_refuse("picket seed check");
        hub.insist(&format!("{} funds.ceiling_sat=1000", confirm(1)), &[]);
        comes_to_refuse("past its ceiling of 1000 sat");
        hub.ask("settings set funds.ceiling_sat=50_000_000", &[]);
        hub.prove("hub", lnd);
        hub.ask("settings set funds.ceiling_sat=0", &[]);
        hub.ask("import try --wait 0", lnd);
        hub.ask("import commit", lnd);
    });
}
