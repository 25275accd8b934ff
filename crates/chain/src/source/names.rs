//! The addresses of chain sources that are given by name.
//!
//! A lookup takes many seconds when a name server is silent, so only the first is waited for. Later
//! calls go by the last answer, while a thread asks again. The process has one such memory, so that
//! an active starts from what it learned as a standby.

use std::collections::{HashMap, HashSet};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex};
use picket_config::ChainEndpoint;
use tracing::warn;
use ureq::Error;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// How long a start waits for the names.
const TWINS_WITHIN: Duration = Duration::from_secs(2);

static SYSTEM: LazyLock<Arc<Names>> =
    LazyLock::new(|| Names::new(|name| Ok(name.to_socket_addrs()?.collect())));

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

struct Names {
    look_up: Box<LookUp>,
    known: Mutex<HashMap<String, Known>>,
    answered: Condvar,
}

#[derive(Default)]
struct Known {
    addresses: Vec<SocketAddr>,
    is_asked: bool,
    answered_at: Option<Instant>,
}

/// Where the sources listen, as far as that is known `within` so long.
pub fn addresses(endpoints: &[ChainEndpoint], within: Duration) -> Vec<SocketAddr> {
    let until = Instant::now() + within;
    endpoints.iter().flat_map(|endpoint| SYSTEM.of(endpoint, until)).collect()
}

/// Drops each source that is an earlier one under another name, and so would give that two votes.
pub fn drop_twins(endpoints: &mut Vec<ChainEndpoint>) {
    SYSTEM.drop_twins(endpoints);
}

impl Names {
    fn new(
        look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            look_up: Box::new(look_up),
            known: Mutex::default(),
            answered: Condvar::new(),
        })
    }

    fn of(
        self: &Arc<Self>,
        ChainEndpoint { url, .. }: &ChainEndpoint,
        until: Instant,
    ) -> Vec<SocketAddr> {
        let place = url.host_str().zip(url.port_or_known_default());
        place.map_or(Vec::new(), |(host, port)| self.resolve(format!("{host}:{port}"), until))
    }

    fn drop_twins(self: &Arc<Self>, endpoints: &mut Vec<ChainEndpoint>) {
        let (until, mut taken) = (Instant::now() + TWINS_WITHIN, HashSet::new());
        endpoints.retain(|endpoint @ ChainEndpoint { url, .. }| {
            // bitcoind has a path for each wallet, and any other is a proxy's. A certificate vouches
            // for its name, so that no name server can lower the number that must agree.
            let path =
                url.path().split("/wallet/").next().unwrap_or_default().trim_end_matches('/');
            let name = url.host_str().filter(|_| endpoint.ca_file.is_some()).map(String::from);
            let place = |at: SocketAddr| {
                let is_own = at.ip() == Ipv6Addr::LOCALHOST || at.ip().is_unspecified();
                let ip = if is_own { Ipv4Addr::LOCALHOST.into() } else { at.ip().to_canonical() };
                (ip, at.port(), name.clone(), path.to_owned())
            };
            let places = HashSet::from_iter(self.of(endpoint, until).into_iter().map(place));
            let is_new = taken.is_disjoint(&places);
            if !is_new {
                warn!("{url} is left out, since an earlier `[[chain]]` names the same bitcoind");
            }
            taken.extend(places);
            is_new
        });
    }

    /// The addresses of `HOST:PORT`. It waits only while it knows none.
    fn resolve(self: &Arc<Self>, name: String, until: Instant) -> Vec<SocketAddr> {
        if let Ok(address) = name.parse() {
            return vec![address];
        }
        let mut known = self.known.lock();
        let entry = known.entry(name.clone()).or_default();
        let is_fresh = entry.answered_at.is_some_and(|at| at.elapsed() < ASK_AGAIN_AFTER);
        if !entry.is_asked && !is_fresh {
            let (names, name) = (self.clone(), name.clone());
            let thread = thread::Builder::new().name("chain-name".into());
            entry.is_asked = thread.spawn(move || names.ask(name)).is_ok();
        }
        let is_awaited = |known: &mut HashMap<_, Known>| {
            known[&name].is_asked && known[&name].addresses.is_empty()
        };
        self.answered.wait_while_until(&mut known, is_awaited, until);
        known[&name].addresses.clone()
    }

    fn ask(&self, name: String) {
        let found = (self.look_up)(&name);
        let mut known = self.known.lock();
        let entry = known.entry(name).or_default();
        (entry.is_asked, entry.answered_at) = (false, Some(Instant::now()));
        if let Ok(addresses) = found {
            entry.addresses = addresses;
        }
        self.answered.notify_all();
    }
}

/// Gives an HTTP client the same answers.
#[derive(Debug)]
pub(super) struct Remembering;

impl Resolver for Remembering {
    fn resolve(
        &self,
        uri: &Uri,
        _: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, Error> {
        let name = uri.scheme().zip(uri.authority());
        let name = name.and_then(|(scheme, host)| DefaultResolver::host_and_port(scheme, host));
        let found =
            SYSTEM.resolve(name.ok_or(Error::HostNotFound)?, Instant::now() + *timeout.after);
        let mut addresses = self.empty();
        found.into_iter().for_each(|address| _ = addresses.try_push(address));
        if addresses.is_empty() { Err(Error::HostNotFound) } else { Ok(addresses) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::sync_channel;

    use super::*;

    #[test]
    fn one_bitcoind_under_two_names_counts_once() {
        let names =
            Names::new(|name| Ok(vec![name.replace("bitcoind", "192.0.2.1").parse().unwrap()]));
        let count = |urls: [&str; 2]| {
            let endpoint = |url: &str| ChainEndpoint {
                url: url.parse().unwrap(),
                credentials_file: None,
                ca_file: url.starts_with("https").then(Default::default),
            };
            let mut endpoints = urls.map(endpoint).into();
            names.drop_twins(&mut endpoints);
            endpoints.len()
        };
        let twins = [
            ["http://192.0.2.1:8332", "http://bitcoind:8332"],
            ["http://127.0.0.1:8332", "http://[::1]:8332"],
            ["https://bitcoind:8332", "https://bitcoind:8332/wallet/cold"],
        ];
        let others = [
            ["http://192.0.2.1:8333", "http://bitcoind:8332"],
            ["http://bitcoind:8332/one", "http://bitcoind:8332/other"],
            ["https://192.0.2.1:8332", "https://bitcoind:8332"],
        ];
        assert_eq!([twins.map(count), others.map(count)], [[1; 3], [2; 3]]);
    }

    #[test]
    fn a_silent_or_failing_name_server_holds_up_nobody_once_it_has_answered() {
        let [old, new] = [1, 2].map(|last| vec![SocketAddr::from(([192, 0, 2, last], 8332))]);
        let (server, answers) = sync_channel(0);
        let answers = Mutex::new(answers);
        let names = Names::new(move |_| answers.lock().recv().map_err(io::Error::other)?);
        let resolve =
            |s| names.resolve("bitcoind:8332".into(), Instant::now() + Duration::from_secs(s));
        assert_eq!(resolve(0), []);
        server.send(Ok(old.clone())).unwrap();
        assert_eq!(resolve(60), old);

        let began = Instant::now();
        let is_in_time = || began.elapsed() < Duration::from_secs(60);
        for answer in [|_| Err(io::ErrorKind::TimedOut.into()), Ok] {
            while server.try_send(answer(new.clone())).is_err() {
                assert!(resolve(60) == old && is_in_time());
                thread::sleep(Duration::from_millis(10));
            }
        }
        while resolve(60) != new {
            assert!(is_in_time(), "the old address is kept");
        }
    }
}
