//! A log whose checkpoints leave out the idle channels, as the node itself decides to write it.

use std::fs;
use std::time::Duration;

use picket_config::Config;
use picket_lab::{Scenario, Setup};
use picket_log::{Head, keys};
use picket_peers::{ChannelSpec, Outcome, PeerIndex};
use picket_testbed::{Action, Fault, Host, Service, Target};
use serde_json::Value;

use crate::stage::{Stage, with_setup};

/// The first two are busy, the next two are used now and then, and the last two only at first.
const USED: usize = 6;
/// With fewer, a whole checkpoint would be due first.
const IDLE: usize = 2_500;
const IDLE_PEERS: usize = 50;

fn setup() -> Setup {
    let mut setup = Setup::with_peers(USED + IDLE_PEERS);
    let like = setup.channels[0];
    let idle = |index| ChannelSpec { peer: PeerIndex(USED + index % IDLE_PEERS), ..like };
    setup.channels.extend((IDLE_PEERS..IDLE).map(idle));
    setup
}

/// Forwards until the active has written a partial checkpoint. Two channels change after each whole one,
/// in a part of the log that is then trimmed.
fn fill_log(stage: &Stage) {
    let mut wholes = 0;
    loop {
        let log = stage.testbed.log(stage.testbed.active(), Service::Node);
        let count = |extent| log.matches(&format!(r#""extent":"{extent}""#)).count();
        if count("Partial") > 0 {
            return;
        }
        assert!(count("Whole") < 5, "every checkpoint is whole");
        if std::mem::replace(&mut wholes, count("Whole")) != wholes {
            stage.pay(2, 3, 10_000);
        }
        let sent = (0..200).map(|n| stage.send(stage.payment(n % 2, 1 - n % 2, 100)));
        let last = *Vec::from_iter(sent).last().unwrap();
        assert_eq!(stage.outcome(last), Outcome::Settled);
    }
}

/// Whether the store has batches from before the log's start, and lacks the one just before that.
fn keeps_a_checkpoint(stage: &Stage) -> Option<bool> {
    let mut start = Head::parse(&stage.read_store(keys::only(keys::HEAD))?.first()?.value)?.start;
    start.0 -= 1;
    let before = keys::batch(start);
    Some(stage.read_store(keys::only(&before))?.is_empty() && stage.log_keys().start < before)
}

/// The heights from which a recovery by that host's list of channels would look for each.
fn listed_heights(stage: &Stage, host: Host) -> Option<Vec<u64>> {
    let folder = Config::load(&stage.testbed.config_path(host)).unwrap().node_dir();
    let list: Value = serde_json::from_slice(&fs::read(folder.join("channels.json")).ok()?).ok()?;
    list["channels"].as_array()?.iter().map(|row| row["since"].as_u64()).collect()
}

#[test]
fn a_wiped_host_loads_a_partial_checkpoint_and_forwards_on_busy_and_idle_channels() {
    with_setup(setup(), |stage| {
        stage.pay(4, 5, 10_000);
        // It stays unconfirmed, so its image holds no height.
        let known = || stage.testbed.committed_channels().ok().map(|all| all.len());
        let before = stage.eventually("the channels", known);
        stage.swarm.open_channels(&setup().channels[..1], Duration::ZERO).unwrap_err();
        let channels = stage.eventually("the opening", || known().filter(|now| *now > before));
        fill_log(stage);
        stage.eventually("the trimming", || keeps_a_checkpoint(stage)?.then_some(()));

        let wiped = Host::ALL.into_iter().find(|host| *host != stage.testbed.active()).unwrap();
        let wipe = Fault::new(Target::Host(wiped), Action::WipeDisk, 0.1);
        assert_eq!(stage.testbed.inject(&[wipe])[0].no_effect, None);
        stage.testbed.wait_for_members(Scenario::PATIENCE).unwrap();
        stage.eventually("its list of channels", || {
            let heights = listed_heights(stage, wiped)?;
            (heights.len() >= channels && !heights.contains(&0)).then_some(())
        });
        stage.hand_over_to(wiped);
        for from in [0, 2, 4, USED + IDLE - 2] {
            stage.pay(from, from + 1, 10_000);
        }
        stage.assert_safe();
    });
}
