//! Writes what the peers and the chain saw, unjudged, for a checker outside the lab.
//!
//! `docs/internals/lab.md` gives the format. All times are Unix times.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::hex::DisplayHex;
use parking_lot::Mutex;
use picket_peers::{Direction, Event, Observation, PaymentId, Routing};
use picket_simchain::Sender;
use picket_testbed::Host;
use serde_json::{Value, json};

use super::Clock;
use crate::load::routing::routing;
use crate::record::Record;
use crate::{Cluster, Seconds};

const FORMAT: u32 = 1;
/// Of an `update_add_htlc` with no path key.
const ADD_LENGTH: usize = 1_452;

/// A folder that is being written. Clones write to the same one.
#[derive(Clone)]
pub struct Transcript {
    folder: PathBuf,
    wire: Arc<Mutex<io::Result<BufWriter<File>>>>,
    created: Clock,
    created_unix: Seconds,
}

impl Transcript {
    pub fn create(folder: &Path) -> Result<Self> {
        let wire = fs::create_dir_all(folder).and_then(|()| File::create_new(folder.join("wire")));
        let wire = wire.with_context(|| format!("cannot write a new {}/wire", folder.display()))?;
        Ok(Self {
            folder: folder.into(),
            wire: Arc::new(Mutex::new(Ok(BufWriter::with_capacity(1 << 16, wire)))),
            created: Clock(Instant::now()),
            created_unix: UNIX_EPOCH.elapsed()?.as_secs_f64(),
        })
    }

    fn unix(&self, instant: Instant) -> Seconds {
        self.created_unix + self.created.seconds(instant)
    }

    /// Keeps the first error for [`Transcript::end`].
    fn write(&self, act: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) {
        let mut wire = self.wire.lock();
        if let Ok(Err(error)) = wire.as_mut().map(act) {
            *wire = Err(error);
        }
    }

    pub fn observe(&self, seen: &Observation) {
        let Event::Wire { connection, host, direction, bytes } = &seen.event else { return };
        let (at, connection) = (self.unix(seen.at), connection.0);
        let sender = if *direction == Direction::FromNode { "node" } else { "peer" };
        let kind = bytes.first_chunk().map_or(0, |kind| u16::from_be_bytes(*kind));
        let channel = bytes.get(26..34).unwrap_or(&[0]).as_hex();
        let rest = bytes.get(34..).unwrap_or_default();
        let path_key = bytes.get(ADD_LENGTH..).filter(|_| kind == 128).unwrap_or_default().as_hex();
        let rest = rest[..rest.len().min(bytes_kept(kind))].as_hex();
        self.write(|wire| {
            writeln!(
                wire,
                "{at:.4} {connection:x} {host} {sender} {kind} {channel} x{rest}{path_key}"
            )
        });
    }

    /// The socket on which the client asks peers to give and pay invoices.
    pub fn listen(&self) -> Result<UnixListener> {
        let path = self.folder.join("peers");
        let listener = UnixListener::bind(&path)
            .with_context(|| format!("cannot listen at {}", path.display()))?;
        listener.set_nonblocking(true)?;
        Ok(listener)
    }

    /// Describes the peers and channels, and starts the client.
    pub fn begin(
        &self,
        cluster: &Cluster,
        record: &Record,
        clock: Clock,
        client: Option<&str>,
    ) -> Result<Option<Child>> {
        let start = self.unix(clock.0);
        let channels = cluster.channels.iter().map(|channel| {
            let peer = &record.population.peers[channel.peer.0];
            let away = peer.absences.iter().map(|it| [start + it.from, start + it.until]);
            json!({
                "away": away.collect::<Vec<_>>(),
                "id": channel.channel_id[24..].to_lower_hex_string(),
                "short_id": channel.short_channel_id,
                "funding": channel.funding.to_string(),
                "class": record.workload.peers[peer.class].class,
                "peer": channel.peer.0,
                "slow": peer.slow,
                "steady": peer.absences.is_empty() && !peer.slow,
            })
        });
        let channels: Vec<_> = channels.collect();
        let load = [start, start + record.workload.duration_s];
        self.save("start.json", json!({ "format": FORMAT, "load": load, "channels": channels }))?;
        let config = cluster.testbed.config_path(Host::ALL[0]);
        let start = |line| {
            let mut shell = Command::new("sh");
            shell.args(["-c", line]).env("PICKET_CONFIG", config).stdin(Stdio::piped()).spawn()
        };
        client.map(start).transpose().context("the client did not start")
    }

