//! A dying instance that a disk keeps from ending.

use std::io::{ErrorKind, Read};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use picket_testbed::isolated;
use picket_transport::Deathwatch;
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities, set_no_new_privs};

use crate::hosts::{ADDRESS, ip};

/// Its first thread ends. Another waits in the kernel, as for a disk, until the pipe is opened.
const HELD_PROCESS: &str = "
import ctypes, os, sys, threading, time
def wait():
    time.sleep(0.2)
    os.posix_spawn('/bin/true', ['true'], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 3, sys.argv[1], os.O_RDONLY, 0)])
    os._exit(0)
threading.Thread(target=wait).start()
ctypes.CDLL(None).syscall(int(sys.argv[2]), 0)
";

/// Takes all capabilities from this thread, and from the threads and programs that it starts.
pub fn drop_privileges() {
    let none = CapabilitySet::empty();
    set_no_new_privs(true).unwrap();
    set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none })
        .unwrap();
}

#[test]
fn the_connections_of_a_process_that_cannot_end_are_reset_and_no_others() {
    isolated(outlast_a_held_process);
}

#[test]
fn a_parent_without_privileges_resets_them_too() {
    isolated(|| {
        drop_privileges();
        outlast_a_held_process();
    });
}

fn outlast_a_held_process() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let [(ours, mut peer), (_bystander, mut its_peer)] = [(); 2].map(|()| {
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (near, listener.accept().unwrap().0)
    });
    let folder = tempfile::tempdir().unwrap();
    let pipe = folder.path().join("pipe");
    nix::unistd::mkfifo(&pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let mut process = Command::new("python3")
        .args(["-c", HELD_PROCESS, pipe.to_str().unwrap(), &libc::SYS_exit.to_string()])
        .stdin(OwnedFd::from(ours))
        .spawn()
        .unwrap();
    let (stopped, has_stopped) = mpsc::channel();
    let watch = Deathwatch::start(process.id(), (None, true), move || _ = stopped.send(()));

    peer.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let (heard, status) = (peer.read(&mut [0]), process.try_wait().unwrap());
    let stopped_early = has_stopped.try_recv();
    std::fs::write(pipe, "").unwrap();
    process.wait().unwrap();
    watch.unwrap().finish();
    assert!(stopped_early.is_err(), "one of its threads could still make a call");
    assert_eq!((heard.unwrap_err().kind(), status), (ErrorKind::ConnectionReset, None));
    its_peer.set_nonblocking(true).unwrap();
    assert_eq!(its_peer.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn a_killed_process_is_known_to_have_stopped_before_it_is_reaped() {
    let mut process = Command::new("sleep").arg("600").spawn().unwrap();
    let (stopped, has_stopped) = mpsc::channel();
    let watch = Deathwatch::start(process.id(), (None, true), move || _ = stopped.send(()));
    process.kill().unwrap();
    has_stopped.recv_timeout(Duration::from_secs(20)).unwrap();
    process.wait().unwrap();
    watch.unwrap().finish();
}

#[test]
fn the_death_of_one_instance_leaves_another_its_address() {
    isolated(|| {
        ip("tuntap add picket0 mode tun");
        ip(&format!("address add {ADDRESS} dev picket0"));
        let mut process = Command::new("true").spawn().unwrap();
        let watch = Deathwatch::start(process.id(), (Some(ADDRESS), true), || ()).unwrap();
        process.wait().unwrap();
        watch.finish();
        assert!(ip("address show picket0").contains(&ADDRESS.to_string()));
    });
}
