//! What `picket import` and the active say to each other. Both must be of one release.

use bitcoin::OutPoint;
use picket_channel::PaymentHash;
use picket_router::moving::{Arrival, Attempt, Cursor, Move, Past, Payments, Progress};
use serde::{Deserialize, Serialize};
use tonic::Status;

use crate::proto::picket::ImportStep;

const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// One step of a move. Each means what [`Move`]'s decision does, and is safe to repeat.
#[derive(Clone, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum Request {
    /// Changes nothing.
    Look,
    /// [`Move::begin`].
    Begin,
    /// [`Move::remember`].
    Remember(Past),
    /// [`Move::stage`].
    Stage(Vec<Arrival>),
    /// [`Move::prove`], which also takes the chain's word and the keys on every host.
    Prove(Attempt, [u8; 32]),
    /// [`Move::begin_trial`], with the exporter's receipt.
    Try(Vec<u8>),
    /// [`Move::commit`].
    Commit,
    /// [`Move::finish`], with the exporter's receipt.
    Finish(Vec<u8>),
    /// [`Move::undo`], with the exporter's receipt.
    Undo(Progress, Vec<u8>),
}

/// Where a move stands after a step.
#[derive(Default, Serialize, Deserialize)]
pub struct Standing {
    /// Its phase.
    pub progress: Progress,
    /// How much the history has of each channel.
    pub cursors: Vec<Cursor>,
    /// Which payments it has.
    pub payments: Payments,
    /// The last of them, after [`Request::Begin`] and [`Request::Remember`].
    pub last_paid: Option<PaymentHash>,
    /// [`Move::refuted`].
    pub refuted: Option<OutPoint>,
}

impl Standing {
    /// That of `logged`.
    pub fn of(logged: &Move) -> Self {
        let cursors = logged.cursors().collect();
        let (payments, refuted) = (logged.payments(), logged.refuted());
        Self { progress: logged.progress(), cursors, payments, last_paid: None, refuted }
    }
}

impl Request {
    pub(crate) fn wrap(&self) -> ImportStep {
        let (name, opaque) = (<&str>::from(self).into(), encode(self));
        ImportStep { name, release: RELEASE.into(), opaque }
    }

    pub(crate) fn unwrap(step: &ImportStep) -> Result<Self, Status> {
        let request = postcard::from_bytes(&step.opaque).ok().filter(|_| step.release == RELEASE);
        request.ok_or_else(|| Status::invalid_argument(format!("use `picket import` of {RELEASE}")))
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("memory has room")
}