    /// Closes the client's input, waits for it, and writes how everything stands.
    pub fn end(
        &self,
        cluster: &Cluster,
        record: &Record,
        clock: Clock,
        client: Option<Child>,
    ) -> Result<()> {
        client.map(|mut client| client.wait()).transpose()?;
        let channels = cluster.swarm.channels().into_iter().map(|channel| {
            json!({
                "peer_balance_msat": channel.peer_balance_msat,
                "closure": channel.closure.map(|closure| format!("{closure:?}")),
            })
        });
        let mut broadcasts = Vec::new();
        for sent in cluster.chain.broadcasts()? {
            let found = cluster.chain.transaction(sent.tx.compute_txid())?;
            broadcasts.push(json!({
                "at": self.unix(sent.at),
                "host": match sent.from { Sender::Rpc(from) => Some(from.ip()), Sender::Lab => None },
                "txid": sent.tx.compute_txid().to_string(),
                "hex": serialize_hex(&sent.tx),
                "confirmed_height": found.and_then(|found| found.height),
            }));
        }
        let faults = cluster.testbed.faults().into_iter().map(|struck| {
            json!({
                "asked": struck.fault,
                "hosts": struck.machines,
                "start": self.unix(struck.at),
                "end": self.unix(struck.ended.unwrap_or(struck.at)),
                "no_effect": struck.no_effect,
            })
        });
        let hash = |id: usize| PaymentId(id as u64).hash().0[..8].to_lower_hex_string();
        let is_blinded = |id: &usize| routing(&record.workload, *id) != Routing::Direct;
        let blinded = Vec::from_iter((0..record.payments.len()).filter(is_blinded).map(hash));
        let payments = record.payments.iter().enumerate().map(|(id, payment)| {
            (hash(id), payment.route.from, payment.named, self.unix(clock.0) + payment.scheduled)
        });
        self.write(BufWriter::flush);
        if let Err(error) = &*self.wire.lock() {
            anyhow::bail!("cannot write the transcript: {error}");
        }
        let senders = cluster.testbed.senders().into_iter();
        let senders =
            senders.map(|(host, [first, last])| (host, self.unix(first), self.unix(last)));
        let queued = cluster.testbed.queued().map(|(host, queued)| {
            let times =
                queued.iter().map(|it| [it.after, it.until, it.left_by].map(|at| self.unix(at)));
            (host.to_string(), times.collect::<Value>())
        });
        let end = json!({
            "queued": Value::from_iter(queued),
            "senders": senders.collect::<Vec<_>>(),
            "greetings": Vec::from_iter(cluster.testbed.greetings().into_iter().map(|at| self.unix(at))),
            "drained": self.unix(clock.0) + record.end,
            "channels": channels.collect::<Vec<_>>(),
            "payments": payments.collect::<Vec<_>>(),
            "blinded": blinded,
            "broadcasts": broadcasts,
            "faults": faults.collect::<Vec<_>>(),
        });
        self.save("end.json", end)
    }

    /// The file appears whole, because a reader may be waiting for it.
    fn save(&self, name: &str, content: Value) -> Result<()> {
        let draft = self.folder.join("draft");
        fs::write(&draft, content.to_string())?;
        Ok(fs::rename(draft, self.folder.join(name))?)
    }
}

/// How much of a message to keep after its first 32 bytes. Onions and most of each signature are
/// left out, or half an hour would take 10 GB.
fn bytes_kept(kind: u16) -> usize {
    match kind {
        1 | 17 | 32..=34 => usize::MAX,
        128 => 52,
        130 => 40,
        131 => 8,
        135 => 42,
        132 | 136 => 16,
        133 => 32,
        _ => 0,
    }
}
