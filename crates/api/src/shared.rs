//! What must be the same on every host, as the log keeps it: settings, tokens and past outages.
//!
//! The stored form is JSON, so fields can be added. Those of a later release are kept as they are.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bitcoin::hashes::{Hash, sha256};
use picket_config::{Config, Fees, Network, SharedSettings, Values};
use picket_router::Tools;
use picket_spending::{Policy, Requests, Tally};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::macaroon::RootKeys;
pub use crate::peer_limits::ChosenLimits;

const OUTAGES_KEPT: usize = 64;
const MAX_TOKENS: usize = 64;
/// Room for lists of about 7,000 node ids.
const MAX_SETTINGS_BYTES: usize = 512 << 10;
const TOKEN_ID_DIGITS: usize = 12;

/// One image. Each replaces the one before.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Shared {
    /// `None` until the hosts' files have founded them.
    pub choices: Option<Arc<Choices>>,
    /// The Bitcoin network, once two hosts' files and a chain source have agreed on it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub network: Option<String>,
    /// Oldest first.
    pub outages: Vec<Outage>,
    /// The tools for which a successor must wait. From level 4.
    #[serde(skip_serializing_if = "has_no_tools")]
    pub tools: Tools,
    /// What the spending policy has counted, beside payments. From level 4.
    #[serde(skip_serializing_if = "Tally::is_empty")]
    pub spent: Tally,
    #[serde(flatten)]
    later: Values,
}

fn has_no_tools(tools: &Tools) -> bool {
    *tools == Tools::default()
}

/// What the operator has chosen.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Choices {
    /// The settings that do not follow the release's defaults.
    values: Values,
    /// The same, as the files gave them.
    first_values: Values,
    /// The default fees before the latest change, and its Unix time in seconds.
    pub former_fees: Option<(Fees, u32)>,
    /// The same for earlier changes, while payers may still use those fees.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub earlier_fees: Vec<(Fees, u32)>,
    pub(crate) tokens: Vec<Token>,
    /// Of macaroons, from level 2.
    #[serde(skip_serializing_if = "RootKeys::is_empty")]
    pub(crate) root_keys: RootKeys,
    /// Named root keys get higher ids than this. From level 2.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) last_root_key_id: Option<u64>,
    /// From level 2.
    #[serde(skip_serializing_if = "ChosenLimits::is_empty")]
    pub peer_limits: ChosenLimits,
    /// From level 4.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub towers: Vec<picket_config::tower::Enrolment>,
    /// From level 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spending: Option<Policy>,
    /// To loosen that.
    #[serde(skip_serializing_if = "Requests::is_empty")]
    pub requests: Requests,
    #[serde(flatten)]
    later: Values,
}

/// A token that the API accepts.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Token {
    /// `admin`, `fees` or `readonly`. Any other allows nothing.
    pub kind: String,
    pub sha256: sha256::Hash,
}

/// A time within one epoch in which the active could not commit, or lacked the room to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    /// The active's epoch.
    pub epoch: u64,
    /// Its host.
    pub host: String,
    /// `no-quorum` or `store-full`.
    pub cause: String,
    /// When it ended.
    pub at_unix_ms: u64,
    /// How long it lasted.
    pub outage_ms: u64,
}

impl Shared {
    /// What goes into the log.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("the keys are strings")
    }

    /// Reads an image from the log.
    pub fn decode(image: &[u8]) -> Result<Self> {
        let advice = "the shared settings do not parse; if a newer release wrote them, upgrade";
        let shared: Self = serde_json::from_slice(image).context(advice)?;
        if let Some(choices) = &shared.choices {
            SharedSettings::with(&choices.values).context(advice)?;
        }
        Ok(shared)
    }

    /// Adds an outage, and forgets the oldest if there are many.
    pub fn note_outage(&mut self, outage: Outage) {
        outage.merge_into(&mut self.outages, OUTAGES_KEPT);
    }
}

impl Outage {
    /// Its epoch and its start, which stay the same while it grows.
    fn identity(&self) -> (u64, u64) {
        (self.epoch, self.at_unix_ms.saturating_sub(self.outage_ms))
    }

    /// Puts it among `outages`, which are oldest first, unless they have it at least as long. The
    /// latest `kept` remain.
    pub fn merge_into(self, outages: &mut Vec<Outage>, kept: usize) {
        match outages.iter_mut().find(|known| known.identity() == self.identity()) {
            Some(known) if known.outage_ms < self.outage_ms => *known = self,
            Some(_) => {}
            None => outages.insert(outages.partition_point(|it| it.epoch <= self.epoch), self),
        }
        outages.drain(..outages.len().saturating_sub(kept));
    }

    /// Whether logging it would add to those that the log has.
    pub fn is_news_to(&self, logged: &[Outage]) -> bool {
        let covers =
            |it: &Outage| it.identity() == self.identity() && it.outage_ms >= self.outage_ms;
        let is_forgotten = logged.len() >= OUTAGES_KEPT && self.epoch <= logged[0].epoch;
        !is_forgotten && !logged.iter().any(covers)
    }
}

