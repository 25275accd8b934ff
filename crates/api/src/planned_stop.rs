//! A host's part in `picket start`, and what it says of a stopped cluster.

use std::str::FromStr;
use std::sync::Arc;

use picket_log::{Offline, StartStep, Ticket};
use tonic::Status;

use crate::instance::Instance;
use crate::proto::picket::start_request::With;
use crate::proto::picket::{StartRequest, Started, Stopped};
use crate::verdict::HealthVerdict;

pub const OVERTAKEN: &str = "the cluster still runs, because a takeover came first; run this again";
const OTHER_STEP: &str = "the store is at another step of the stop; if that lasts, only `picket start \
    --receipt-lost` ends it, and that puts every channel in doubt until its peer reconnects";

pub fn parse<T: FromStr>(text: &str) -> Result<T, Status> {
    text.parse().map_err(|_| Status::invalid_argument("expected 32 hex digits"))
}

pub async fn start(instance: &Arc<Instance>, request: StartRequest) -> Result<Started, Status> {
    let (ticket, seen_ms) = (Ticket(rand::random()), request.seen_ms);
    let step = match request.with {
        Some(With::Receipt(text)) => StartStep::Present { receipt: parse(&text)?, seen_ms, ticket },
        Some(With::Ticket(text)) => StartStep::Start(parse(&text)?),
        Some(With::LostStop(text)) => StartStep::StartInDoubt(parse(&text)?),
        None => return Err(Status::invalid_argument("give a receipt, a ticket or a lost stop")),
    };
    let store = picket_store::store_options(&instance.config);
    let store = store.map_err(|error| Status::internal(format!("{error:#}")))?;
    let taken = tokio::task::spawn_blocking(move || step.take(&store)).await;
    match taken.map_err(|error| Status::internal(error.to_string()))? {
        Ok(true) => Ok(Started {
            ticket: matches!(step, StartStep::Present { .. }).then(|| ticket.to_string()),
        }),
        Ok(false) => Err(Status::failed_precondition(OTHER_STEP)),
        Err(error) => Err(Status::aborted(error.to_string())),
    }
}

impl Stopped {
    pub(crate) fn of(HealthVerdict { status, health, .. }: &HealthVerdict) -> Option<Self> {
        let head = status.head.as_ref().filter(|_| status.offline == Some(Offline::Stopped))?;
        Some(Self {
            id: head.stop()?.id.to_string(),
            confirmed: head.stop()?.is_confirmed,
            seen_ms: head.renewed_ms,
            deadline: health.unwatched.deadline.map(|height| height.0),
            block_height: health.source_height.map(|height| height.0),
            closing_channels: health.unwatched.closing_channels,
        })
    }

    /// What the stop puts at risk.
    pub(crate) fn risks(&self) -> String {
        let htlcs = match self.deadline {
            None => "No open channel has an HTLC to enforce".to_owned(),
            Some(deadline) => {
                let distance = self.block_height.map(|tip| match deadline.saturating_sub(tip) {
                    0 => ", which the chain has reached".to_owned(),
                    blocks => format!(", {blocks} from now"),
                });
                let distance = distance.unwrap_or_default();
                format!("The nearest HTLC deadline is block {deadline}{distance}")
            }
        };
        match self.closing_channels {
            0 => htlcs,
            count => format!("{htlcs}. Closes whose claims may be due sooner: {count}"),
        }
    }
}
