//! What only trouble leaves on disk: a channel in doubt, a close that is held back, and a write-off.

use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use bitcoin::OutPoint;
use picket_lab::{Scenario, executable};
use picket_log::{Observed, Observer};
use picket_peers::{Direction, Message, PeerIndex, Presence, Verdict};
use picket_router::{Item, Record, State};
use picket_testbed::{Action, Fault, Host, Target};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::open::Unpacked;
use crate::{age, ask, first_segment, life};

const IN_DOUBT: usize = 3;
const HELD_BACK: usize = 4;

/// The funding outputs of the two channels.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Trouble {
    pub in_doubt: OutPoint,
    pub held_back: OutPoint,
}

/// The doubt comes before the log is trimmed, so that only a checkpoint tells of it.
pub fn cause(scenario: &Scenario, folder: &Path) -> Trouble {
    let [in_doubt, held_back] = [IN_DOUBT, HELD_BACK].map(|it| scenario.channels[it].funding);
    let picket = |line: &str| scenario.eventually(line, || ask(folder, line).ok());
    scenario.chain.set_mining(false).unwrap();
    life::deposit(scenario, folder);
    scenario.chain.mine(1).unwrap();
    scenario.hold(IN_DOUBT, 0, 70_000);
    scenario.swarm.set_presence(PeerIndex(IN_DOUBT as _), Presence::Offline);
    close_as_all_hosts_die(scenario);

    for terms in ["--rate-ppm 71", "--rate-ppm 72", "--rate-ppm 73", "--max-htlc-msat 4000000000"] {
        picket(&format!("fees {in_doubt} {terms}"));
    }
    age::seal_and_trim(scenario, folder);
    scenario.eventually("the write-off", || {
        Host::ALL.into_iter().for_each(|it| _ = std::fs::remove_file(first_segment(folder, it)));
        ask(folder, "write-off-history --accept-data-loss").ok()
    });
    assert!(scenario.chain.spender(held_back).unwrap().is_none());
    Trouble { in_doubt, held_back }
}

/// A peer breaks a rule, and the force close is the last thing that commits before a cold start.
fn close_as_all_hosts_die(scenario: &Scenario) {
    let (testbed, peer) = (&scenario.testbed, PeerIndex(HELD_BACK as _));
    let skip_an_id = |direction, message: &mut Message| {
        if let (Direction::ToNode, Message::UpdateAddHTLC(add)) = (direction, message) {
            add.htlc_id += 1;
        }
        Verdict::Pass
    };
    scenario.swarm.set_script(peer, Some(Box::new(skip_an_id)));
    // Nothing else may be logged meanwhile, such as that the other peer has stayed away.
    std::thread::sleep(Duration::from_secs(20));
    let (relay, epoch) = (testbed.relay().unwrap(), testbed.epoch().epoch);
    let close = std::thread::scope(|scope| {
        let trap = scope.spawn(|| relay.keep_back_write(Scenario::PATIENCE));
        std::thread::sleep(Duration::from_millis(50));
        scenario.send(scenario.payment(HELD_BACK, 0, 1_000));
        trap.join().unwrap().unwrap()
    });
    testbed.inject(&Host::ALL.map(|it| Fault::new(Target::Instance(it), Action::Freeze, 2.0)));
    assert!(relay.deliver(&close, Host::ALL[0]).unwrap());
    scenario.swarm.set_presence(peer, Presence::Offline);
    testbed.inject(&Host::ALL.map(|it| Fault::new(Target::Host(it), Action::Kill, 3.0)));
    testbed.wait_for_epoch_after(epoch, Scenario::PATIENCE).unwrap();
}

impl Trouble {
    /// A cold start puts every channel in doubt anew, so this reads the log with no instance running.
    pub fn assert_in_log(self, cluster: &Unpacked) {
        let (records, mut state) = (read_log(cluster), State::default());
        records.iter().flat_map(|it| Record::decode(it).unwrap()).for_each(|it| state.apply(it));
        assert_eq!(state.links().len(), 5);
        for link in state.links() {
            let funding = link.channel.funding().outpoint;
            assert_eq!(link.is_in_doubt(), funding == self.in_doubt);
            assert_eq!(link.is_close_withheld(), funding == self.held_back);
        }

        // That channel has not changed since its image, which has all that level 1 has no field for.
        let link = state.links().find(|link| link.is_in_doubt()).unwrap();
        assert_eq!(link.policy().map(|it| it.rate_ppm), Some(73));
        assert_eq!(link.bounds().max, Some(picket_channel::Msat(4_000_000_000)));
        let shown = format!("{link:?}");
        assert!(["rate_ppm: 71", "rate_ppm: 72"].iter().all(|it| shown.contains(it)), "{shown}");
        assert!(!shown.contains("doubted_below: 0"), "{shown}");
        let burn_of = |item| match item {
            Item::Burn(key, burn) if key == link.channel.key() => Some(burn),
            _ => None,
        };
        let items = records.iter().flat_map(|it| Record::decode(it).unwrap());
        let burn = items.filter_map(burn_of).next_back().unwrap_or_default();
        assert!(shown.contains(&format!(" burn: {burn:?}")), "{burn:?} was lost: {shown}");
        let raised = Record::of(&Item::Link(link.clone().into()));
        let [Item::Link(again)] = &Record::decode(raised.bytes()).unwrap()[..] else { panic!() };
        assert_eq!(format!("{again:?}"), shown);
    }
}

/// Runs `work` while the store's members run, and no instance.
pub fn with_store<T>(cluster: &Unpacked, work: impl FnOnce() -> T) -> T {
    let members = Host::ALL.map(|host| {
        let mut member = Command::new(executable("picket").unwrap());
        member.args(["store", "--config"]).arg(cluster.config(host).path).spawn().unwrap()
    });
    let outcome = work();
    for mut member in members {
        kill_process(Pid::from_child(&member), Signal::TERM).unwrap();
        member.wait().unwrap();
    }
    outcome
}

pub fn read_log(cluster: &Unpacked) -> Vec<Vec<u8>> {
    with_store(cluster, || {
        let store = picket_store::store_options(&cluster.config(Host::ALL[0])).unwrap();
        let ((sender, log), mut records) = (mpsc::channel(), Vec::new());
        let _observer = Observer::start(&store, move |_, it| _ = sender.send(it)).unwrap();
        loop {
            match log.recv_timeout(Scenario::PATIENCE).unwrap() {
                Observed::Reset => records.clear(),
                Observed::Record { bytes, .. } => records.push(bytes),
                Observed::Kept(_) => unreachable!("these logs are short"),
                Observed::Head(_) => break records,
            }
        }
    })
}
