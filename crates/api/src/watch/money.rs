//! Metrics of the node's money. The health port shows no balance, so the API's port has them, for a
//! scraper with a credential.

use std::sync::Arc;

use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use tonic::Status;

use super::metrics::Metrics;
use crate::access::TOKEN_HEADER;
use crate::dispatch::Dispatcher;
use crate::instance::Instance;
use crate::proto::picket::Overview;
use crate::proto::picket::overview::{Earnings, OnChain};

/// Only the active has any, so that a sum over the hosts counts each satoshi once.
pub async fn scrape(
    instance: Arc<Instance>,
    dispatcher: &Dispatcher,
    mut parts: Parts,
) -> Result<String, Status> {
    // Prometheus sends a token's file in this way, and cannot put it in hex.
    let bearer =
        parts.headers.get(AUTHORIZATION).and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
    if let Some(token) = bearer.map(hex::encode) {
        parts.headers.insert(TOKEN_HEADER, token.parse().expect("it is ASCII"));
    }
    let (_, _, budget) = dispatcher.admit("/picket.Books/GetOverview", &mut parts).await?;
    let (_place, mut metrics) = (budget.enter(false)?, Metrics::empty());
    if instance.is_serving(&instance.member.status()) {
        let active = instance.active()?;
        add(&mut metrics, active.overview.get(active).await?);
    }
    Ok(metrics.encode())
}

/// A figure that is not known is left out, since 0 would look like a loss.
fn add(m: &mut Metrics, Overview { liquidity, on_chain, earnings, .. }: Overview) {
    if let Some(it) = liquidity {
        m.gauge("local_sat", "Our side of the open channels", it.local_sat);
        m.gauge("remote_sat", "The peers' side", it.remote_sat);
        m.gauge("in_flight_sat", "In pending HTLCs, both ways", it.in_flight_sat);
        m.gauge("unusable_sat", "Of our side, what cannot forward now", it.unusable_sat);
        m.gauge("opening_sat", "Ours in channels that are opening", it.opening_sat);
        m.gauge("closing_sat", "Ours that closes have yet to pay the wallet", it.closing_sat);
    }
    if let Some(OnChain::Wallet(it)) = on_chain {
        m.gauge("wallet_confirmed_sat", "In free, confirmed coins", it.confirmed_sat);
        m.gauge("wallet_unconfirmed_sat", "In our unconfirmed change", it.unconfirmed_sat);
        m.gauge("wallet_leased_sat", "In coins that PSBTs and splices hold", it.leased_sat);
        m.gauge("wallet_reserve_sat", "What the wallet must keep for claims", it.reserve_sat);
    }
    if let Some(Earnings::Earned(it)) = earnings {
        m.gauge("earned_day_sat", "The fees of the last day's forwards", it.day_sat);
        m.gauge("earned_week_sat", "The same for a week", it.week_sat);
        m.gauge("earned_month_sat", "The same for a month", it.month_sat);
    }
}
