//! Founds the shared settings from the hosts' files, and warns where the files now differ from them.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use picket_api::shared::Choices;
use picket_config::Config;

use crate::active::Active;
use crate::instance::Instance;

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// If the log has no choices yet, logs those on which two hosts' files agree. One host alone may
/// be the one that was rebuilt from old files.
pub fn found(instance: &Instance, active: &Active) {
    let keeper = &instance.shared;
    if keeper.logged_choices().is_some() {
        return;
    }
    let ask = |other| instance.hosts.ask::<Choices>(other, "/files");
    let (second, third) = instance.runtime.block_on(async { tokio::join!(ask(0), ask(1)) });
    let files = [Some(&*keeper.from_files), second.as_ref(), third.as_ref()];
    if let Some(agreed) = Choices::agreed(&files.into_iter().flatten().collect::<Vec<_>>()) {
        // An operator's change may have come first.
        let adopt = |choices: &mut Choices| {
            anyhow::ensure!(*choices == *keeper.from_files);
            *choices = agreed;
            Ok(())
        };
        keeper.change(active, adopt).ok();
    }
}

pub fn keep(instance: &Arc<Instance>) {
    let keeper = &instance.shared;
    loop {
        sleep(CHECK_EVERY);
        let active = instance.active.get();
        active.inspect(|active| found(instance, active));
        let warnings = match keeper.logged_choices() {
            Some(choices) => {
                let as_edited = Config::load(&instance.config.path);
                choices.ignored_in_files(as_edited.as_ref().unwrap_or(&instance.config))
            }
            None if active.is_some() => vec![
                "settings and tokens come from this host's files until a second host's agree"
                    .into(),
            ],
            None => Vec::new(),
        };
        keeper.set_warnings(warnings);
    }
}
