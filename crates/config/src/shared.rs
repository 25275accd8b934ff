//! The settings that must be the same on every host. The files give their first values, and from
//! then on the log keeps them, as values by key.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow};
use bitcoin::Amount;
use picket_channel::Limits;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Config, Fees, Network};

/// Values by key, such as `fees.rate_ppm`.
pub type Values = BTreeMap<String, Value>;

/// The tables of `picket.toml` that `picket settings` changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SharedSettings {
    /// `[fees]`.
    pub fees: Fees,
    /// `[channels]`.
    pub channels: Limits,
    /// These are in no file, and need format level 2.
    pub funds: FundsSettings,
    /// Likewise.
    pub receive: ReceiveSettings,
    /// Likewise, from level 5.
    pub tools: ToolSettings,
}

/// What becomes of an interceptor or an acceptor that has left.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ToolSettings {
    /// As in LND, the node goes on without a tool that hangs up, so one that is run now and then
    /// needs no `picket release`. It is off because the tool's own crash then lets everything pass.
    /// See `journal/required-tools.md`.
    pub release_on_hang_up: bool,
}

/// Which payments the node takes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReceiveSettings {
    /// Those with no invoice, such as tips. It is off because any stranger could then add to the
    /// history and the books for a millisatoshi. See `journal/keysend.md`.
    pub keysend: bool,
}

/// When the node takes more funds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FundsSettings {
    ceiling_sat: Option<u64>,
    /// What `picket seed check` printed for the copy that is kept off the hosts.
    pub copy_code: Option<String>,
}

impl FundsSettings {
    const MAINNET_CEILING_SAT: u64 = 50_000_000;

    /// The funds past which the node takes no channel.
    pub fn ceiling(&self, network: Network) -> Option<Amount> {
        let default = (network == Network::Mainnet).then_some(Self::MAINNET_CEILING_SAT);
        self.ceiling_sat.or(default).map(Amount::from_sat)
    }
}

impl Config {
    /// The first values that this host's file gives.
    pub fn shared(&self) -> SharedSettings {
        SharedSettings { fees: self.fees, channels: self.channels.clone(), ..Default::default() }
    }
}

impl SharedSettings {
    /// The defaults, with `values` in their place. Keys that only a later release knows are left out.
    pub fn with(values: &Values) -> Result<Self> {
        let mut tables = serde_json::to_value(Self::default())?;
        for (key, value) in values {
            if let Some(slot) = tables.pointer_mut(&format!("/{}", key.replace('.', "/"))) {
                *slot = value.clone();
            }
        }
        serde_path_to_error::deserialize(tables)
            .map_err(|error| anyhow!("`{}`: {}", error.path(), error.inner()))
    }

    /// Every key and its value.
    pub fn values(&self) -> Values {
        let tables = serde_json::to_value(self).and_then(serde_json::from_value);
        let tables: BTreeMap<String, Values> = tables.expect("each field is a table");
        let flatten = |(table, values): (String, Values)| {
            values.into_iter().map(move |(key, value)| (format!("{table}.{key}"), value))
        };
        tables.into_iter().flat_map(flatten).collect()
    }

    /// The limits on channels, with the defaults of that `network`.
    pub fn limits(&self, network: Network) -> Limits {
        let on_mainnet = (network == Network::Mainnet).then_some(0);
        let max_undefended_sat = self.channels.max_undefended_sat.or(on_mainnet);
        Limits { max_undefended_sat, ..self.channels.clone() }
    }

    /// In words, each change from `old` that trusts a peer further, or raises a bound on losses.
    pub fn loosenings(&self, old: &Self, network: Network) -> Vec<String> {
        // Fees and keysends bear only on income. No expiry delta that is allowed is unsafe.
        // A token that could release a tool could as well take its seat.
        let Self { fees: _, receive: _, tools: _, channels: _, funds } = self;
        let ceiling = |funds: &FundsSettings| funds.ceiling(network).unwrap_or(Amount::MAX);
        let channels = self.limits(network).looser_than(&old.limits(network));
        let keys = channels.map(|key| format!("channels.{key}"));
        let keys =
            keys.chain((ceiling(funds) > ceiling(&old.funds)).then(|| "funds.ceiling_sat".into()));
        let values = self.values();
        let describe = |key: String| match &values[&key] {
            Value::Null => format!("reset {key}"),
            value => format!("set {key} to {value}"),
        };
        keys.map(describe).collect()
    }

