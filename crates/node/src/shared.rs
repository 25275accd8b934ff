//! This instance's copy of what all hosts share, and the active's way to change it.
//!
//! The hosts' files only found it. From then on the log decides, so a host that comes back with
//! old files changes nothing.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use picket_api::shared::{Choices, Outage, Shared};
use picket_config::{Config, Fees, Network};
use picket_format::Level;
use picket_history::clock;
use picket_log::{BoxError, Position};
use picket_router::{Ceiling, Item, Policy, Settings, Tools};
use picket_spending::Guard;

use crate::active::Active;
use crate::journal::Journal;

/// This host's file names another network than the cluster's. It would sign for the wrong chain.
#[derive(Debug)]
pub struct OtherNetwork {
    logged: String,
    in_file: &'static str,
}

impl std::fmt::Display for OtherNetwork {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { logged, in_file } = self;
        write!(
            f,
            "the cluster is on {logged}, and this host's file says {in_file}; correct `network`"
        )
    }
}

impl std::error::Error for OtherNetwork {}

pub struct SettingsKeeper {
    /// What this host's files said at its start. It stands in until the log has choices.
    pub from_files: Arc<Choices>,
    pub ceiling: Arc<Ceiling>,
    pub guard: Arc<Guard>,
    network_in_file: Network,
    /// What `funds.copy_code` must be, if the seed is sealed.
    copy_code: Option<String>,
    /// As of the last record applied or appended.
    logged: Mutex<Shared>,
    /// The end of the log when this instance last changed the choices.
    chosen_at: Mutex<Position>,
    /// The logged choices at the last reset, or another host's. They may be of another history, so
    /// they only judge tokens.
    last_known: Mutex<Option<Arc<Choices>>>,
    /// The tokens in the files that this host never saw revoked.
    unrevoked: Arc<Choices>,
    has_asked_others: AtomicBool,
    warnings: Mutex<Vec<String>>,
}

impl SettingsKeeper {
    pub fn new(config: &Config) -> Result<Self> {
        let from_files = Arc::new(Choices::from_files(config));
        Ok(Self {
            unrevoked: Choices::clone(&from_files).without_tokens(&config.revoked_tokens()).into(),
            has_asked_others: AtomicBool::new(false),
            from_files,
            ceiling: Arc::default(),
            guard: Arc::default(),
            network_in_file: config.network,
            copy_code: config.is_sealed()?.then(|| config.copy_code()).transpose()?,
            logged: Mutex::default(),
            chosen_at: Mutex::default(),
            last_known: Mutex::default(),
            warnings: Mutex::default(),
        })
    }

    pub fn choices(&self) -> Arc<Choices> {
        self.logged_choices().unwrap_or_else(|| self.from_files.clone())
    }

    /// What judges tokens. A log that is still loading may lack a revocation, and so may the files.
    pub fn credentials(&self, is_loading: bool) -> Arc<Choices> {
        let logged = self.logged_choices().filter(|_| !is_loading);
        logged.or_else(|| self.last_known.lock().clone()).unwrap_or_else(|| match is_loading {
            false => self.from_files.clone(),
            true if self.has_asked_others.load(SeqCst) => self.unrevoked.clone(),
            true => Arc::default(),
        })
    }

    /// Takes the choices of a host that has loaded the log, if one has answered.
    pub fn hear_credentials(&self, heard: Option<Arc<Choices>>) {
        if heard.is_some() {
            *self.last_known.lock() = heard;
        }
        self.has_asked_others.store(true, SeqCst);
    }

    pub fn logged_choices(&self) -> Option<Arc<Choices>> {
        self.logged.lock().choices.clone()
    }

    /// Whether all the choices that have been read so far have committed.
    pub fn have_committed(&self, active: &Active) -> bool {
        *self.chosen_at.lock() <= active.journal.log.gate().committed()
    }

    pub fn outages(&self) -> Vec<Outage> {
        self.logged.lock().outages.clone()
    }

    pub fn warnings(&self) -> Vec<String> {
        self.warnings.lock().clone()
    }

    pub fn set_warnings(&self, warnings: Vec<String>) {
        *self.warnings.lock() = warnings;
    }

    /// Takes in a committed image.
    pub fn apply(&self, image: &[u8]) -> Result<(), BoxError> {
        let (shared, in_file) = (Shared::decode(image)?, self.network_in_file.name());
        if let Some(logged) = shared.network.clone().filter(|logged| logged != in_file) {
            return Err(OtherNetwork { logged, in_file }.into());
        }
        *self.logged.lock() = shared;
        Ok(())
    }

