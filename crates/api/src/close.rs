//! Closing a channel for the operator, whichever interface asks.

use bitcoin::{FeeRate, OutPoint, Txid};
use picket_chain::Hurried;
use picket_channel::{ChannelKey, CloseOrder, Feerate};
use tonic::{Code, Status};

use crate::active::Active;
use crate::input::{find, parse_address};
use crate::instance::Instance;
use crate::model::{Channel, Closing, Stage, View};
use crate::{Consent, Failure};

/// Finds a channel to act on, also while the store is too full to confirm a read.
pub async fn locate(active: &Active, name: &str) -> Result<(ChannelKey, Stage), Status> {
    let essentials = |channel: &Channel| (channel.key, channel.stage);
    let glance = active.read(|node| Ok(View::new(node.glance()))).await?;
    match find(&glance, name) {
        Ok(channel) => Ok(essentials(channel)),
        Err(_) => find(&*active.view().await?, name).map(essentials),
    }
}

/// What `name` means to a raise: a transaction, a channel, or else an output.
pub async fn hurried(active: &Active, name: &str) -> Result<Hurried, Status> {
    if let Ok(txid) = name.parse::<Txid>() {
        return Ok(txid.into());
    }
    let glance = active.read(|node| Ok(View::new(node.glance()))).await?;
    match (find(&glance, name), name.parse::<OutPoint>()) {
        (Ok(channel), _) => {
            Ok(Hurried { channel: Some(channel.key), ..channel.funding.outpoint.into() })
        }
        (_, Ok(output)) => Ok(output.into()),
        (Err(why), _) if why.code() == Code::NotFound => Err(why),
        _ => Err(Status::invalid_argument(format!(
            "{name:?} is neither a transaction id, an output (TXID:0) nor a short channel id (103x1x0)"
        ))),
    }
}

/// Returns once the close has begun for good. It may be repeated.
pub async fn close(
    instance: &Instance,
    name: &str,
    force: bool,
    address: Option<&str>,
    rate: Option<FeeRate>,
) -> Result<ChannelKey, Status> {
    if force && (address.is_some() || rate.is_some()) {
        return Err(Status::invalid_argument(
            "a forced close takes no address or fee rate: its transaction is signed already",
        ));
    }
    let active = instance.active()?;
    let address = address.map(|text| parse_address(text, &instance.config)).transpose()?;
    let mut order = CloseOrder { script: address.map(|it| it.script_pubkey()), feerate: None };
    if let Some(rate) = rate {
        let floor = active.read(|node| node.fee_market()).await?.floor;
        let rate = picket_chain::check_rate(rate, floor);
        let rate = rate.map_err(|why| Status::invalid_argument(why.to_string()))?;
        order.feerate = Some(Feerate(rate.to_sat_per_kwu().try_into().unwrap_or(u32::MAX)));
    }
    let (key, stage) = locate(active, name).await?;
    let obstacle = match stage {
        Stage::InDoubt => return Err(Failure::in_doubt().into()),
        Stage::Opening if !force => "one side has yet to see it confirm; wait, or force the close",
        Stage::Inactive if !force => {
            "its peer is not connected, or its funding is missing; wait, or force the close"
        }
        _ => {
            let how = if force { Closing::ByForce } else { Closing::ByAgreement(order) };
            let consent = Consent::of_call()?;
            active.change(move |node| node.close(key, how, consent)).await?;
            return Ok(key);
        }
    };
    Err(Status::failed_precondition(format!("the channel stays open: {obstacle}")))
}
