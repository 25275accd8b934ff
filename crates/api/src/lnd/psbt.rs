//! `OpenChannel` with a PSBT shim, and `FundingStateStep`.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, StreamExt, TryStreamExt};
use picket_chain::Ticket;
use tonic::Status;

use super::following::{Openings, follow_opening};
use super::transactions::address;
use super::{Lnd, sat};
use crate::Failure;
use crate::funding::{Proposing, Step, parse_psbt, parse_ticket, template};
use crate::instance::Instance;
use crate::opening::{fund, propose};
use crate::proto::lnrpc::funding_transition_msg::Trigger;
use crate::proto::lnrpc::open_status_update::Update;
use crate::proto::lnrpc::*;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const ONLY_PSBT: &str = "the only funding shim is a PSBT's, given to `OpenChannel`";

async fn funded(instance: Arc<Instance>, ticket: Ticket) -> Result<bitcoin::OutPoint, Status> {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        match instance.active()?.read(move |node| node.funder().funded(ticket)).await {
            Ok(None) | Err(Failure::Uncommitted) => {}
            Ok(Some(funding)) => {
                instance.active()?.note_change();
                return Ok(funding);
            }
            Err(refusal) => return Err(refusal.into()),
        }
    }
}

impl Lnd {
    pub(super) async fn open_by_psbt(
        &self,
        request: OpenChannelRequest,
        shim: FundingShim,
    ) -> Result<Openings, Status> {
        let shim = shim.psbt_shim.ok_or_else(|| Status::unimplemented(ONLY_PSBT))?;
        let ticket = parse_ticket(&shim.pending_chan_id)?;
        let base =
            Some(&*shim.base_psbt).filter(|it| !it.is_empty()).map(parse_psbt).transpose()?;
        let (opening, outlay) = self.parse_one(request).await?;
        if outlay != Default::default() {
            return Err(Status::invalid_argument(
                "give no fee rate or coins: the PSBT decides them",
            ));
        }
        let how = Proposing { publishes: !shim.no_publish, skips_absent: false };
        let output = propose(&self.0, vec![(ticket, opening)], how).await?.remove(0);
        let output = output.map_err(Status::failed_precondition)?;
        let ready = ReadyForPsbtFunding {
            funding_address: address(&output, &self.0.config),
            funding_amount: sat(output.value),
            psbt: template(base, [output]).serialize(),
        };
        let instance = self.0.clone();
        let later = stream::once(funded(instance.clone(), ticket))
            .map_ok(move |funding| follow_opening(instance.clone(), funding))
            .try_flatten();
        let named = move |it| OpenStatusUpdate { update: Some(it), pending_chan_id: ticket.into() };
        Ok(stream::iter([Ok(Update::PsbtFund(ready))]).chain(later).map_ok(named).boxed())
    }

    pub(super) async fn step_funding(&self, message: FundingTransitionMsg) -> Result<(), Status> {
        let (ticket, bytes, step) = match message.trigger {
            Some(Trigger::PsbtVerify(it)) => {
                let step = if it.skip_finalize { Step::Commit } else { Step::Verify };
                (it.pending_chan_id, it.funded_psbt, step)
            }
            Some(Trigger::PsbtFinalize(it)) => {
                if it.signed_psbt.is_empty() == it.final_raw_tx.is_empty() {
                    let advice = "give either `signed_psbt` or `final_raw_tx`";
                    return Err(Status::invalid_argument(advice));
                }
                (it.pending_chan_id, [it.signed_psbt, it.final_raw_tx].concat(), Step::Finalize)
            }
            Some(Trigger::ShimCancel(it)) => {
                let ticket = parse_ticket(&it.pending_chan_id)?;
                return Ok(self
                    .0
                    .active()?
                    .change(move |node| node.funder().cancel(ticket))
                    .await?);
            }
            Some(Trigger::ShimRegister(_)) => return Err(Status::unimplemented(ONLY_PSBT)),
            None => return Err(Status::invalid_argument("the request names no step")),
        };
        fund(&self.0, Some(parse_ticket(&ticket)?), bytes, step).await.map(drop)
    }
}