    pub fn has_logged_network(&self) -> bool {
        self.logged.lock().network.is_some()
    }

    /// Makes this host's network the cluster's.
    pub fn log_network(&self, active: &Active) {
        let mut logged = self.logged.lock();
        logged.network = Some(self.network_in_file.name().into());
        append(&logged, active);
    }

    pub fn reset(&self) {
        if let Some(choices) = self.logged_choices() {
            *self.last_known.lock() = Some(choices);
        }
        *self.logged.lock() = Shared::default();
    }

    /// Appends an image, and returns its size.
    pub fn checkpoint(&self, active: &Active) -> usize {
        append(&self.logged.lock(), active)
    }

    pub fn note_outage(&self, active: &Active, outage: Outage) {
        let mut logged = self.logged.lock();
        logged.note_outage(outage);
        append(&logged, active);
    }

    pub fn tools(&self) -> Tools {
        self.logged.lock().tools
    }

    /// Logs which tools the shards require, after all that they have been told so far. One shard's thread
    /// does it, so an older note never follows a newer one.
    pub fn note_tools(self: &Arc<Self>, active: &Active) {
        if !active.journal.log.level().allows(Level::FOUR) {
            return;
        }
        let (keeper, own) = (self.clone(), active.clone());
        active.workers.tell(0, move |shard| {
            let mut logged = keeper.logged.lock();
            if std::mem::replace(&mut logged.tools, shard.tools()) != logged.tools {
                append(&logged, &own);
            }
        });
    }

    /// Gives the guard the count so far, and has each change of it logged.
    pub fn resume_spending(self: &Arc<Self>, journal: &Journal) {
        let (keeper, journal, spent) =
            (self.clone(), journal.clone(), self.logged.lock().spent.clone());
        self.guard.take_over(spent, move || {
            // It is read under this lock, so an older count never follows a newer one.
            let mut logged = keeper.logged.lock();
            logged.spent = keeper.guard.charged();
            journal.append(&Item::Shared(logged.encode()));
        });
    }

    /// Sets the ceiling and the spending policy.
    pub fn set_bounds(&self, choices: &Choices) {
        self.guard.set_policy(choices.spending.clone());
        let funds = choices.settings().funds;
        let lacks_copy = self.copy_code.is_some() && funds.copy_code != self.copy_code;
        self.ceiling.set(funds.ceiling(self.network_in_file), lacks_copy);
    }

    /// Whether a deposit would be lost with the hosts. Any copy that was ever checked has the wallet's
    /// keys, so a node with channels is never refused the coins to defend them.
    pub fn refuses_deposits(&self) -> bool {
        self.network_in_file == Network::Mainnet
            && self.choices().settings().funds.copy_code.is_none()
    }

    /// Logs the first choices, unless an operator's change has come first.
    pub fn found(&self, active: &Active, agreed: Choices) {
        let mut logged = self.logged.lock();
        if logged.choices.as_ref().is_none_or(|it| *it == self.from_files) {
            self.adopt(&mut logged, active, agreed);
        }
    }

    /// Logs a change and tells the shards, unless `change` fails or the spending policy holds it back.
    pub fn change(
        &self,
        active: &Active,
        change: impl FnOnce(&mut Choices) -> Result<()>,
    ) -> Result<Arc<Choices>> {
        self.change_with_permit(active, None, change)
    }

    /// The same for a change that loosens the policy in a way that the choices do not show.
    pub fn change_with_permit(
        &self,
        active: &Active,
        loosening: Option<String>,
        change: impl FnOnce(&mut Choices) -> Result<()>,
    ) -> Result<Arc<Choices>> {
        let pulse = active.chain.pulse();
        let fresh_tip = pulse.tip.filter(|_| pulse.fresh_until > Some(Instant::now()));
        let mut logged = self.logged.lock();
        let before = logged.choices.as_ref().unwrap_or(&self.from_files).clone();
        let mut choices = Choices::clone(&before);
        change(&mut choices)?;
        if let Some(policy) = &before.spending {
            let mut all = choices.loosenings(&before, self.network_in_file);
            all.extend(loosening);
            if !all.is_empty()
                && let Err(refusal) =
                    choices.requests.permit(&all.join(", and "), policy, fresh_tip)
            {
                let mut unchanged = Choices::clone(&before);
                unchanged.requests = choices.requests;
                self.adopt(&mut logged, active, unchanged);
                tracing::warn!(what = ?all, "a caller has asked to loosen the spending policy");
                return Err(refusal);
            }
        }
        choices.requests.follow(before.spending.as_ref(), choices.spending.as_ref());
        Ok(self.adopt(&mut logged, active, choices))
    }

