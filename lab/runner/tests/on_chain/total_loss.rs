//! `picket recover` with an old copy of a host's data.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use bitcoin::{Address, Network, OutPoint, ScriptBuf, Transaction};
use picket_config::Config;
use picket_lab::Setup;
use picket_peers::{Answer, ChannelIndex, Cheat, Presence};
use picket_simchain::{Sender, Service};
use picket_testbed::{Action, Fault, Host, LAB_ADDRESS, Target, isolated};
use tempfile::TempDir;

use crate::books::ANCHOR;
use crate::stage::{Stage, output, with_fee};

/// Not the host whose settings the recovery runs with.
const COPIED: Host = Host::ALL[1];

/// The hosts cannot be audited at the end, when their store is gone.
fn with_peers(peers: usize, test: impl FnOnce(&Stage) + Send) {
    isolated(|| test(&Stage::start(Setup::with_peers(peers))));
}

fn address() -> Address {
    Address::p2wsh(&ScriptBuf::new(), Network::Regtest)
}

fn data_dir(stage: &Stage) -> PathBuf {
    Config::load(&stage.testbed.config_path(COPIED)).unwrap().data_dir
}

/// Copies a folder that may be in use.
fn copy(from: &Path) -> TempDir {
    let to = TempDir::new().unwrap();
    Command::new("cp").arg("-aT").args([from, to.path()]).status().unwrap();
    to
}

fn back_up(stage: &Stage) -> TempDir {
    // The last revocations, and that host's member, may be a moment behind.
    sleep(Duration::from_secs(1));
    copy(&data_dir(stage))
}

fn contents(folder: &Path) -> Vec<u8> {
    Command::new("tar")
        .args(["-c", "--sort=name", "."])
        .current_dir(folder)
        .output()
        .unwrap()
        .stdout
}

fn lose_all(stage: &Stage) {
    stage.assert_nothing_stale();
    let kill = |host| Fault { for_s: None, ..Fault::new(Target::Host(host), Action::Kill, 0.0) };
    stage.testbed.inject(&Host::ALL.map(kill));
    sleep(Duration::from_millis(500));
}

fn command(stage: &Stage, copies: &[&Path]) -> Command {
    let mut recover = stage.testbed.command(Host::ALL[0], &["recover", "close-all"]);
    recover.args(["--to", &address().to_string(), "--listen", &format!("{LAB_ADDRESS}:9735")]);
    recover.arg("--old-data").args(copies).stdin(Stdio::null());
    recover
}

/// Runs a recovery to its end, mining once `meanwhile` has returned. Returns what it printed.
fn recover(stage: &Stage, copies: &[&Path], meanwhile: impl FnOnce()) -> String {
    let before = Vec::from_iter(copies.iter().copied().map(contents));
    let by_the_node = stage.chain.broadcasts().unwrap().len();
    let mut running = command(stage, copies).stdout(Stdio::piped()).spawn().unwrap();
    meanwhile();
    stage.chain.set_mining(true).unwrap();
    assert!(stage.eventually("the recovery", || running.try_wait().unwrap()).success());
    assert!(copies.iter().copied().map(contents).eq(before), "a copy was changed");
    let fundings = Vec::from_iter(stage.channels.iter().map(|channel| channel.funding));
    for sent in &stage.chain.broadcasts().unwrap()[by_the_node..] {
        let is_commitment = fundings.contains(&sent.tx.input[0].previous_output);
        assert!(!is_commitment || matches!(sent.from, Sender::Lab), "it sent a commitment");
    }
    let peers = stage.swarm.audit().unwrap();
    assert_eq!(peers.revoked_broadcasts, []);
    assert_eq!(peers.conflicting_signatures, []);
    String::from_utf8(running.wait_with_output().unwrap().stdout).unwrap()
}

/// What the address got for `outputs`, each of which it must have got.
fn received(stage: &Stage, outputs: impl IntoIterator<Item = OutPoint>) -> u64 {
    let spends = outputs.into_iter().map(|output| stage.spender(output).unwrap().tx);
    let paid = |tx: Transaction| {
        assert_eq!(tx.output[0].script_pubkey, address().script_pubkey());
        tx.output[0].value.to_sat()
    };
    HashSet::<_>::from_iter(spends).into_iter().map(paid).sum()
}

