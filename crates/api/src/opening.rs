//! Opening by PSBT, or without absent peers, for the command line and for LND's calls.

use bitcoin::{Address, OutPoint, TxOut};
use picket_chain::Ticket;
use picket_onchain::Outlay;
use picket_router::OpenRequest;
use tonic::Status;

use crate::Consent;
use crate::funding::{Proposing, Step, parse_transaction, template};
use crate::input::{parse_fee_rate, parse_opening, parse_outlay};
use crate::instance::Instance;
use crate::proto::picket::{self, ProposeRequest, Proposed, ProposedChannel};

pub async fn propose(
    instance: &Instance,
    requests: Vec<(Ticket, OpenRequest)>,
    how: Proposing,
) -> Result<Vec<Result<TxOut, String>>, Status> {
    let (active, count) = (instance.active()?, requests.len());
    Ok(active
        .open_with(count, move |node, wanted| node.funder().propose(requests, how, wanted))
        .await?)
}

/// Takes a step with a PSBT or a raw transaction.
pub async fn fund(
    instance: &Instance,
    ticket: Option<Ticket>,
    bytes: Vec<u8>,
    step: Step,
) -> Result<Vec<OutPoint>, Status> {
    let (active, consent) = (instance.active()?, Consent::of_call()?);
    // Finishing a PSBT verifies its signatures, which is too slow for the server's own threads.
    let tx = active.read(move |node| Ok(parse_transaction(node, &bytes))).await??;
    Ok(active.change_with_peer(move |node| node.funder().fund(ticket, tx, step, consent)).await?)
}

fn parse_openings(
    channels: &[picket::OpenRequest],
    instance: &Instance,
) -> Result<Vec<OpenRequest>, Status> {
    channels.iter().map(|it| parse_opening(it, instance)).collect()
}

/// The channels, and how the wallet pays for them.
pub fn parse_many(
    request: &picket::OpenManyRequest,
    instance: &Instance,
) -> Result<(Vec<OpenRequest>, Outlay), Status> {
    let feerate = request.sat_per_vb.map(parse_fee_rate).transpose()?;
    Ok((
        parse_openings(&request.channels, instance)?,
        parse_outlay(feerate, &request.coins, &request.label)?,
    ))
}

pub async fn propose_many(
    instance: &Instance,
    request: ProposeRequest,
) -> Result<Proposed, Status> {
    let requests = parse_openings(&request.channels, instance)?;
    let tickets = Vec::from_iter(requests.iter().map(|_| rand::random::<Ticket>()));
    let how = Proposing { publishes: true, skips_absent: request.skip_absent };
    let outputs = propose(instance, tickets.iter().copied().zip(requests).collect(), how).await?;
    let psbt = template(None, outputs.iter().flatten().cloned()).serialize();
    let describe = |(output, ticket): (Result<TxOut, _>, Ticket)| match output {
        Ok(TxOut { script_pubkey, .. }) => {
            let address = Address::from_script(&script_pubkey, instance.config.network.bitcoin());
            let address = address.expect("a channel's output is P2WSH").to_string();
            ProposedChannel { address, pending_id: ticket.into(), left_out: None }
        }
        Err(reason) => ProposedChannel { left_out: Some(reason), ..Default::default() },
    };
    Ok(Proposed { channels: outputs.into_iter().zip(tickets).map(describe).collect(), psbt })
}

pub async fn open_present(
    instance: &Instance,
    request: picket::OpenManyRequest,
) -> Result<picket::OpenedPresent, Status> {
    let (active, (mut requests, outlay)) = (instance.active()?, parse_many(&request, instance)?);
    requests.iter_mut().for_each(|request| request.choices.outlay = outlay.clone());
    let opened = active
        .open_with(requests.len(), |node, wanted| node.funder().open_present(requests, wanted));
    let describe = |outcome: Result<OutPoint, String>| picket::OpenedOrLeftOut {
        channel_point: outcome.as_ref().ok().map(ToString::to_string),
        left_out: outcome.err(),
    };
    Ok(picket::OpenedPresent { channels: opened.await?.into_iter().map(describe).collect() })
}
