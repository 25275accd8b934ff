//! The steps that only read LND's database. The proofs are made here, and the active gets the results.

use std::collections::HashMap;
use std::fs::File;
use std::mem;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use picket_channel::PaymentHash;
use picket_config::Fees;
use picket_gossip::Update;
use picket_history::clock;
use picket_import::{self as import, Census, Export, Proved, ProvedChannel, proto};
use picket_router::moving::{
    Arrival, Attempt, Cursor, Paid, Past, Phase, Refusal, Revoked, fingerprint,
};
use picket_router::own::Order;
use tempfile::NamedTempFile;

use super::{Exporter, Printer, Session, row, take};
use crate::moving::{Request, Standing};

/// About so much of the history goes into one call, and one record.
const PART_BYTES: usize = 256 << 10;
const HTLC_BYTES: usize = 40;
const OTHER_BYTES: usize = 150;
const CHANNELS_PER_CALL: usize = 128;

pub async fn keys(session: &mut Session, exporter: &Exporter, printer: Printer<'_>) -> Result<()> {
    let Standing { progress, cursors, payments, .. } = take(session, Request::Look).await?;
    ensure!(progress.phase == Phase::Awaiting, Refusal::Phase(progress.phase));
    let config = &session.config;
    let path = &config.files.imported_keys;
    let folder = path.parent().expect("a file has a folder");
    let draft = exporter.run(config, "keys", Default::default(), folder)?;
    let keys = config.keys_with(draft.path())?;
    if let Ok(earlier) = config.keys_with(path).map(|it| it.node_id()) {
        ensure!(
            earlier == keys.node_id() || cursors.is_empty() && payments.count == 0,
            "these are the keys of node {}, but the cluster has the history of {earlier}; point \
             the exporter at that node, or make a new cluster for this one",
            keys.node_id()
        );
    }
    picket_config::init::take_owner(draft.path(), path)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    File::open(folder)?.sync_all()?;
    eprintln!("Copy that file to the other two hosts, and keep it wherever you keep the seed.");
    printer.print(["node_id", "file"], [row![keys.node_id().to_string(), path]])
}

pub async fn history(session: &mut Session, exporter: &Exporter) -> Result<()> {
    let standing = take(session, Request::Remember(Past::default())).await?;
    let request = lacking(&standing);
    let (export, _file) = read(session, exporter, "history", request.clone())?;
    remember_all(session, &export, &standing, (exporter, "history", request)).await
}

#[derive(clap::Args)]
pub struct Prove {
    /// The census whose token the exporter's `stamp` left in LND
    #[arg(long, value_name = "FILE")]
    census: PathBuf,
    #[command(flatten)]
    exporter: Exporter,
}

impl Prove {
    pub async fn run(self, session: &mut Session) -> Result<()> {
        let census = Census::read(&self.census)?;
        let standing = take(session, Request::Begin).await?;
        let request = proto::Request { token: census.token().into(), ..lacking(&standing) };
        let (export, _file) = read(session, &self.exporter, "state", request.clone())?;
        let proved = export.prove(&census, (clock::own_unix_ms() / 1000).try_into()?);
        let arrivals = arrivals(proved.map_err(|problems| anyhow!("{problems}"))?);
        remember_all(session, &export, &standing, (&self.exporter, "state", request)).await?;
        for some in arrivals.chunks(CHANNELS_PER_CALL) {
            take(session, Request::Stage(some.to_vec())).await?;
        }
        let keys = session.config.keys()?.imported_digest().context("no keys are imported")?;
        let attempt = Attempt { id: rand::random(), digest: export.digest, keys };
        take(session, Request::Prove(attempt, fingerprint(&arrivals))).await.map(drop)
    }
}

fn lacking(standing: &Standing) -> proto::Request {
    let cursor = |it: &Cursor| proto::Cursor { funding: Some(it.funding.into()), next: it.next.0 };
    let cursors = standing.cursors.iter().map(cursor).collect();
    // The last payment is read again, to see that its index still names it.
    let paid_index = standing.payments.last_index.saturating_sub(1);
    proto::Request { cursors, paid_index, ..Default::default() }
}

fn read(
    Session { config, .. }: &Session,
    exporter: &Exporter,
    verb: &str,
    request: proto::Request,
) -> Result<(Export, NamedTempFile)> {
    let file = exporter.ask(config, verb, request)?;
    Ok((Export::open(file.path(), &config.destination()?, &config.keys()?)?, file))
}

/// Takes in `export`. If LND has numbered its payments anew, it asks `again` for all of them.
async fn remember_all(
    session: &mut Session,
    export: &Export,
    standing: &Standing,
    again: (&Exporter, &str, proto::Request),
) -> Result<()> {
    let first = Some((standing.payments.last_index, standing.last_paid)).filter(|it| it.0 > 1);
    if !remember(session, export, first).await? {
        eprintln!("LND's payments were deleted or numbered anew, so all of them are read again.");
        let standing = take(session, Request::Look).await?;
        let (exporter, verb, proto::Request { token, .. }) = again;
        let request = proto::Request { token, paid_index: 0, ..lacking(&standing) };
        let (export, _file) = read(session, exporter, verb, request)?;
        remember(session, &export, None).await?;
    }
    Ok(())
}

