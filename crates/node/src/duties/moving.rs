//! What an instance does unasked during a move from LND.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use picket_log::Cause;
use picket_router::moving::Phase;
use signal_hook::consts::SIGTERM;

use crate::importing::Importer;
use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(200);

pub fn keep(instance: &Arc<Instance>) {
    let (keeper, mut seen) = (&instance.moving, None);
    let mut noted = None;
    loop {
        sleep(LOOK_EVERY);
        note_wallet(instance, &mut noted);
        match (instance.active.get(), keeper.unfinished()) {
            (Some(_), None) => return,
            (None, None) => {}
            // Only a takeover gives the shards channels.
            (Some(active), Some(Phase::Committed)) => {
                instance.runtime.block_on(active.journal.confirm(()));
                return instance.api.leave(|| active.hand_over(Cause::Handover, None));
            }
            (active, Some(phase)) => {
                let path = &instance.config.files.imported_keys;
                let stamp = std::fs::metadata(path).ok().map(|it| (it.ctime(), it.ctime_nsec()));
                if stamp != seen
                    && instance.config.cluster.moving_in
                    && let Ok(keys) = instance.config.keys_with(path)
                {
                    seen = stamp;
                    if keys.imported_digest() != keeper.keys {
                        tracing::info!("starting again, to load the new imported.keys");
                        return signal_hook::low_level::raise(SIGTERM).expect("it is a signal");
                    }
                }
                if active.is_some() && matches!(phase, Phase::Trial | Phase::Committing) {
                    let _turn = keeper.turn.lock();
                    Importer::new(instance).refute_if_proved_old();
                }
            }
        }
    }
}

/// Keeps the wallet's first height outside the store until the move is live. `noted` is whether that
/// was so when it last did this.
fn note_wallet(Instance { moving, active, config, .. }: &Instance, noted: &mut Option<bool>) {
    let is_live = moving.read(|it| it.progress().phase == Phase::Live);
    let tip = || Some(active.get()?.chain.with_state(|chain| chain.tip())?.0);
    match is_live.filter(|_| is_live != *noted) {
        None => return,
        Some(true) => config.forget_wallet_since(),
        Some(false) => {
            let Some(height) = moving.first_tip.get().copied().or_else(tip) else { return };
            config.note_wallet_since(height);
        }
    }
    *noted = is_live;
}
