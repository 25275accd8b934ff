//! One connection for each pair of members, which the one with the lower number makes.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use picket_config::{HostId, Machines, MemberConfig, Service, Tls};
use picket_consensus::SessionId;
use picket_consensus::tally::{Count, Counts, Tally};
use picket_format::ClusterLevel;
use picket_kv::link::{self, Protocol, Reader, Writer};
use picket_kv::{LARGEST_TXN_BYTES, MemberId, Members, Roster};
use rustls::ClientConfig;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::select;
use tokio::time::{sleep, timeout};

use super::{Event, Events, handshake, listener, outbox};
use crate::roster;

/// A frame holds about a megabyte and one largest transaction, whose encoding adds to it.
pub const PROTOCOL: Protocol =
    Protocol { name: *b"pkt-rft", version: 1, largest_frame_bytes: 4 * LARGEST_TXN_BYTES };
/// More than the longest log that a leader keeps in memory, with which the frames share their bytes.
const MOST_QUEUED_BYTES: usize = 320 << 20;
const REDIAL_AFTER: Duration = Duration::from_millis(20);
/// A host that is cut off fails its link sooner. This is for a frozen process, whose kernel goes on
/// acknowledging.
const SILENCE: Duration = Duration::from_secs(3);
/// As often as the heartbeats that wait behind a long frame.
const PROGRESS_EVERY: Duration = Duration::from_millis(20);

/// Each side's first frame.
#[derive(Serialize, Deserialize)]
struct Greeting {
    cluster: String,
    host: MemberId,
    quota_mb: u64,
    /// 0.7.0 ends its greeting before this, and reads no further.
    #[serde(deserialize_with = "if_present")]
    past: Option<Past>,
}

/// What the other side may have forgotten, and must learn before it asks or answers.
#[derive(Serialize, Deserialize)]
struct Past {
    counts: Counts,
    roster: Option<Roster>,
}

fn if_present<'de, D: Deserializer<'de>>(rest: D) -> Result<Option<Past>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or_default())
}

/// Only once, since the other side is tried many times a second.
fn warn_if_too_old(error: &io::Error) {
    static WARNED: Once = Once::new();
    if error.kind() == io::ErrorKind::InvalidData {
        WARNED.call_once(|| {
            tracing::warn!("refused a member older than 0.6.0; upgrade every host to 0.6.0 first");
        });
    }
}

struct Peers {
    config: MemberConfig,
    level: ClusterLevel,
    tally: Arc<Mutex<Tally>>,
    events: Events,
}

pub async fn start(
    config: &MemberConfig,
    tls: &Tls,
    level: ClusterLevel,
    tally: Arc<Mutex<Tally>>,
    events: &Events,
) -> Result<()> {
    let tls = &handshake::offering_levels(tls);
    let peers = Arc::new(Peers { config: config.clone(), level, tally, events: events.clone() });
    for host in Members::FIVE.iter().filter(|host| *host > config.id) {
        tokio::spawn(peers.clone().keep_dialling(host, tls.mutual_client.clone()));
    }
    let serve = move |number, reader, writer| peers.clone().answer(number, reader, writer);
    listener::start(
        config.listen(Service::StorePeer)?,
        tls.certified_server.clone(),
        PROTOCOL,
        serve,
    )
    .await
}

impl Peers {
    async fn keep_dialling(self: Arc<Self>, host: MemberId, tls: Arc<ClientConfig>) {
        let (machines, mut last_problem) = (&self.config.machines, None);
        for number in 1.. {
            // The roster's thread looks names up, at a pace that a name server can bear.
            let is_found = |it: &Machines| it.ip_of(&it.address_of(host)).is_some();
            machines.until(|it| it.members().contains(host) && is_found(it)).await;
            let address = self.config.address(host, Service::StorePeer);
            let attempt = async {
                let (reader, writer) =
                    link::connect(address.clone(), tls.clone(), PROTOCOL).await?;
                self.converse(number, reader, writer, |other| other == host).await
            };
            let problem = attempt.await.err().map(|error| error.to_string());
            if let Some(problem) = problem.as_ref().filter(|_| problem != last_problem) {
                tracing::info!(%host, problem, "cannot reach a member");
            }
            last_problem = problem;
            sleep(REDIAL_AFTER).await;
        }
    }