/// Takes no payment unless the `first` has that index and hash. Returns whether it does.
async fn remember(
    session: &mut Session,
    export: &Export,
    mut first: Option<(u64, Option<PaymentHash>)>,
) -> Result<bool> {
    let (mut part, mut bytes) = (Past::default(), 0);
    for past in export.history() {
        match past? {
            import::Past::Revoked(import::Revoked {
                key,
                funding,
                commitments,
                secrets,
                htlcs,
                least_payout,
            }) => {
                bytes += OTHER_BYTES + htlcs.len() * HTLC_BYTES;
                let from = Cursor { funding, next: commitments.start, secrets: secrets[0] };
                let to = Cursor { funding, next: commitments.end, secrets: secrets[1] };
                let mut revoked = Revoked { key, from, to, htlcs, least_payout };
                // Only the last piece of a long one moves the cursor.
                while let Some(rest @ 1..) =
                    revoked.htlcs.len().checked_sub(PART_BYTES / HTLC_BYTES)
                {
                    let htlcs = revoked.htlcs.split_off(rest);
                    part.revoked.push(Revoked { key, from, to: from, htlcs, least_payout });
                    send(session, &mut part).await?;
                }
                part.revoked.push(revoked);
            }
            import::Past::Paid(paid) => {
                first.take_if(|first| *first == (paid.index, Some(paid.hash)));
                if first.is_none() {
                    bytes += OTHER_BYTES + paid.payment_request.len();
                    part.paid.push(payment(paid));
                }
            }
        }
        if bytes >= PART_BYTES {
            send(session, &mut part).await?;
            bytes = 0;
        }
    }
    send(session, &mut part).await.map(|()| first.is_none())
}

async fn send(session: &mut Session, part: &mut Past) -> Result<()> {
    let paid_after = part.paid.last().map(|paid| paid.order.hash).or(part.paid_after);
    let full = mem::replace(part, Past { paid_after, ..Past::default() });
    take(session, Request::Remember(full)).await.map(drop)
}

fn payment(paid: import::Paid) -> Paid {
    Paid {
        index: paid.index,
        order: Order { hash: paid.hash, amount: paid.amount, request: paid.payment_request },
        preimage: paid.preimage,
        fee: paid.fee,
        created_unix_ms: paid.created_unix_ns / 1_000_000,
        settled_unix_ms: paid.settled_unix_ns / 1_000_000,
    }
}

/// Also tells the operator what will differ from LND.
fn arrivals(proved: Proved) -> Vec<Arrival> {
    let addresses = HashMap::<_, _>::from_iter(proved.peers);
    let arrival = |ProvedChannel { channel, further_aliases, mut update, peer_update }| {
        let note = |text: &str| eprintln!("Channel {}: {text}.", channel.funding().outpoint);
        let addresses = addresses.get(&channel.peer()).cloned().unwrap_or_default();
        update.iter_mut().flat_map(bring_into_range).for_each(|change| note(&change));
        if !further_aliases.is_empty() {
            note(&format!("of its aliases, only {} will work", channel.alias()));
        }
        let inbound_fee = update.map(|it| it.inbound).unwrap_or_default();
        Arrival { channel, update, inbound_fee, peer_update, addresses }
    };
    proved.channels.into_iter().map(arrival).collect()
}

/// Makes LND's terms such as an operator could set here, and says what that changes.
fn bring_into_range(update: &mut Update) -> Vec<String> {
    let Update { expiry_delta, rate_ppm, inbound, .. } = *update;
    update.expiry_delta = expiry_delta.clamp(Fees::MIN_EXPIRY_DELTA, Fees::MAX_EXPIRY_DELTA);
    update.rate_ppm = rate_ppm.min(Fees::MAX_RATE_PPM);
    update.inbound = (inbound.0.min(0), inbound.1.clamp(-Fees::MAX_RATE_PPM.cast_signed(), 0));
    let Update { expiry_delta: blocks, rate_ppm: ppm, inbound: (base, rate), .. } = *update;
    let changes = [
        (blocks != expiry_delta).then(|| format!("its expiry delta will be {blocks} blocks")),
        (ppm != rate_ppm).then(|| format!("its fee rate will be {ppm} ppm")),
        ((base, rate) != inbound)
            .then(|| format!("its inbound fee will be {base} msat and {rate} ppm")),
    ];
    // It stands for what was last announced, and the node announces only what differs from that.
    update.disabled |= changes.iter().any(Option::is_some);
    changes.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use picket_channel::{Msat, ShortChannelId};

    use super::*;

    #[test]
    fn terms_that_no_operator_could_set_are_brought_into_range_and_named() {
        let mut update = Update {
            scid: ShortChannelId(1),
            timestamp: 1,
            public: true,
            disabled: false,
            expiry_delta: 5000,
            htlc_minimum: Msat(1),
            htlc_maximum: Msat(2),
            base_msat: 1,
            rate_ppm: 2_000_000,
            inbound: (5000, -7),
        };
        assert_eq!(bring_into_range(&mut update).len(), 3);
        assert_eq!(
            (update.expiry_delta, update.rate_ppm, update.inbound),
            (2016, 1_000_000, (0, -7))
        );
        assert!(Update { disabled: false, ..update }.succeeding(Some(&update)).is_some());
        assert!(bring_into_range(&mut update).is_empty());
    }
}