impl Token {
    pub const ADMIN: &str = "admin";
    pub const READONLY: &str = "readonly";
    pub const FEES: &str = "fees";
    pub const KINDS: [&str; 3] = [Self::ADMIN, Self::FEES, Self::READONLY];

    pub fn new(kind: &str, text: &str) -> Self {
        Self { kind: kind.into(), sha256: sha256::Hash::hash(text.as_bytes()) }
    }

    pub fn id(&self) -> String {
        self.sha256.to_string()[..TOKEN_ID_DIGITS].into()
    }

    pub fn in_file(config: &Config, kind: &str) -> Result<Self> {
        let text = match kind {
            Self::ADMIN => config.admin_token(),
            Self::FEES => config.fees_token(),
            _ => config.readonly_token(),
        };
        Ok(Self::new(kind, text?.expose()))
    }
}

impl Choices {
    /// What one host's files say. Unless it can read both tokens it has none, and no say in them.
    pub fn from_files(config: &Config) -> Self {
        let tokens = [Token::ADMIN, Token::READONLY].map(|kind| Token::in_file(config, kind));
        let tokens = tokens.into_iter().collect::<Result<_>>().unwrap_or_default();
        Self { spending: config.spending.clone(), ..Self::first(config.shared().values(), tokens) }
    }

    fn first(mut values: Values, tokens: Vec<Token>) -> Self {
        let defaults = SharedSettings::default().values();
        values.retain(|key, value| defaults.get(key) != Some(value));
        Self { first_values: values.clone(), values, tokens, ..Self::default() }
    }

    /// What two of these hosts' files agree on, if they do for every setting and token.
    pub fn agreed(files: &[&Self]) -> Option<Self> {
        fn twice<T: PartialEq + Clone>(votes: Vec<Option<&T>>) -> Option<T> {
            let is_seconded = |vote: &&Option<&T>| votes.iter().filter(|v| v == vote).count() > 1;
            votes.iter().find(is_seconded)?.cloned()
        }
        let mut values = SharedSettings::default().values();
        for (key, value) in &mut values {
            let votes = files.iter().map(|file| file.values.get(key).or(Some(value)));
            *value = twice(votes.collect())?;
        }
        // Values that are each allowed may still contradict each other.
        SharedSettings::with(&values).and_then(|settings| settings.check()).ok()?;
        let token = |index| twice(files.iter().map(|file| file.tokens.get(index)).collect());
        let spending = twice(files.iter().map(|file| Some(&file.spending)).collect())?;
        Some(Self { spending, ..Self::first(values, vec![token(0)?, token(1)?]) })
    }

    /// In words, each change from `old` that a spending policy does not leave to a token.
    pub fn loosenings(&self, old: &Self, network: Network) -> Vec<String> {
        // Decide here for each new field. The policy binds every credential, and no limit on a peer
        // lets a channel pass its own.
        let Self {
            values: _,
            first_values: _,
            former_fees: _,
            earlier_fees: _,
            tokens: _,
            root_keys: _,
            last_root_key_id: _,
            peer_limits: _,
            requests: _,
            later: _,
            spending,
            towers,
        } = self;
        let mut all = self.settings().loosenings(&old.settings(), network);
        all.extend(old.spending.iter().flat_map(|old| old.loosenings(spending.as_ref())));
        // It is given a secret that can steal.
        all.extend(towers.iter().filter(|it| !old.towers.contains(it)).map(|it| {
            let (name, hash) = (it.endpoint(), sha256::Hash::hash(it.certificate.as_bytes()));
            format!("enrol the tower {name}, which pays {} and has certificate {hash}", it.pay_to)
        }));
        all
    }

    /// The settings in force.
    pub fn settings(&self) -> SharedSettings {
        SharedSettings::with(&self.values).expect("values are checked when they are read or set")
    }

    /// Sets each key to a value as typed, or with `None` back to its default.
    pub(crate) fn set(&mut self, changes: &[(String, Option<String>)]) -> Result<()> {
        for (key, text) in changes {
            SharedSettings::default_of(key)?;
            match text {
                Some(text) => {
                    self.values.insert(key.clone(), SharedSettings::parse_value(key, text)?)
                }
                None => self.values.remove(key),
            };
        }
        let bytes = serde_json::to_vec(&self.values)?.len();
        ensure!(bytes <= MAX_SETTINGS_BYTES, "the settings may take {MAX_SETTINGS_BYTES} bytes");
        SharedSettings::with(&self.values)?.check()
    }

    pub(crate) fn add_token(&mut self, token: Token, keep_others: bool) -> Result<()> {
        self.tokens.retain(|old| *old != token && (keep_others || old.kind != token.kind));
        ensure!(self.tokens.len() < MAX_TOKENS, "there are {MAX_TOKENS} tokens; revoke some first");
        self.tokens.push(token);
        self.keep_tokens(|_| true);
        Ok(())
    }

    /// Revokes the other tokens, and the macaroons that descend from none of these.
    pub(crate) fn keep_tokens(&mut self, is_kept: impl Fn(&Token) -> bool) {
        self.tokens.retain(is_kept);
        self.root_keys.retain(|key| self.tokens.iter().any(|token| token.id() == key.token));
    }

