//! What operators see of a cluster: LND's gRPC API, the command line, health, metrics and a page.
//!
//! Every instance runs an [`Api`]. The active [attaches](Api::attach) its [`Node`] and answers from
//! [`model::Snapshot`]s of committed state; a standby passes each call on to the active.

mod access;
mod active;
mod anonymous;
pub mod books;
mod budget;
mod callers;
pub mod cli;
mod close;
mod closes;
mod consent;
mod crashes;
mod dispatch;
mod entry;
pub mod funding;
mod funds;
mod input;
mod instance;
mod lane;
mod last_known;
mod links;
mod lnd;
mod macaroon;
mod methods;
pub mod model;
pub mod moving;
mod node;
mod opening;
mod operator;
mod payments;
mod peer_limits;
mod planned_stop;
mod pooled;
mod resend;
mod rest;
mod server;
pub mod shared;
mod short_id;
pub mod spending;
mod splicing;
mod stamp;
mod streams;
mod towers;
mod upgrade;
mod verdict;
mod watch;
mod wire;

pub use crate::instance::HOST_PATH;
pub use consent::Consent;
pub use lane::QueryLane;
pub use node::{Change, Failure, Health, Member, Node, Recollection, Unwatched};
pub use payments::{Changes, Only, Page, PaymentError, Payments};
pub use server::Api;
pub use watch::SealedHealth;

/// The messages, servers and clients generated from `proto/`.
#[allow(missing_docs, clippy::enum_variant_names, reason = "generated code")]
pub mod proto {
    pub mod chainrpc {
        tonic::include_proto!("chainrpc");
    }
    pub mod invoicesrpc {
        tonic::include_proto!("invoicesrpc");
    }
    pub mod lnrpc {
        tonic::include_proto!("lnrpc");
    }
    pub mod picket {
        tonic::include_proto!("picket");
    }
    pub mod signrpc {
        tonic::include_proto!("signrpc");
    }
    pub mod verrpc {
        tonic::include_proto!("verrpc");
    }
    pub mod walletrpc {
        tonic::include_proto!("walletrpc");
    }
    pub mod routerrpc {
        tonic::include_proto!("routerrpc");
    }
}