    fn adopt(&self, logged: &mut Shared, active: &Active, mut choices: Choices) -> Arc<Choices> {
        let before = logged.choices.as_ref().unwrap_or(&self.from_files);
        let fees = before.settings().fees;
        if policy(choices.settings().fees) != policy(fees) {
            // The shards judge the grace by this clock.
            let unix_s = (clock::unix_ms() / 1000).try_into().unwrap_or(u32::MAX);
            let former = choices.former_fees.replace((fees, unix_s));
            picket_router::keep_old_policy(&mut choices.earlier_fees, former, unix_s);
        }
        let choices = logged.choices.insert(choices.into()).clone();
        append(logged, active);
        *self.chosen_at.lock() = active.journal.log.tail();
        self.set_bounds(&choices);
        for shard in active.workers.shards() {
            let (choices, network) = (choices.clone(), self.network_in_file);
            let change = move |settings: &mut Settings| impose(&choices, network, settings);
            active.workers.tell(shard, |shard| shard.reconfigure(change));
        }
        choices
    }
}

fn append(shared: &Shared, active: &Active) -> usize {
    let image = shared.encode();
    let bytes = image.len();
    active.journal.append(&Item::Shared(image));
    bytes
}

/// Puts `choices` into a shard's settings.
pub fn impose(choices: &Choices, network: Network, settings: &mut Settings) {
    let chosen = choices.settings();
    settings.policy = policy(chosen.fees);
    let former = choices.earlier_fees.iter().chain(&choices.former_fees);
    settings.former_policies = former.map(|(fees, unix_s)| (policy(*fees), *unix_s)).collect();
    settings.max_expiry = chosen.fees.max_expiry;
    settings.accepts_keysend = chosen.receive.keysend;
    settings.limits = chosen.limits(network);
    settings.peer_rules = choices.peer_limits.rules().into();
}

pub fn policy(Fees { base_msat, rate_ppm, expiry_delta, .. }: Fees) -> Policy {
    Policy { base_msat, rate_ppm, expiry_delta }
}

#[cfg(test)]
mod tests {
    use picket_config::init;

    use super::*;

    fn host() -> (tempfile::TempDir, Config) {
        let (folder, hosts) =
            (tempfile::tempdir().unwrap(), [1, 2, 3].map(|n| [127, 0, 0, n].into()));
        let args = init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
        let [config, ..] = init::write(&args).unwrap();
        (folder, config)
    }

    #[test]
    fn while_the_log_is_loaded_again_its_last_tokens_count_and_not_those_of_the_files() {
        let (keeper, mut logged) = (SettingsKeeper::new(&host().1).unwrap(), Shared::default());
        logged.choices = Some(Arc::default());
        keeper.apply(&logged.encode()).unwrap();
        (0..2).for_each(|_| keeper.reset());
        assert!(
            keeper.credentials(true) == Arc::default() && keeper.choices() == keeper.from_files
        );
    }

    #[test]
    #[should_panic(expected = "known bug units 7")]
    fn a_host_on_another_network_is_refused_by_the_log_of_an_active_of_0_5_0() {
        let (_folder, config) = host();
        let keeper = SettingsKeeper {
            network_in_file: Network::Signet,
            ..SettingsKeeper::new(&config).unwrap()
        };
        let mut logged = Shared::default();
        logged.choices = Some(keeper.from_files.clone());
        assert!(keeper.apply(&logged.encode()).is_err(), "known bug units 7");
    }

    #[test]
    fn a_revoked_token_stays_revoked_from_a_restart_until_the_log_is_loaded() {
        let (_folder, config) = host();
        let files = Choices::from_files(&config);
        let accepted =
            |keeper: &SettingsKeeper| 2 - keeper.credentials(true).refused_among(&files).len();
        let keeper = SettingsKeeper::new(&config).unwrap();
        assert_eq!(accepted(&keeper), 0, "it has yet to ask the others");
        keeper.hear_credentials(None);
        assert_eq!(accepted(&keeper), 2);

        config.note_revoked_tokens(&Choices::default().refused_among(&files)[..1]).unwrap();
        let (restarted, mut older) = (SettingsKeeper::new(&config).unwrap(), Shared::default());
        restarted.hear_credentials(None);
        older.choices = Some(files.clone().into());
        restarted.apply(&older.encode()).unwrap();
        assert_eq!(accepted(&restarted), 1);
        [Some(Arc::default()), None].into_iter().for_each(|it| restarted.hear_credentials(it));
        assert_eq!(accepted(&restarted), 0);
    }
}
