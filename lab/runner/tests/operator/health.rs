//! An active that gets no work done says so, and makes way for a standby that would.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::{Pid, setsid};
use parking_lot::Mutex;
use picket_config::Config;
use picket_lab::Scenario;
use picket_peers::{Event, Outcome, PaymentId, Step};
use picket_testbed::{
    Action, CHAIN_ADDRESS, Direction, Fault, Host, LAB_ADDRESS, Service, Side, Target, isolated,
};

use crate::{get, picket, wait_for_rows, wait_for_standbys};

/// The threads of this name in a host's instance.
fn threads(scenario: &Scenario, host: Host, name: &str) -> Vec<Pid> {
    let pid = scenario.testbed.worker(host, Service::Node).unwrap();
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let is_named = |task: &fs::DirEntry| {
        fs::read_to_string(task.path().join("comm")).is_ok_and(|comm| comm.trim() == name)
    };
    let id = |task: fs::DirEntry| task.file_name().to_str().unwrap().parse().unwrap();
    tasks.filter(is_named).map(id).map(Pid::from_raw).collect()
}

/// Runs `meanwhile` with one of an instance's threads stopped, and the others running.
fn with_hung_thread<T: Send>(
    scenario: &Scenario,
    host: Host,
    name: &str,
    meanwhile: impl FnOnce() -> T + Send,
) -> T {
    let hung = threads(scenario, host, name)[0];
    // The kernel lets it go when the thread that traces it ends.
    let trace = || {
        nix::sys::ptrace::seize(hung, nix::sys::ptrace::Options::empty()).unwrap();
        nix::sys::ptrace::interrupt(hung).unwrap();
        meanwhile()
    };
    thread::scope(|scope| scope.spawn(trace).join().unwrap())
}

fn wait_for_reason(scenario: &Scenario, host: Host, text: &str) {
    scenario.eventually(text, || {
        let ready = get(host, "/health/ready");
        (ready.starts_with("HTTP/1.0 503") && ready.contains(text)).then_some(())
    });
}

fn has_ended(scenario: &Scenario, payment: PaymentId) -> bool {
    let is_end = |event| matches!(event, Event::Payment(id, Step::Ended(_)) if id == payment);
    scenario.history().into_iter().any(|seen| is_end(seen.event))
}

fn wait_for_successor(scenario: &Scenario, epoch: u64) {
    scenario.testbed.wait_for_epoch_after(epoch, Scenario::PATIENCE).unwrap();
}

fn cut_off(host: Host, for_s: f64) -> Fault {
    let cut = Action::Partition { from: Side::Peers, direction: Direction::Both };
    Fault::new(Target::Host(host), cut, for_s)
}

#[test]
fn a_hung_chain_thread_stops_forwards_and_a_standby_takes_over() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let before = scenario.testbed.epoch();
        let payment = with_hung_thread(&scenario, before.host, "chain", || {
            wait_for_reason(&scenario, before.host, "have stopped: the chain thread has finished");
            let payment =
                picket_peers::Payment { expiry_blocks: 300, ..scenario.payment(0, 1, 10_000) };
            let payment = scenario.send(payment);
            wait_for_successor(&scenario, before.epoch);
            payment
        });
        assert_eq!(scenario.outcome(payment), Outcome::Settled);
        let settled = Event::Payment(payment, Step::Ended(Outcome::Settled));
        let at = scenario.wait_for("its end", |seen| (seen.event == settled).then_some(seen.at));
        let successor = scenario.testbed.epochs().into_iter().find(|it| it.epoch > before.epoch);
        assert!(at >= successor.unwrap().committed_after, "the stalled active forwarded it");
        scenario.assert_safe();
    });
}

#[test]
fn a_hung_worker_makes_way_for_a_standby() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let before = scenario.testbed.epoch();
        with_hung_thread(&scenario, before.host, "worker", || {
            wait_for_successor(&scenario, before.epoch);
        });
        let has_told = || scenario.testbed.log(before.host, Service::Node).contains("is unhealthy");
        scenario.eventually("it to have said so first", || has_told().then_some(()));
        scenario.pay(0, 1, 10_000);
        scenario.assert_safe();
    });
}