    /// The ids of the tokens in a host's `files` that these choices do not accept.
    pub fn refused_among(&self, files: &Self) -> Vec<String> {
        files.tokens.iter().filter(|it| !self.tokens.contains(it)).map(Token::id).collect()
    }

    /// These choices, less the tokens with those ids.
    pub fn without_tokens(mut self, ids: &[String]) -> Self {
        self.keep_tokens(|token| !ids.contains(&token.id()));
        self
    }

    /// Whether [`remove_expired_keys`](Self::remove_expired_keys) would change anything.
    pub fn has_expired_keys(&self) -> bool {
        self.root_keys.has_any_to_remove()
    }

    /// Ends expired macaroons for good, whatever any clock says later.
    pub fn remove_expired_keys(&mut self) {
        self.root_keys.retain(|_| true);
    }

    /// What a host's files say that has no effect, though whoever wrote it may expect one.
    pub fn ignored_in_files(&self, config: &Config) -> Vec<String> {
        let values = |values| SharedSettings::with(values).unwrap_or_default().values();
        let (first, current) = (values(&self.first_values), values(&self.values));
        let is_news =
            |(key, value): &(String, Value)| first[key] != *value && current[key] != *value;
        let settings = config.shared().values().into_iter().filter(is_news).map(|(key, _)| {
            format!("`{key}` in its picket.toml is ignored: see `picket settings --help`")
        });
        let fault = |kind| match Token::in_file(config, kind) {
            Ok(token) if self.tokens.contains(&token) => None,
            Ok(_) => Some(format!(
                "its {kind} token file is not one that the API accepts: see `picket token --help`"
            )),
            Err(_) => {
                Some(format!("it cannot read its {kind} token file: see `picket token --help`"))
            }
        };
        let tokens = [Token::ADMIN, Token::READONLY].into_iter().filter_map(fault);
        let policy = (config.spending.is_some() && self.spending.is_none()).then(|| {
            "`[spending]` in its picket.toml is ignored, and the node has no spending policy: see \
             `picket spending set --help`"
                .into()
        });
        settings.chain(tokens).chain(policy).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn files(rate_ppm: u32, admin: &str) -> Choices {
        let tokens = vec![Token::new(Token::ADMIN, admin), Token::new(Token::READONLY, "reader")];
        Choices::first([("fees.rate_ppm".into(), rate_ppm.into())].into(), tokens)
    }

    #[test]
    fn one_hosts_old_files_are_outvoted_and_never_stand_alone() {
        let (old, current) = (files(100, "revoked"), files(900, "current"));
        assert!(Choices::agreed(&[&old, &current, &current]) == Some(current.clone()));
        assert!(Choices::agreed(&[&old, &current]).is_none());
        assert!(Choices::agreed(&[&old]).is_none());
    }

    #[test]
    fn the_first_spending_policy_is_that_of_two_hosts_files() {
        let bare = files(100, "admin");
        let guarded = Choices { spending: Some(Policy::new(7)), ..bare.clone() };
        assert!(Choices::agreed(&[&bare, &guarded, &guarded]) == Some(guarded.clone()));
        assert!(Choices::agreed(&[&bare, &guarded]).is_none());
    }

    #[test]
    fn an_outage_is_logged_once_and_as_long_as_any_host_saw_it() {
        let outage = |epoch, outage_ms| {
            let (host, cause) = ("host-1".into(), "store-full".into());
            Outage { epoch, host, cause, at_unix_ms: 9_000 + outage_ms, outage_ms }
        };
        let mut shared = Shared::default();
        for (epoch, length_ms) in [(2, 1_000), (1, 2_000), (1, 5_000), (1, 3_000)] {
            shared.note_outage(outage(epoch, length_ms));
        }
        assert_eq!(shared.outages, [outage(1, 5_000), outage(2, 1_000)]);
        let is_news = |length_ms| outage(1, length_ms).is_news_to(&shared.outages);
        assert_eq!([5_000, 5_001].map(is_news), [false, true]);
        (3..80).for_each(|epoch| shared.note_outage(outage(epoch, 1_000)));
        assert!(!outage(1, 5_000).is_news_to(&shared.outages));
    }

    #[test]
    fn what_a_later_release_added_survives_a_change() {
        let mut image = json!({
            "choices": { "values": { "fees.inbound_ppm": -5 }, "quotas": [1] },
            "watchtowers": ["a"],
        });
        let mut shared = Shared::decode(image.to_string().as_bytes()).unwrap();
        let choices = Arc::make_mut(shared.choices.as_mut().unwrap());
        choices.set(&[("fees.rate_ppm".into(), Some("1_200".into()))]).unwrap();
        assert_eq!(choices.settings().fees.rate_ppm, 1200);

        image["choices"]["values"]["fees.rate_ppm"] = 1200.into();
        let written: Value = serde_json::from_slice(&shared.encode()).unwrap();
        for path in ["/choices/values", "/choices/quotas", "/watchtowers"] {
            assert_eq!(written.pointer(path), image.pointer(path));
        }
    }
}
