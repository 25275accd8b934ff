//! The gate on real sockets, threads and processes.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use nix::sys::signal::{Signal, kill, raise};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use picket_log::*;
use socket2::{Domain, Socket, Type};

fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

fn counter() -> (Arc<AtomicUsize>, Callback) {
    let count = Arc::new(AtomicUsize::new(0));
    (count.clone(), Arc::new(move || _ = count.fetch_add(1, SeqCst)))
}

#[test]
fn output_needs_both_its_commit_and_an_open_gate() {
    let (gate, mut keeper) = Gate::detached();
    let held = gate.release(Held::new(Position(5), "secret")).unwrap_err();
    keeper.commit(Position(4));
    let held = gate.release(held).unwrap_err();
    keeper.park();
    keeper.commit(Position(5));
    let held = gate.release(held).unwrap_err();
    keeper.open_until(Time::NEVER);
    assert_eq!(*gate.release(held).unwrap(), "secret");
}

#[test]
fn the_deadline_shuts_out_senders_even_if_nobody_parks() {
    let (gate, mut keeper) = Gate::detached();
    keeper.open_until(Time::now());
    assert!(gate.enter().is_none());
}

/// A machine whose clock and timers stand at this time.
struct StandingAt(Time);

impl Kernel for StandingAt {
    fn now(&self) -> Time {
        self.0
    }

    fn kill_at(&self, _: Time) {}
}

#[test]
#[should_panic(expected = "known bug core 14")]
fn a_pause_that_outlasts_the_lease_shuts_out_senders_even_if_the_clock_stood_still() {
    let (began, lease) = (Time::now(), Duration::from_millis(20));
    let mut keepers = [Gate::detached().1, Gatekeeper::new(Box::new(StandingAt(began)))];
    keepers.iter_mut().for_each(|keeper| keeper.open_until(began + lease));
    thread::sleep(lease);
    let [truthful, paused] = keepers.map(|keeper| keeper.gate().enter().is_some());
    assert!(!truthful);
    assert!(!paused, "known bug core 14");
}

#[test]
fn a_subscriber_is_woken_at_its_position_and_at_each_change_of_state() {
    let (gate, mut keeper) = Gate::detached();
    let (wakes, wake) = counter();
    let subscription = gate.subscribe(wake);
    subscription.wake_at(Position(2));
    (1..=3).for_each(|position| keeper.commit(Position(position)));
    assert_eq!(wakes.swap(0, SeqCst), 1);
    subscription.wake_at(Position(3));
    assert_eq!(wakes.swap(0, SeqCst), 1);
    keeper.park();
    keeper.go_offline();
    keeper.open_until(Time::NEVER);
    assert_eq!(wakes.load(SeqCst), 3);
}

#[test]
fn parking_waits_for_a_sender_and_then_runs_its_hooks() {
    let (gate, mut keeper) = Gate::detached();
    let (hook_runs, hook) = counter();
    gate.on_park(&hook);
    let pass = gate.enter().unwrap();
    let parked = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            keeper.park();
            parked.store(true, SeqCst);
        });
        while gate.enter().is_some() {
            thread::yield_now();
        }
        thread::sleep(Duration::from_millis(100));
        assert_eq!((parked.load(SeqCst), hook_runs.load(SeqCst)), (false, 0));
        drop(pass);
    });
    assert_eq!(hook_runs.load(SeqCst), 1);
}

#[test]
fn parking_discards_unsent_bytes_and_spares_idle_connections() {
    let (gate, mut keeper) = Gate::detached();
    let (listener, address) = listen();
    let connect = || {
        (gate.register(TcpStream::connect(address).unwrap()).unwrap(), listener.accept().unwrap().0)
    };
    let ((mut idle, mut idle_peer), (mut stuffed, mut slow_peer)) = (connect(), connect());
    stuffed.set_nonblocking(true).unwrap();
    let written: usize = std::iter::from_fn(|| stuffed.write(&[1; 1 << 16]).ok()).sum();

    keeper.park();
    let mut received = Vec::new();
    assert_eq!(
        slow_peer.read_to_end(&mut received).unwrap_err().kind(),
        ErrorKind::ConnectionReset
    );
    assert!(received.len() < written);
    idle.write_all(b"x").unwrap();
    idle_peer.read_exact(&mut [0]).unwrap();
}