#[test]
fn a_standby_that_no_longer_follows_the_log_is_not_ready() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        wait_for_standbys(&scenario);
        let host = scenario.testbed.active().others()[1];
        with_hung_thread(&scenario, host, "picket", || {
            wait_for_reason(&scenario, host, "the thread that follows the log");
        });
        let is_ready = || get(host, "/health/standby").starts_with("HTTP/1.0 200").then_some(());
        scenario.eventually("it to be ready again", is_ready);
    });
}

/// A bitcoind that, once `is_alone`, goes on naming the last tip that it had.
fn serve_lonely_source(is_alone: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind((LAB_ADDRESS, 0)).unwrap();
    let (address, last_tip) = (listener.local_addr().unwrap(), Mutex::new(String::new()));
    let answer = Arc::new(move |stream: &mut BufReader<TcpStream>| {
        let head: Vec<_> =
            stream.lines().map_while(Result::ok).take_while(|l| !l.is_empty()).collect();
        let header = |name: &str| head.iter().find_map(|line| line.strip_prefix(name));
        let mut call = String::new();
        stream.take(header("content-length: ")?.parse().ok()?).read_to_string(&mut call).ok()?;
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        let request = agent.post(format!("http://{CHAIN_ADDRESS}/"));
        let request = request.header("authorization", header("authorization: ")?);
        let mut reply = request.send(&call).ok()?.body_mut().read_to_string().ok()?;
        match (call.contains("getblockchaininfo"), is_alone.load(SeqCst)) {
            (true, true) => reply = last_tip.lock().clone(),
            (true, false) => *last_tip.lock() = reply.clone(),
            (false, _) => {}
        }
        let reply = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{reply}", reply.len());
        stream.get_mut().write_all(reply.as_bytes()).ok()
    });
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten().map(BufReader::new) {
            let answer = answer.clone();
            thread::spawn(move || while answer(&mut stream).is_some() {});
        }
    });
    address
}

#[test]
fn an_active_whose_bitcoind_has_lost_the_network_learns_it_from_a_standby() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let (host, is_alone) =
            (scenario.testbed.active().others()[1], Arc::<AtomicBool>::default());
        let (path, own) =
            (scenario.testbed.config_path(host), serve_lonely_source(is_alone.clone()));
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace(&CHAIN_ADDRESS.to_string(), &own.to_string())).unwrap();
        crate::restart_and_hand_over(&scenario, host);
        scenario.pay(0, 1, 10_000);

        let epoch = scenario.testbed.epoch().epoch;
        is_alone.store(true, SeqCst);
        wait_for_reason(&scenario, host, "a standby's chain source");
        wait_for_successor(&scenario, epoch);
        scenario.pay(0, 1, 10_000);
    });
}

#[test]
fn with_a_wrong_password_a_successor_has_the_grace_that_was_left_and_every_host_says_why() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        wait_for_standbys(&scenario);
        thread::sleep(Duration::from_secs(2));
        let file = |host| {
            let mut config = Config::load(&scenario.testbed.config_path(host)).unwrap();
            config.chain.remove(0).credentials_file.unwrap()
        };
        let right = fs::read(file(Host::ALL[0])).unwrap();
        Host::ALL.into_iter().for_each(|host| fs::write(file(host), "picket:wrong").unwrap());
        let blind_since = Instant::now();
        thread::sleep(Duration::from_secs(2));

        let successor = scenario.take_over();
        scenario.pay(0, 1, 10_000);
        wait_for_reason(&scenario, successor.host, "have stopped");
        assert!(blind_since.elapsed() < Duration::from_millis(11_500), "the grace began anew");
        let waiting = scenario.send(scenario.payment(0, 1, 10_000));
        for host in Host::ALL {
            wait_for_reason(&scenario, host, "bitcoind refused the credentials");
        }
        let refusal = scenario.ask(Host::ALL[0], "status").unwrap_err();
        assert!(refusal.contains("`chain.credentials_file`"), "{refusal}");
        thread::sleep(Duration::from_secs(7));
        assert!(!has_ended(&scenario, waiting));

        Host::ALL.into_iter().for_each(|host| fs::write(file(host), &right).unwrap());
        assert_eq!(scenario.outcome(waiting), Outcome::Settled);
        wait_for_standbys(&scenario);
        assert_eq!(scenario.testbed.epoch().epoch, successor.epoch);
    });
}

