//! How a host's programs reach the log in this store.

use anyhow::Result;
use picket_config::{Config, HostId, Service};
use picket_log::StoreOptions;

/// How this host reaches the log.
pub fn store_options(config: &Config) -> Result<StoreOptions> {
    let mut endpoints =
        HostId::ALL.map(|host| config.whereabouts(host, Service::StoreClient)).to_vec();
    endpoints.rotate_left(config.host.index());
    Ok(StoreOptions {
        endpoints,
        tls: config.tls()?.mutual_client,
        cluster: config.cluster.id.clone(),
        key: config.seed()?.log_key(),
    })
}