#[test]
fn parking_stops_a_dial_that_is_under_way() {
    let (gate, mut keeper) = Gate::detached();
    let (listener, address) = listen();
    // With its queue full, the listener ignores further dials, and their kernels keep trying.
    socket2::SockRef::from(&listener).listen(0).unwrap();
    let _fills_queue = TcpStream::connect(address).unwrap();
    thread::sleep(Duration::from_millis(100));
    let dial = gate
        .register(Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap())
        .unwrap();
    assert_eq!(dial.connect(&address.into()).unwrap_err().raw_os_error(), Some(libc::EINPROGRESS));
    keeper.park();
    assert_eq!(dial.take_error().unwrap().unwrap().kind(), ErrorKind::ConnectionReset);
}

/// The child of the tests below. It checks the gate, freezes, and sends if it is ever woken.
#[test]
#[ignore = "run by other tests, as a process of its own"]
fn freeze_between_check_and_send() {
    let Ok(address) = std::env::var("PEER") else { return };
    let (gate, mut keeper) = Gate::detached();
    let mut timed = Gatekeeper::new(Box::new(KernelTimer::new().unwrap()));
    let (gate, keeper) = match std::env::var("TIMER").unwrap().as_str() {
        "armed" => (timed.gate(), &mut timed),
        _ => (gate, &mut keeper),
    };
    let mut socket = gate.register(TcpStream::connect(address).unwrap()).unwrap();
    keeper.open_until(Time::now() + LEASE);
    let _pass = gate.enter().unwrap();
    eprintln!("checked");
    raise(Signal::SIGSTOP).unwrap();
    socket.write_all(b"stale").unwrap();
    _ = socket.read(&mut [0]);
}

const LEASE: Duration = Duration::from_secs(3);

/// Starts that child, lets its lease run out, thaws it, and returns it with its peer's socket.
fn freeze_and_thaw(timer: &str) -> (Child, TcpStream) {
    let (listener, address) = listen();
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(["--ignored", "--no-capture", "--exact", "freeze_between_check_and_send"])
        .envs([("PEER", address.to_string().as_str()), ("TIMER", timer)])
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let (peer, _) = listener.accept().unwrap();
    assert_eq!(
        BufReader::new(child.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap(),
        "checked"
    );
    let pid = Pid::from_raw(child.id() as i32);
    waitid(Id::Pid(pid), WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT)
        .unwrap();
    thread::sleep(LEASE + Timings::default().margin);
    kill(pid, Signal::SIGCONT).unwrap();
    (child, peer)
}

#[test]
fn the_kernel_kills_a_process_frozen_between_check_and_send() {
    let (mut child, mut peer) = freeze_and_thaw("armed");
    assert_eq!(peer.read(&mut [0; 5]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGKILL));
}

#[test]
fn with_no_timer_that_process_sends_after_its_lease() {
    let (mut child, mut peer) = freeze_and_thaw("none");
    assert_eq!(peer.read(&mut [0; 5]).unwrap(), 5);
    drop(peer);
    assert!(child.wait().unwrap().success());
}

/// Keeps `held` while a thread like the lease's runs `waiter`, and until it has that priority itself.
fn assert_lends_priority<T>(held: T, waiter: impl FnOnce() + Send) {
    if !thread::spawn(|| priority::raise().is_ok()).join().unwrap() {
        return eprintln!("NOT RUN: real-time priority is refused");
    }
    let is_real_time = || {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit(')').next().unwrap().split_whitespace().nth(15).unwrap().starts_with('-')
    };
    thread::scope(|scope| {
        let _held = held;
        assert!(!is_real_time());
        scope.spawn(|| priority::raise().map(|()| waiter()).unwrap());
        let mut looks = (0..30_000).inspect(|_| thread::sleep(Duration::from_millis(1)));
        assert!(looks.any(|_| is_real_time()), "it is waited for at its own priority");
    });
    assert!(!is_real_time());
}

#[test]
fn a_sender_that_parking_waits_for_runs_ahead_of_other_work() {
    let (gate, mut keeper) = Gate::detached();
    assert_lends_priority(gate.enter().unwrap(), || keeper.park());
}

#[test]
fn the_owner_of_a_lock_that_the_lease_needs_runs_ahead_of_other_work() {
    let lock = priority::Mutex::new(());
    assert_lends_priority(lock.lock(), || drop(lock.lock()));
}

#[test]
fn that_lock_admits_one_thread_at_a_time_whatever_their_priorities() {
    let count = priority::Mutex::new(0);
    thread::scope(|scope| {
        for index in 0..6 {
            let count = &count;
            scope.spawn(move || {
                _ = (index == 0).then(priority::raise);
                for _ in 0..100 {
                    let mut count = count.try_lock().unwrap_or_else(|| count.lock());
                    let before = *count;
                    thread::sleep(Duration::from_micros(20));
                    *count = before + 1;
                }
            });
        }
    });
    assert_eq!(*count.lock(), 600);
}
