//! How the peers and the hosts share this machine's cores. Real ones have a machine each.

use std::thread;

/// About a third of the usual weight.
const GIVES_WAY: i32 = 5;
/// The hosts' six services and the lab. With fewer cores than that, they take turns.
const CONTENDERS: usize = 7;

#[derive(Clone, Copy)]
pub(crate) struct Sharing {
    pub peer_threads: usize,
    pub hosts_niceness: i32,
    peers_niceness: i32,
}

impl Sharing {
    pub fn here(has_hosts: bool) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        // With a thread for each core, a nearly full machine leaves threads queueing on some cores
        // while others idle.
        let peer_threads = if has_hosts { cores.min(10).max(cores * 5 / 8) } else { cores };
        if has_hosts && cores < CONTENDERS {
            // The store takes whatever time it gets, in smaller batches. The peers would be left
            // with a tenth of a core, and payments would start late.
            Self { peer_threads, hosts_niceness: GIVES_WAY, peers_niceness: 0 }
        } else {
            // A burst on all of the peers' threads must not keep a member or a lease from its core.
            Self { peer_threads, hosts_niceness: 0, peers_niceness: GIVES_WAY }
        }
    }

    /// The threads that `start` starts have the peers' priority.
    pub fn start_peers<T: Send>(self, start: impl FnOnce() -> T + Send) -> T {
        thread::scope(|scope| {
            let starter = scope.spawn(|| {
                // On Linux this holds for one thread, and for those that it starts.
                rustix::process::nice(self.peers_niceness).ok();
                start()
            });
            starter.join().expect("the peers start")
        })
    }
}
