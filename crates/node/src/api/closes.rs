//! The closes of which an operator should hear. They are read from the log, so no takeover hides one.

use picket_api::proto::picket::Closes;
use picket_chain::Close;
use picket_channel::Height;
use picket_onchain::CloseKind;

/// An hour. A large node has forced closes every day, and the alert must end between them.
const RECENT_BLOCKS: u32 = 6;

pub fn count<'a>(all: impl Iterator<Item = &'a Close>, tip: Height) -> Closes {
    let mut counts = Closes::default();
    for close in all {
        let Some((kind, (_, at))) = close.progress.kind.zip(close.confirmed) else { continue };
        // The node may have been off when it confirmed.
        let is_recent = tip < at.max(close.since).plus(RECENT_BLOCKS);
        let count = match kind {
            CloseKind::Breach if is_recent || !close.is_resolved => &mut counts.cheats,
            _ if !is_recent => continue,
            CloseKind::Cooperative => &mut counts.agreed,
            CloseKind::LocalForce => &mut counts.forced_by_us,
            CloseKind::RemoteForce | CloseKind::Unknown => &mut counts.forced_by_peers,
            CloseKind::Breach | CloseKind::NeverFunded => continue,
        };
        *count += 1;
    }
    counts
}
