//! Founds the shared settings from the hosts' files, and warns where the files now differ from them.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use picket_api::shared::Choices;
use picket_config::Config;
use picket_log::Role;

use crate::active::Active;
use crate::instance::Instance;

pub const CHOICES_PATH: &str = "/choices";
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
        keeper.found(active, agreed);
    }
}

/// If the log names no network yet, logs this host's, once a chain source and a second host are on it.
fn found_network(instance: &Instance, active: &Active) {
    let keeper = &instance.shared;
    if keeper.has_logged_network()
        || keeper.logged_choices().is_none()
        || !active.chain.pulse().has_source
    {
        return;
    }
    let ask = |other| instance.hosts.ask::<String>(other, "/network");
    let (second, third) = instance.runtime.block_on(async { tokio::join!(ask(0), ask(1)) });
    if [second, third].into_iter().flatten().any(|name| name == instance.config.network.name()) {
        keeper.log_network(active);
    }
}

fn remove_expired_keys(instance: &Instance, active: &Active) {
    if instance.shared.choices().has_expired_keys() && !active.journal.log.is_pressed_for_room() {
        let remove = |choices: &mut Choices| {
            choices.remove_expired_keys();
            Ok(())
        };
        instance.shared.change(active, remove).ok();
    }
}

/// What this host tells one that is still loading.
pub fn loaded_choices(instance: &Instance) -> Option<Arc<Choices>> {
    let is_loading = instance.member.status().role == Role::Loading;
    instance.shared.logged_choices().filter(|_| !is_loading)
}

/// Learns of revocations from the other hosts while this one is loading, and notes them for its next start.
fn follow_revocations(instance: &Instance) -> Result<()> {
    let Some(choices) = loaded_choices(instance) else {
        let answers = instance.hosts.ask_both::<Option<Arc<Choices>>>(CHOICES_PATH);
        instance.shared.hear_credentials(answers.into_iter().flatten().flatten().next());
        return Ok(());
    };
    let config = &instance.config;
    config.note_revoked_tokens(&choices.refused_among(&Choices::from_files(config)))
}

pub fn keep(instance: &Arc<Instance>) {
    let keeper = &instance.shared;
    loop {
        let unnoted = follow_revocations(instance).err().map(|error| format!("{error:#}"));
        sleep(CHECK_EVERY);
        let active = instance.active.get();
        if let Some(active) = active {
            found(instance, active);
            found_network(instance, active);
            remove_expired_keys(instance, active);
            // The level may have risen to one that can say so.
            keeper.note_tools(active);
        }
        let warnings = match keeper.logged_choices() {
            Some(choices) => match Config::load(&instance.config.path) {
                Ok(as_edited) => choices.ignored_in_files(&as_edited),
                // The error may quote the file, and warnings are shown without a token.
                Err(_) => {
                    let unfit = "its picket.toml no longer loads, so its next start would fail; \
                                 `picket status` on that host says why";
                    [vec![unfit.into()], choices.ignored_in_files(&instance.config)].concat()
                }
            },
            None if active.is_some() => vec![
                "settings and tokens come from this host's files until a second host's agree"
                    .into(),
            ],
            None => Vec::new(),
        };
        keeper.set_warnings(warnings.into_iter().chain(unnoted).collect());
    }
}
