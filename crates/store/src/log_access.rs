//! How a host's programs reach the log in this store.

use anyhow::Result;
use picket_config::Config;
use picket_log::StoreOptions;

/// How this host reaches the log.
pub fn store_options(config: &Config) -> Result<StoreOptions> {
    let mut endpoints = config.etcd_endpoints();
    endpoints.rotate_left(config.host.index());
    let tls = config.tls()?;
    Ok(StoreOptions {
        endpoints,
        tls: Some(picket_log::Tls {
            ca: tls.ca_pem.into(),
            certificate: tls.certificate_pem.into(),
            key: tls.key_pem.expose().clone().into(),
        }),
        cluster: config.cluster.id.clone(),
        key: config.seed()?.log_key(),
    })
}