#[test]
fn a_loss_of_quorum_is_in_the_history_with_its_length() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        scenario.testbed.inject(&[Fault::new(Target::StoreMajority, Action::Freeze, 6.0)]);
        let is_long = |row: &serde_json::Value| row["outage_ms"].as_u64() > Some(4_000);
        wait_for_rows(&scenario, "history", |rows| rows.iter().any(is_long));
        scenario.take_over();
        assert!(picket(&scenario, "history").iter().any(is_long));
    });
}

#[test]
fn an_active_whose_uplink_flaps_hands_over_unless_every_hosts_does() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let before = scenario.testbed.epoch();
        let flap = |hosts: &[Host], times| {
            for _ in (0..times).take_while(|_| scenario.testbed.epoch().epoch == before.epoch) {
                let cuts: Vec<_> = hosts.iter().map(|host| cut_off(*host, 1.4)).collect();
                scenario.testbed.inject(&cuts);
                thread::sleep(Duration::from_secs(2));
            }
            scenario.testbed.epoch().epoch - before.epoch
        };
        assert_eq!(flap(&Host::ALL, 6), 0);
        assert_eq!(flap(&[before.host], 10), 1);
        scenario.pay(0, 1, 10_000);
        scenario.assert_safe();
    });
}

#[test]
fn an_active_that_is_starved_of_cpu_hands_over() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        wait_for_standbys(&scenario);
        scenario.pay(0, 1, 1_000);
        let epoch = scenario.testbed.epoch().epoch;
        let (mut others, mut one) = (sched_getaffinity(Pid::this()).unwrap(), CpuSet::new());
        let last = (0..CpuSet::count()).rfind(|&cpu| others.is_set(cpu) == Ok(true)).unwrap();
        one.set(last).and_then(|()| others.unset(last)).unwrap();
        // Only the workers are to starve, and not the store or the standbys.
        let processes = fs::read_dir("/proc").unwrap().flatten();
        let tasks = processes.flat_map(|it| fs::read_dir(it.path().join("task"))).flatten();
        for id in tasks.flatten().filter_map(|task| task.file_name().to_str()?.parse().ok()) {
            // It may have ended.
            _ = sched_setaffinity(Pid::from_raw(id), &others);
        }
        // They spin once their input closes, and end with the test's namespace.
        let hog = |_| {
            let mut hog = Command::new("sh");
            let confine =
                move || Ok(setsid().and_then(|_| sched_setaffinity(Pid::from_raw(0), &one))?);
            // SAFETY: these are two system calls, which is safe between `fork` and `exec`.
            unsafe { hog.args(["-c", "read _; while :; do :; done"]).pre_exec(confine) };
            hog.stdin(Stdio::piped()).spawn().unwrap()
        };
        drop((0..100).map(hog).collect::<Vec<_>>());
        for worker in threads(&scenario, scenario.testbed.active(), "worker") {
            sched_setaffinity(worker, &one).unwrap();
        }
        scenario.eventually("a handover", || {
            scenario.send(scenario.payment(0, 1, 1_000));
            (scenario.testbed.epoch().epoch > epoch).then_some(())
        });
        assert_eq!(picket(&scenario, "history").last().unwrap()["cause"], "unreachable");
    });
}

#[test]
fn a_store_member_is_counted_by_whether_it_votes_and_not_by_its_instance() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let [watcher, other] = scenario.testbed.active().others();
        let stop = |target| {
            let fault = Fault { for_s: None, ..Fault::new(target, Action::Freeze, 0.0) };
            scenario.testbed.inject(&[fault])[0].id
        };
        let await_count = |count| {
            let line = format!("\npicket_store_hosts_voting {count}");
            scenario.eventually(&line, || get(watcher, "/metrics").contains(&line).then_some(()));
        };
        await_count(3);
        stop(Target::Instance(other));
        let member = stop(Target::Member(other));
        await_count(2);
        scenario.testbed.undo(member);
        await_count(3);
    });
}
