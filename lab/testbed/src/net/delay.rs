//! Holding packets back. Few kernels have netem, so routing rules lead packets into a TUN device, and
//! each is written back when it is due.

use std::fs::{File, OpenOptions};
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etherparse::Ipv4HeaderSlice;
use nix::poll::{PollFd, PollFlags, poll};

use crate::patience::Ticker;
use crate::tool;

nix::ioctl_readwrite_bad!(create_tun, libc::TUNSETIFF, libc::ifreq);

const MTU: usize = 1_500;
/// Room for the burst of a takeover, while the reader waits for a core.
const QUEUED_PACKETS: usize = 32_000;

/// A packet, and when it is due.
type Delayed = (Instant, Vec<u8>);

pub(super) struct Device {
    name: &'static str,
    file: Arc<File>,
}

impl Device {
    /// A device that gets the packets which match any of `selectors`, as `ip rule` writes them.
    pub(super) fn divert(name: &'static str, table: u8, selectors: &[String]) -> Result<Self> {
        let file = Arc::new(open(name).context("cannot delay packets; is /dev/net/tun usable?")?);
        super::forward_packets()?;
        super::set(&format!("conf/{name}/rp_filter"), 0)?;
        let rules = selectors.iter().map(|it| format!("rule add pref 10 {it} lookup {table}\n"));
        tool::ip(&format!(
            "link set {name} mtu {MTU} txqueuelen {QUEUED_PACKETS} up
             route add default dev {name} table {table}\n{}",
            rules.collect::<String>()
        ))?;
        Ok(Self { name, file })
    }

    /// A thread that writes packets back in order, each when it is due, until its senders are gone.
    pub(super) fn lane(&self) -> Sender<Delayed> {
        self.lane_through(|_| ())
    }

    /// The same, with a `change` to each packet as it is written.
    pub(super) fn lane_through(
        &self,
        change: impl Fn(&mut [u8]) + Send + 'static,
    ) -> Sender<Delayed> {
        let (file, (sender, packets)) = (self.file.clone(), mpsc::channel::<Delayed>());
        thread::spawn(move || {
            for (due, mut packet) in packets {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                change(&mut packet);
                (&*file).write_all(&packet).ok();
            }
        });
        sender
    }

    /// Gives `take` each packet, after its source and destination, until the ticker is dropped.
    pub(super) fn read(
        self,
        mut take: impl FnMut([Ipv4Addr; 2], &[u8]) + Send + 'static,
    ) -> Result<Ticker> {
        Ok(Ticker::start(self.name, Duration::ZERO, move || {
            poll(&mut [PollFd::new(self.file.as_fd(), PollFlags::POLLIN)], 100u8).ok();
            let mut buffer = [0; MTU];
            while let Ok(length) = (&*self.file).read(&mut buffer) {
                if let Ok(header) = Ipv4HeaderSlice::from_slice(&buffer[..length]) {
                    take([header.source_addr(), header.destination_addr()], &buffer[..length]);
                }
            }
        })?)
    }
}

pub(crate) fn open(name: &str) -> Result<File> {
    let mut options = OpenOptions::new();
    let file =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: all zeroes is a valid request.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(slot, byte)| *slot = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    // SAFETY: the call reads and writes one `ifreq`.
    unsafe { create_tun(file.as_raw_fd(), &mut request) }?;
    Ok(file)
}
