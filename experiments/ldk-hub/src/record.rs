//! What one turn adds to the log. No hub outlives a run, so the format has no version.

use std::net::SocketAddr;

use bitcoin::secp256k1::PublicKey;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::delta::Piece;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub manager: Vec<Piece>,
    /// By channel id.
    pub monitors: Vec<([u8; 32], MonitorChange)>,
    pub addresses: Vec<(PublicKey, Vec<SocketAddr>)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum MonitorChange {
    Image(ByteBuf),
    Update(ByteBuf),
}
