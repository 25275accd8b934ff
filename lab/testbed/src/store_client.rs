//! Single requests to a store member, for tests that look into the store or tamper with it.

use std::time::Duration;

use anyhow::Result;
use picket_config::{Config, Service};
use picket_kv::{Client, Request, Response};

use crate::{Host, Testbed};

const PATIENCE: Duration = Duration::from_secs(10);

impl Testbed {
    /// What a host's store member answers to `request`.
    pub fn ask_store(&self, host: Host, request: Request) -> Result<Response> {
        ask(&Config::load(&self.config_path(host))?, request)
    }
}

pub(crate) fn ask(config: &Config, request: Request) -> Result<Response> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let member = config.address(config.host, Service::StoreClient);
        let client = Client::new(member, config.tls()?.mutual_client);
        Ok(tokio::time::timeout(PATIENCE, client.call(request)).await??)
    })
}
