//! Faults on other machines, which the lab cannot see: it infers one from each takeover.

use std::time::Instant;

use crate::view::View;
use crate::{Action, Fault, Struck, Target};

/// Adds a fault for each takeover after `since` that `faults` does not have yet.
///
/// It starts when the old holder last renewed its lease or last reached a peer, whichever is
/// earlier. The true fault came later, so the outage is never understated.
pub(crate) fn extend(faults: &mut Vec<Struck>, view: &View, since: Instant) {
    let epochs = view.timeline().epochs.clone();
    let takeovers =
        epochs.array_windows().enumerate().filter(|(_, [_, new])| new.committed_by > since);
    for (index, [old, new]) in takeovers.skip(faults.len()) {
        let renewed = view.timeline().last_renewal(index);
        let heard = view.last_heard(old.host).filter(|&heard| heard > old.committed_after);
        let at = heard.map_or(renewed, |heard| heard.min(renewed)).max(since);
        // The lab cannot tell how the holder went, so it assumes the worst for its connections.
        let fault = Fault::new(Target::ActiveHost, Action::PowerLoss, 0.0);
        let fault = Fault { at_s: (at - since).as_secs_f64(), for_s: None, ..fault };
        faults.push(Struck {
            at,
            onset: new.committed_after.saturating_duration_since(at),
            ended: Some(new.committed_by),
            notes: vec![format!(
                "inferred from the takeover of epoch {} by {}",
                new.epoch, new.host
            )],
            ..Struck::new(faults.len(), fault, vec![old.host], old.host)
        });
    }
}