    async fn answer(self: Arc<Self>, number: u64, reader: Reader, writer: Writer) {
        if reader.application_protocol() == Some(roster::ALPN) {
            return drop(roster::exchange(&self.config.machines, reader, writer).await);
        }
        let may_dial = |other| other < self.config.id;
        if let Err(error) = self.converse(number, reader, writer, may_dial).await {
            tracing::debug!(%error, "a member's connection was refused");
        }
    }

    /// Greets, and then carries one session to its end. Fails only if there was none.
    async fn converse(
        &self,
        number: u64,
        mut reader: Reader,
        mut writer: Writer,
        is_expected: impl Fn(MemberId) -> bool,
    ) -> Result<()> {
        let (config, reads) = (&self.config, handshake::common_level(&reader));
        ensure!(
            reads >= self.level.get(),
            "it reads only format level {reads}, and the store is at {}; upgrade it",
            self.level.get()
        );
        let certificate = reader.certificate().context("it has no certificate")?.clone();
        let holder = config.machines.holder_of(&certificate).context("its machine is no member")?;
        let (cluster, quota_mb) = (config.cluster_id.clone(), config.store.quota_mb);
        let counts = self.tally.lock().counts(holder);
        let past = Some(Past { counts, roster: config.machines.checked_roster() });
        writer.send(&Greeting { cluster, host: config.id, quota_mb, past }).await?;
        let greeting = timeout(SILENCE, reader.receive()).await?;
        let Greeting { cluster, host, quota_mb, past } = greeting.inspect_err(warn_if_too_old)?;
        ensure!(cluster == config.cluster_id, "it belongs to cluster {cluster:?}");
        ensure!(
            is_expected(host) && host == holder,
            "it calls itself {host}; `cluster.hosts` and `cluster.arbiters` must be the same everywhere"
        );

        let compared = past.as_ref().map(|past| self.tally.lock().compare(host, &past.counts));
        let count = match compared.transpose() {
            Ok(count) => count,
            Err(reverted) => {
                _ = self.events.send(Event::Reverted(host)).await;
                return Err(reverted.into());
            }
        };
        if let Some(roster) = past.and_then(|past| past.roster) {
            config.machines.hear(roster, &certificate);
        }

        let (peer, session) = (host, SessionId(number));
        let (outbox, sending) = outbox::open(writer, MOST_QUEUED_BYTES);
        if HostId::of(peer).is_some() {
            _ = self.events.send(Event::Quota(peer, quota_mb << 20)).await;
        }
        _ = self.events.send(Event::Connected(peer, session, reads, outbox)).await;
        let error = select! {
            sent = sending => sent.err(),
            Err(error) = self.receive(peer, session, reader, count) => Some(error),
            () = config.machines.until(|it| it.holder_of(&certificate).is_none()) => None,
        };
        tracing::info!(%host, error = error.map(tracing::field::display), "a session ended");
        _ = self.events.send(Event::Disconnected(peer, session)).await;
        Ok(())
    }

    async fn receive(
        &self,
        peer: MemberId,
        session: SessionId,
        mut reader: Reader,
        mut count: Option<Count>,
    ) -> io::Result<Infallible> {
        let mut told = Instant::now();
        loop {
            let event = match timeout(SILENCE, reader.receive_some()).await?? {
                Some(frame) => {
                    count.iter_mut().for_each(|count| self.tally.lock().note_received(peer, count));
                    Event::Frame(peer, session, frame)
                }
                None if told.elapsed() >= PROGRESS_EVERY => Event::Progress(peer, session),
                None => continue,
            };
            _ = self.events.send(event).await;
            told = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_of_0_7_0_and_this_one_read_each_others_greetings() {
        let (old, host) = (("name".to_owned(), MemberId::ALL[1], 16_u64), MemberId::ALL[1]);
        let read: Greeting = postcard::from_bytes(&postcard::to_stdvec(&old).unwrap()).unwrap();
        assert!(read.past.is_none() && (read.cluster, read.host, read.quota_mb) == old);
        let past = Some(Past { counts: Tally::new(7).counts(host), roster: None });
        let new =
            postcard::to_stdvec(&Greeting { cluster: "name".into(), host, quota_mb: 16, past })
                .unwrap();
        assert_eq!(postcard::from_bytes(&new), Ok(old));
        assert!(postcard::from_bytes::<Greeting>(&new).unwrap().past.is_some());
    }
}
