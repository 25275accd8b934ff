//! What instances ask each other, over mutual TLS: their marks, their health, and segments of history.

mod arbiters;

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use picket_config::{Config, Service};
use picket_history::deposit::Key;
use picket_history::{Reply, Source, Tip, Unlisted};
use picket_log::Report;
use picket_mesh::{Bytes, Client, Error, StatusCode};
use picket_store::Deposits;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::runtime::Handle;
use tokio::time::timeout;

pub use self::arbiters::Arbiter;

const SMALL_ANSWER: Duration = Duration::from_secs(1);
const LARGE_ANSWER: Duration = Duration::from_secs(5);

/// The other two hosts' instances.
#[derive(Clone)]
pub struct Hosts {
    others: [Host; 2],
    /// With connections of their own: a call that times out takes its connection with it.
    patient: [Host; 2],
    /// Likewise, so that the lease's thread shares no lock with other callers, and carries no call of theirs.
    for_log: [Host; 2],
    config: Arc<Config>,
    deposit_key: Key,
    runtime: Handle,
}

#[derive(Clone)]
struct Host {
    client: Client,
    address: picket_kv::Whereabouts,
}

impl Hosts {
    pub fn new(config: &Config, client: &Client, runtime: Handle) -> anyhow::Result<Self> {
        let hosts = |client: &Client| {
            let address = |id| config.whereabouts(id, Service::NodeMesh);
            config.host.others().map(|id| Host { client: client.clone(), address: address(id) })
        };
        let tls = config.tls()?;
        let [patient, for_log] = [(); 2].map(|()| hosts(&Client::new(&tls)));
        let (others, deposit_key) = (hosts(client), Key::new(&config.seed()?.derive("deposits")));
        Ok(Self { others, patient, for_log, config: config.clone().into(), deposit_key, runtime })
    }

    /// None, or two.
    pub fn arbiters(&self) -> Vec<Arbiter> {
        let arbiter = |id: &_| Arbiter {
            files: Deposits::new(&self.config, self.patient[0].client.clone(), *id),
            key: self.deposit_key.clone(),
            runtime: self.runtime.clone(),
        };
        self.config.cluster.arbiter_ids().iter().map(arbiter).collect()
    }

    pub fn for_log(&self) -> Vec<Arc<dyn picket_log::OtherHost>> {
        self.for_log.iter().map(|host| Arc::new(host.clone()) as _).collect()
    }

    /// As [`ask`](Self::ask), but it is answered over a slow link too.
    pub async fn ask_patiently<T: DeserializeOwned>(
        &self,
        other: usize,
        path: &str,
    ) -> Result<T, Error> {
        let Host { client, address } = &self.patient[other];
        client.get_json(address.now(), path, LARGE_ANSWER).await
    }

    /// What the first or the second of them answers, if it does.
    pub async fn ask<T: DeserializeOwned>(&self, other: usize, path: &str) -> Option<T> {
        let Host { client, address } = &self.others[other];
        client.get_json(address.now(), path, SMALL_ANSWER).await.ok()
    }

    /// What the first or the second of them gives `within` that time.
    pub async fn get(&self, other: usize, path: &str, within: Duration) -> Option<Bytes> {
        let Host { client, address } = &self.others[other];
        client.get(address.now(), path, within).await.ok()
    }

    /// A file of the first or the second of them, if it gives it.
    pub fn download(&self, other: usize, path: &str) -> Option<Bytes> {
        self.runtime.block_on(self.get(other, path, LARGE_ANSWER))
    }

    /// What the first or the second of them answers to `body`, if it does.
    pub async fn post(&self, other: usize, path: &str, body: Vec<u8>) -> Option<Bytes> {
        let Host { client, address } = &self.others[other];
        client.post(address.now(), path, body, SMALL_ANSWER).await.ok()
    }

    /// Whether the store member beside the first or the second of them answers promptly.
    pub fn is_member_up(&self, config: &Config, other: usize) -> bool {
        let (client, host) = (&self.patient[other].client, config.host.others()[other]);
        let report = picket_store::report_of(config, client, host);
        let answer = self.runtime.block_on(async { timeout(2 * SMALL_ANSWER, report).await });
        matches!(answer, Ok(Ok(_)))
    }

    /// Has the store member beside the first or the second of them keep a packed segment.
    pub fn hand_over_segment(
        &self,
        config: &Config,
        other: usize,
        parcel: Vec<u8>,
    ) -> Result<(), Error> {
        let (client, host) = (&self.patient[other].client, config.host.others()[other]);
        self.runtime.block_on(picket_store::hand_over_segment(config, client, host, parcel))
    }