#[test]
fn an_old_copy_punishes_revoked_commitments_with_their_htlcs_and_second_stages() {
    with_peers(3, |stage| {
        let too_old = back_up(stage);
        (0..3).for_each(|_| stage.pay(0, 1, 50_000));
        stage.pay(0, 2, 70_000);
        let backup = back_up(stage);
        // From here on, every commitment of ours in the copies is revoked.
        (1..3).for_each(|channel| stage.pay(0, channel, 10_000));
        (0..3).for_each(|channel| stage.wait_for_rest(channel, 0));
        lose_all(stage);
        let [plain, staged] = [(1, false), (2, true)].map(|(channel, second_stage)| {
            let channel = ChannelIndex(channel);
            let cheat = Cheat { channel, states_back: 1_000, with_htlcs: true, second_stage };
            stage.chain.transaction(stage.swarm.cheat(cheat).unwrap().txid).unwrap().unwrap().tx
        });
        stage.mine(1);
        let success = stage.await_spend(output(&staged, 70_000));
        stage.mine(1);

        let said = recover(stage, &[backup.path(), too_old.path()], || ());
        let values = plain.output.iter().map(|it| it.value.to_sat()).filter(|sat| *sat != ANCHOR);
        assert_eq!(values.clone().count(), 3);
        let got = received(stage, values.clone().map(|sat| output(&plain, sat)));
        assert!(got + 5_000 > values.sum(), "{got}");
        received(stage, [OutPoint::new(success.compute_txid(), 0)]);
        assert!(said.contains("Penalties and HTLCs brought") && !said.contains("cannot"), "{said}");
    });
}

#[test]
fn an_old_copy_claims_the_payments_that_are_pending_on_commitments_that_it_knows() {
    with_peers(6, |stage| {
        let unpaid = stage.hold_for(0, 1, 70_000, 200, Answer::Fail);
        let paid = stage.hold_for(0, 2, 90_000, 500, Answer::Settle);
        stage.wait_for_rest(0, 2);
        // The copy also shows a forced close that never left, which a node would send again.
        let set_sources = |it| (0..3).for_each(|at| stage.chain.set_service(at, it).unwrap());
        set_sources(Service::CutOff);
        stage.set_presence(5, Presence::Offline);
        stage.force_close(5);
        let backup = back_up(stage);
        fs::remove_file(backup.path().join("node/channels.json")).ok();
        stage.hold_for(3, 4, 30_000, 500, Answer::Fail);
        lose_all(stage);
        set_sources(Service::Normal);
        stage.set_presence(5, Presence::Online);
        stage.swarm.release(paid.id);

        let mut htlcs = Vec::new();
        let said = recover(stage, &[backup.path()], || {
            let closes = [0, 1, 2].map(|channel| stage.await_spend(stage.funding(channel)));
            htlcs = vec![output(&closes[0], with_fee(90_000)), output(&closes[1], 70_000)];
            stage.mine(1);
            stage.await_spend(output(&closes[2], 90_000));
            stage.mine(1);
            stage.await_spend(htlcs[0]);
            stage.mine_to(unpaid.expiry);
        });
        let got = received(stage, htlcs);
        assert!(got > 155_000 && said.contains(&format!("another {got} sat")), "{got}: {said}");
        let given_up = said.lines().filter(|line| line.contains("the old data cannot claim"));
        let given_up = given_up.map(|line| line.split(' ').next().unwrap().parse().unwrap());
        assert_eq!(HashSet::from_iter(given_up), HashSet::from([3, 4].map(|it| stage.funding(it))));
    });
}

#[test]
fn the_wallet_pays_for_the_htlcs_of_a_commitment_that_the_node_had_broadcast() {
    with_peers(2, |stage| {
        let unpaid = stage.hold_for(0, 1, 70_000, 200, Answer::Fail);
        stage.wait_for_rest(1, 1);
        stage.set_presence(1, Presence::Offline);
        stage.force_close(1);
        let htlc = output(&stage.await_spend(stage.funding(1)), 70_000);
        stage.mine(1);
        let backup = back_up(stage);
        lose_all(stage);

        let said = recover(stage, &[backup.path()], || {
            stage.await_spend(stage.funding(0));
            stage.mine_to(unpaid.expiry);
            stage.await_spend(htlc);
            stage.mine(2016);
        });
        let timeout = stage.spender(htlc).unwrap().tx;
        received(stage, [output(&timeout, 70_000)]);
        assert!(!said.contains("given up"), "{said}");
    });
}

