//! The root keys, as the log keeps them from level 2. Removing one revokes its macaroons.

use anyhow::{Result, ensure};
use picket_history::clock;
use serde::{Deserialize, Serialize};

const MAX_ROOT_KEYS: usize = 256;
/// Named keys get ids above those that people choose.
const FIRST_NAMED_ID: u64 = 1_000_001;
/// Named keys never get this far, so a higher id that someone chose need not be remembered.
const COUNTED_IDS_END: u64 = 1 << 30;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RootKey {
    /// LND's `root_key_id`. Several tokens may each have a key with one id.
    pub id: u64,
    /// Random, so that a key that is made again revives no macaroon. It is no secret.
    pub salt: u64,
    /// The id of the token from which its macaroons descend.
    pub token: String,
    /// A named key has one macaroon.
    pub name: Option<String>,
    pub expires_unix_s: Option<u64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RootKeys(Vec<RootKey>);

impl RootKey {
    fn has_expired(&self) -> bool {
        self.expires_unix_s.is_some_and(|end| end <= clock::unix_ms() / 1000)
    }

    /// Removing a key cannot be undone, so it goes by a time that has passed even if a clock is wrong.
    fn has_surely_expired(&self) -> bool {
        self.expires_unix_s.is_some_and(|end| end <= clock::read().passed_unix_ms / 1000)
    }

    /// What the record of actions calls it.
    pub fn label(&self) -> String {
        self.name.clone().unwrap_or_else(|| self.id.to_string())
    }
}

impl RootKeys {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn valid(&self) -> impl Iterator<Item = &RootKey> {
        self.0.iter().filter(|key| !key.has_expired())
    }

    /// The keys with these salts, if all are valid.
    pub fn find(&self, lineage: &[u64]) -> Option<Vec<&RootKey>> {
        let find = |salt: &u64| self.0.iter().find(|it| it.salt == *salt && !it.has_expired());
        lineage.iter().map(find).collect()
    }

    pub fn has_any_to_remove(&self) -> bool {
        self.0.iter().any(RootKey::has_surely_expired)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&RootKey) -> bool) {
        self.0.retain(|key| is_kept(key) && !key.has_surely_expired());
    }

    /// Adds `key`, unless it has no name and its token has one with its id. A named one gets an id
    /// above `last_id`, and so never that of a revoked key, which someone may revoke again.
    pub fn add(&mut self, mut key: RootKey, last_id: &mut Option<u64>) -> Result<()> {
        // No list shows an expired key, so the operator could not revoke one to free its name.
        self.retain(|it| !(it.has_expired() && it.name == key.name && it.token == key.token));
        if let Some(name) = &key.name {
            ensure!(
                !self.0.iter().any(|it| it.name == key.name && it.token == key.token),
                "there is a macaroon named {name}; choose another name, or run `picket macaroon \
                 revoke {name}`"
            );
            let is_free = |id: &u64| self.0.iter().all(|it| it.id != *id);
            let next = last_id.map_or(FIRST_NAMED_ID, |id| id + 1);
            key.id = (next..).find(is_free).expect("there are few keys");
        } else if let Some(name) =
            self.0.iter().find_map(|it| it.name.as_ref().filter(|_| it.id == key.id))
        {
            anyhow::bail!("root key {} belongs to the macaroon {name}; choose another id", key.id);
        } else if self.0.iter().any(|it| it.id == key.id && it.token == key.token) {
            return Ok(());
        }
        ensure!(
            self.0.len() < MAX_ROOT_KEYS,
            "there are {MAX_ROOT_KEYS} root keys; revoke some with `picket macaroon revoke`"
        );
        if key.name.is_some() || (FIRST_NAMED_ID..COUNTED_IDS_END).contains(&key.id) {
            *last_id = Some(key.id).max(*last_id);
        }
        self.0.push(key);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_root_keys() {
        let golden = r#"[{"id":7,"salt":18446744073709551615,"token":"0123456789ab","name":"bos","expires_unix_s":99999999999},{"id":0,"salt":2,"token":"0123456789ab","name":null,"expires_unix_s":null}]"#;
        let keys: RootKeys = serde_json::from_str(golden).unwrap();
        let labels = keys.find(&[u64::MAX, 2]).unwrap().into_iter().map(RootKey::label);
        assert_eq!(Vec::from_iter(labels), ["bos", "0"]);
        assert_eq!(serde_json::to_string(&keys).unwrap(), golden);
    }

    #[test]
    fn golden_last_root_key_id() {
        let golden = r#"{"values":{},"first_values":{},"former_fees":null,"tokens":[],"last_root_key_id":1000007}"#;
        let choices: crate::shared::Choices = serde_json::from_str(golden).unwrap();
        assert_eq!(choices.last_root_key_id, Some(1_000_007));
        assert_eq!(serde_json::to_string(&choices).unwrap(), golden);
    }
}
