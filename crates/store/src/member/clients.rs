//! The connections of the store's clients.

use std::convert::Infallible;
use std::io;

use anyhow::Result;
use picket_config::{Machines, MemberConfig, Service, Tls};
use picket_consensus::{Call, ClientId};
use picket_kv::link::{Reader, Writer};
use picket_kv::{Ask, CLIENT_PROTOCOL};
use tokio::select;

use super::{Event, Events, listener, outbox};

/// A client that leaves more than this unread is dropped.
const MOST_QUEUED_BYTES: usize = 64 << 20;

pub async fn start(config: &MemberConfig, tls: &Tls, events: &Events) -> Result<()> {
    let (events, machines) = (events.clone(), config.machines.clone());
    let serve = move |number, reader, writer| {
        serve(ClientId(number), reader, writer, events.clone(), machines.clone())
    };
    listener::start(
        config.listen(Service::StoreClient)?,
        tls.mutual_server.clone(),
        CLIENT_PROTOCOL,
        serve,
    )
    .await
}

async fn serve(
    client: ClientId,
    reader: Reader,
    writer: Writer,
    events: Events,
    machines: Machines,
) {
    let Some(certificate) = reader.certificate().cloned() else { return };
    let (outbox, sending) = outbox::open(writer, MOST_QUEUED_BYTES);
    _ = events.send(Event::ClientCame(client, outbox)).await;
    select! {
        () = machines.until(|it| it.holder_of(&certificate).is_none()) => {}
        _ = sending => {}
        _ = receive(client, reader, &events) => {}
    }
    _ = events.send(Event::ClientGone(client)).await;
}

async fn receive(client: ClientId, mut reader: Reader, events: &Events) -> io::Result<Infallible> {
    loop {
        let Ask { id, request } = reader.receive().await?;
        _ = events.send(Event::Request(Call { client, number: id }, request)).await;
    }
}
