//! Which payments go along blinded paths.

use picket_peers::{Place, Routing};
use rand::Rng;

use super::seed::Purpose;
use crate::workload::Workload;

/// That of the payment with this `id`.
pub fn routing(workload: &Workload, id: usize) -> Routing {
    let share = workload.payments.blinded_share;
    match workload.seed.rng(Purpose::Routing, id).random::<f64>() {
        draw if draw < share / 2.0 => Routing::Blinded(Place::Introduction),
        draw if draw < share => Routing::Blinded(Place::Later),
        _ => Routing::Direct,
    }
}