    /// Names the first value that is not allowed.
    pub fn check(&self) -> Result<()> {
        self.fees.check()?;
        let ceiling_sat = self.funds.ceiling_sat.unwrap_or_default();
        crate::check::within("funds.ceiling_sat", ceiling_sat, 0..=Amount::MAX_MONEY.to_sat())?;
        self.channels.check().map_err(|problem| anyhow!("in `channels`, {problem}"))
    }

    /// Reads a value as it is typed in a command: as in TOML, or a list as words between commas.
    pub fn parse_value(key: &str, text: &str) -> Result<Value> {
        let default = Self::default_of(key)?;
        Ok(match toml::de::ValueDeserializer::parse(text.trim()).and_then(Value::deserialize) {
            Ok(value) if value.is_array() || !default.is_array() => value,
            _ if default.is_array() => {
                text.split(',').map(str::trim).filter(|word| !word.is_empty()).collect()
            }
            _ => text.trim().into(),
        })
    }

    /// The value of a key that nobody has set, if there is such a key.
    pub fn default_of(key: &str) -> Result<Value> {
        let unknown = || format!("{key:?} is not a shared setting; `picket settings` lists them");
        Self::default().values().remove(key).with_context(unknown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each key with a change from its default that is no loosening, and one that is.
    const CHANGES: &str = "\
        fees.base_msat 0 -, fees.rate_ppm 0 -, fees.expiry_delta 40 -, fees.max_expiry 4000 -, \
        tools.release_on_hang_up true -, \
        receive.keysend true -, funds.copy_code any -, funds.ceiling_sat 49_999_999 50_000_001, \
        channels.min_capacity_sat 20_000 -, channels.max_capacity_sat 20_000 -, \
        channels.allow_peers NODE -, channels.deny_peers NODE -, channels.min_htlc_msat 5 -, \
        channels.confirmations 144 143, channels.contest_delay_blocks 2016 2015, \
        channels.zero_conf_peers [] NODE, channels.max_zero_conf_sat 0 10_000_001, \
        channels.splice_peers [] NODE, \
        channels.max_own_delay_blocks 144 2017, channels.max_htlcs 30 31, \
        channels.max_in_flight_percent 99 101, channels.max_dust_sat 10_000 10_001, \
        channels.max_dust_and_fee_sat 300_000 500_001, channels.max_unclaimable_sat 0 1, \
        channels.max_undefended_sat 0 1";

    #[test]
    fn every_setting_is_known_to_loosen_or_not() {
        let node = hex::encode(picket_channel::Keys::from_seed(&[1; 32]).node_id().0);
        let default = SharedSettings::default();
        let mut untried = default.values();
        for change in CHANGES.replace("NODE", &node).split(", ") {
            let [key, safe, loose] = Vec::from_iter(change.split(' '))[..] else {
                panic!("{change}")
            };
            let with = |text| {
                let value = SharedSettings::parse_value(key, text).unwrap();
                SharedSettings::with(&[(key.into(), value)].into()).unwrap()
            };
            let count = |new: &SharedSettings, old| new.loosenings(old, Network::Mainnet).len();
            let tighter = with(safe);
            assert_eq!(count(&tighter, &default), 0, "{key}");
            if loose != "-" {
                assert_eq!(count(&with(loose), &default), 1, "{key}");
                let is_default = key.ends_with("_peers") || key == "channels.max_undefended_sat";
                assert_eq!(count(&default, &tighter), usize::from(!is_default), "a reset of {key}");
            }
            untried.remove(key);
        }
        assert!(untried.is_empty(), "say whether these can loosen a spending policy: {untried:?}");
    }
}