#[test]
fn a_copy_that_is_damaged_partial_or_another_nodes_is_named_before_any_channel_closes() {
    with_peers(1, |stage| {
        let sound = back_up(stage);
        let refusal = |folder: &Path| {
            let mut recover = command(stage, &[folder]);
            let mut running = recover.stderr(Stdio::piped()).spawn().unwrap();
            assert!(!stage.eventually("a refusal", || running.try_wait().unwrap()).success());
            String::from_utf8(running.wait_with_output().unwrap().stderr).unwrap()
        };
        let check = |damage: &dyn Fn(&Path), cause: &str| {
            let folder = copy(sound.path());
            damage(&folder.path().join("store/raft"));
            fs::remove_file(folder.path().join("node/channels.json")).ok();
            let said = refusal(folder.path());
            assert!(
                said.contains(cause) && said.contains(folder.path().to_str().unwrap()),
                "{said}"
            );
        };
        let edit = |file: PathBuf, edit: fn(&mut Vec<u8>)| {
            let mut bytes = fs::read(&file).unwrap();
            edit(&mut bytes);
            fs::write(file, bytes).unwrap();
        };
        let spoil_log = |raft: &Path| {
            for file in fs::read_dir(raft.join("log")).unwrap() {
                edit(file.unwrap().path(), |it| it.iter_mut().step_by(999).for_each(|it| *it ^= 1));
            }
        };
        let stranger = TempDir::new().unwrap();
        let hosts = [1, 2, 3].map(|last| [127, 0, 0, last].into());
        let args = picket_config::init::Args::regtest(stranger.path(), hosts, "http://127.0.0.1:1");
        let mut other = picket_config::init::write(&args).unwrap()[0].clone();
        other.data_dir = stranger.path().join("data");
        picket_store::init(&other).unwrap();

        // What is left of one that is cut short is used. Only the running node stops this recovery.
        let cut = copy(sound.path());
        edit(cut.path().join("store/raft/log/0000000000000001.raftlog"), |it| {
            it.truncate(it.iter().rposition(|it| *it != 0).unwrap() / 2)
        });
        let said = command(stage, &[cut.path()]).output().unwrap();
        let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
        assert!(said.contains("store/raft/log lacks its last"), "{said}");

        lose_all(stage);
        check(&|raft| fs::remove_dir_all(raft).unwrap(), "there is no file");
        check(&|raft| fs::remove_dir_all(raft.join("log")).unwrap(), "cannot read store/raft");
        check(&|raft| edit(raft.join("image"), |it| it.truncate(20)), "its store is damaged");
        check(&spoil_log, "its store is damaged");
        assert!(refusal(&other.data_dir).contains("another node's"));
        assert!(refusal(&sound.path().join("store/raft/image")).contains("no folder"));
        assert!(stage.is_open(0));

        // Beside a sound copy it stops nothing, but the run cannot end as done.
        let damaged = copy(sound.path());
        edit(damaged.path().join("store/raft/image"), |it| it.truncate(20));
        let mut both = command(stage, &[&other.data_dir, damaged.path(), sound.path()]);
        let mut running = both.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        stage.chain.set_mining(true).unwrap();
        assert!(!stage.eventually("the recovery", || running.try_wait().unwrap()).success());
        let output = running.wait_with_output().unwrap();
        let [said, warned] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        for (folder, cause) in [(&*other.data_dir, "another node's"), (damaged.path(), "damaged")] {
            let warning = format!("{} cannot be used: its store is {cause}", folder.display());
            assert!(warned.contains(&warning), "{warned}");
        }
        assert!(said.contains("So far: ") && !stage.is_open(0), "{said}");
    });
}

#[test]
fn a_cheat_is_punished_again_after_a_reorganisation_undoes_it_with_its_penalties() {
    with_peers(2, |stage| {
        (0..3).for_each(|_| stage.pay(0, 1, 50_000));
        let backup = back_up(stage);
        lose_all(stage);
        let channel = ChannelIndex(1);
        let cheat = Cheat { channel, states_back: 1_000, with_htlcs: true, second_stage: false };
        let txid = stage.swarm.cheat(cheat).unwrap().txid;
        let cheat = stage.chain.transaction(txid).unwrap().unwrap().tx;
        let values = cheat.output.iter().map(|it| it.value.to_sat()).filter(|sat| *sat != ANCHOR);
        let outputs = Vec::from_iter(values.map(|sat| output(&cheat, sat)));
        stage.mine(1);

        recover(stage, &[backup.path()], || {
            outputs.iter().for_each(|output| _ = stage.await_spend(*output));
            stage.mine(1);
            // Time for the recovery to read that block.
            sleep(Duration::from_secs(1));
            stage.chain.reorg(2, vec![cheat.clone()]).unwrap();
            stage.chain.clear_mempool().unwrap();
        });
        assert_eq!(outputs.len(), 3);
        received(stage, outputs);
    });
}