    /// Fails unless both answer.
    pub fn ensure_up(&self) -> anyhow::Result<()> {
        for other in 0..2 {
            let answer = self.runtime.block_on(self.ask_patiently::<IgnoredAny>(other, "/seen"));
            answer.map_err(|error| anyhow!("all three hosts must be up: {error}"))?;
        }
        Ok(())
    }

    /// How much history each holds on its disk, if it answers.
    pub fn history_held(&self) -> [Option<Tip>; 2] {
        self.ask_both("/history")
    }

    /// Each one's file for that segment, in the order in which `get` ends.
    fn fetch<F: Future<Output = Result<Bytes, Error>> + Send + 'static>(
        &self,
        number: u64,
        get: impl Fn(Host, String) -> F,
    ) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        let path = format!("/history/{number}");
        // Asking both at once keeps a silent host from costing time.
        let mut answers = tokio::task::JoinSet::new();
        for host in self.others.clone() {
            let file = get(host, path.clone());
            answers.spawn_on(async { file.await.map(Vec::from).map_err(io_error) }, &self.runtime);
        }
        for arbiter in self.arbiters() {
            answers.spawn_on(arbiter.segment(number), &self.runtime);
        }
        let answers = std::iter::from_fn(move || self.runtime.block_on(answers.join_next()));
        Box::new(answers.map(|answer| answer?))
    }

    /// What each of them answers, if it does.
    pub fn ask_both<T: DeserializeOwned>(&self, path: &str) -> [Option<T>; 2] {
        self.runtime.block_on(async { tokio::join!(self.ask(0, path), self.ask(1, path)) }).into()
    }
}

/// Only a machine's own word is taken to mean that it has no such file.
pub fn io_error(error: Error) -> io::Error {
    match error {
        Error::Refused(_, StatusCode::NOT_FOUND, _) => io::ErrorKind::NotFound.into(),
        error => io::Error::other(error),
    }
}

struct Shelf(Host, Handle);

impl Source for Shelf {
    fn ask(&self, name: &str, Range { start, end }: Range<u64>, reply: Reply) {
        let (Host { client, address }, path) =
            (self.0.clone(), format!("/runs/{name}/{start}/{end}"));
        self.1.spawn(async move {
            let answer = client.get_unless_silent(address.now(), &path, LARGE_ANSWER).await;
            reply(answer.map(Vec::from).map_err(io_error));
        });
    }
}

impl picket_log::OtherHost for Host {
    fn report(&self) -> Pin<Box<dyn Future<Output = Option<Report>> + Send>> {
        let Host { client, address } = self.clone();
        Box::pin(async move { client.get_json(address.now(), "/report", SMALL_ANSWER).await.ok() })
    }
}

