//! Where peers' packets enter, for `picket status` and the metrics.

use crate::proto::picket::{Entry, EntryHost};

impl Entry {
    /// The hosts that are `such`, by name.
    pub fn names(&self, such: impl Fn(&EntryHost) -> bool) -> String {
        let hosts = self.hosts.iter().filter(|host| such(host));
        Vec::from_iter(hosts.map(|host| host.name.as_str())).join(", ")
    }

    /// Whether this instance is the active, and no peer can reach it.
    pub fn is_dark(&self) -> bool {
        self.is_active && !self.hosts.iter().any(|host| host.carries)
    }

    /// What is wrong.
    pub fn remarks(&self) -> Vec<String> {
        let dark = self.is_dark().then(|| "peers' packets enter at no host".to_owned());
        let moving = self.moving_ms.map(|ms| {
            format!(
                "the routed address has been on its way for {} s, now to {}",
                ms / 1_000,
                self.names(|host| host.asks)
            )
        });
        let unfit = self.hosts.iter().filter(|host| !host.defect.is_empty());
        let unfit =
            unfit.map(|host| format!("peers cannot enter at {}: {}", host.name, host.defect));
        dark.into_iter().chain(moving).chain(unfit).collect()
    }
}