impl picket_history::OtherHosts for Hosts {
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        self.fetch(number, async |Host { client, address }, path| {
            client.get(address.now(), &path, LARGE_ANSWER).await
        })
    }

    fn unlisted(&self, first: u64, last: u64) -> Vec<Unlisted> {
        let path = format!("/unlisted/{first}/{last}");
        let ask = |other| self.ask_patiently(other, &path);
        let (one, other) = self.runtime.block_on(async { tokio::join!(ask(0), ask(1)) });
        one.into_iter().chain(other).collect()
    }

    fn foreign_segment(&self, name: &str) -> Option<Vec<u8>> {
        let path = format!("/foreign/{name}");
        self.patient.iter().find_map(|Host { client, address }| {
            let file = client.get_unless_silent(address.now(), &path, LARGE_ANSWER);
            self.runtime.block_on(file).ok().map(Vec::from)
        })
    }

    fn copies_patiently(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        self.fetch(number, async |Host { client, address }, path| {
            client.get_unless_silent(address.now(), &path, LARGE_ANSWER).await
        })
    }

    fn recorded_hashes(&self, number: u64) -> Vec<[u8; 32]> {
        let answers = self.ask_both::<Option<_>>(&format!("/history/{number}/hash"));
        answers.into_iter().flatten().flatten().collect()
    }

    fn flawed_runs(&self) -> Vec<[u8; 32]> {
        self.ask_both::<Vec<_>>("/runs/flawed").into_iter().flatten().flatten().collect()
    }

    fn deposits(&self) -> Vec<(Box<dyn Source>, Vec<String>)> {
        let listed = |arbiter: Arbiter| arbiter.list().map(|names| (Box::new(arbiter) as _, names));
        self.arbiters().into_iter().flat_map(listed).collect()
    }

    fn sources(&self) -> Vec<Box<dyn Source>> {
        let hosts =
            self.patient.clone().map(|host| Box::new(Shelf(host, self.runtime.clone())) as _);
        hosts.into_iter().chain(self.arbiters().into_iter().map(|it| Box::new(it) as _)).collect()
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::body::Body;
    use axum::routing::get;
    use picket_config::init;
    use picket_history::{Archive, Change, Entry, History};
    use tokio::io::AsyncWriteExt;
    use tokio::runtime::Runtime;
    use tokio_util::io::ReaderStream;

    use super::*;

    /// Host 1's view of two hosts that serve `routes`.
    fn hosts(runtime: &Runtime, routes: [Router; 2]) -> Hosts {
        let (folder, _context) = (tempfile::tempdir().unwrap(), runtime.enter());
        let ips = picket_config::loopback::claim().unwrap();
        let args = init::Args::regtest(folder.path(), ips, "http://127.0.0.1:1");
        let [own, others @ ..] = init::write(&args).unwrap();
        for (config, routes) in others.iter().zip(routes) {
            let (address, tls) = (config.listen(Service::NodeMesh), config.tls().unwrap());
            runtime.spawn(picket_mesh::serve(address, &tls, routes).unwrap());
        }
        Hosts::new(&own, &Client::new(&own.tls().unwrap()), runtime.handle().clone()).unwrap()
    }

    /// A history of one segment, which the log no longer carries, and that segment's file.
    fn one_segment(runtime: &Runtime) -> (History, Vec<u8>) {
        let mut history = Some(History::default());
        while history.as_ref().unwrap().tip().number == 0 {
            let entry = Entry::RetiredHtlc { channel: 1, htlc: vec![7; 1000] };
            History::apply(&mut history, Change::Add(entry));
        }
        let (folder, hosts) = (tempfile::tempdir().unwrap(), hosts(runtime, Default::default()));
        let archive = Archive::new(folder.path().into(), Box::new(hosts));
        archive.save(history.as_ref().unwrap()).unwrap();
        History::apply(&mut history, Change::Saved(1));
        (history.unwrap(), archive.file(1).unwrap())
    }

    /// A host that sends the first `parts` twelfths of `file`, each after `pause`, and then no more.
    fn sending(file: Vec<u8>, parts: usize, pause: Duration) -> Router {
        let send = async move || {
            let (mut writer, reader) = tokio::io::duplex(file.len());
            tokio::spawn(async move {
                for part in file.chunks(file.len().div_ceil(12)).take(parts) {
                    tokio::time::sleep(pause).await;
                    _ = writer.write_all(part).await;
                }
                if parts < 12 {
                    std::future::pending::<()>().await;
                }
            });
            Body::from_stream(ReaderStream::new(reader))
        };
        Router::new().route("/history/1", get(send))
    }

    #[test]
    fn a_new_disk_gets_history_over_a_link_that_a_penalty_does_not_wait_for() {
        let runtime = Runtime::new().unwrap();
        let (history, file) = one_segment(&runtime);
        let slow = sending(file, 12, LARGE_ANSWER / 8);
        let hosts = hosts(&runtime, [slow.clone(), slow]);
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [mended, read] =
            folders.each_ref().map(|it| Archive::new(it.path().into(), Box::new(hosts.clone())));
        std::thread::scope(|scope| {
            scope.spawn(|| mended.mend(&history).unwrap());
            let lookup = read.visit_retired_htlcs(&history, &[], |_, _| {});
            assert!(matches!(lookup, Err(picket_history::Error::Unavailable(1))));
        });
        assert!(mended.holding(&history).is_complete());
    }

    #[test]
    fn mending_gives_up_on_a_host_that_is_silent_or_falls_silent() {
        let runtime = Runtime::new().unwrap();
        let (history, file) = one_segment(&runtime);
        let silent = Router::new().route("/history/1", get(std::future::pending::<()>));
        let hosts = hosts(&runtime, [silent, sending(file, 6, Duration::ZERO)]);
        let folder = tempfile::tempdir().unwrap();
        let outcome = Archive::new(folder.path().into(), Box::new(hosts)).mend(&history);
        assert!(matches!(outcome, Err(picket_history::Error::Unavailable(1))));
    }

    #[test]
    fn a_host_counts_as_up_only_if_it_answers() {
        let runtime = Runtime::new().unwrap();
        let new = || Router::new().route("/seen", get("{}"));
        let check = |routes| hosts(&runtime, routes).ensure_up().map_err(|it| it.to_string());
        check([new(), new()]).unwrap();
        let failing = Router::new().route("/seen", get(StatusCode::SERVICE_UNAVAILABLE));
        assert!(check([new(), failing]).unwrap_err().contains("must be up"));
    }
}
