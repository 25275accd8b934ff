//! The version that LND's clients are told, by which they choose their calls.

use tonic::Request;

use super::{Answer, Lnd};
use crate::proto::verrpc::versioner_server::Versioner;
use crate::proto::verrpc::{Version, VersionRequest};

/// Tools set inbound fees from LND 0.18 on.
const LND_API: (u32, u32, u32) = (0, 18, 5);
const BUILD: &str = concat!("picket-", env!("CARGO_PKG_VERSION"));

fn version() -> Version {
    let (app_major, app_minor, app_patch) = LND_API;
    Version {
        commit: BUILD.into(),
        version: format!("{app_major}.{app_minor}.{app_patch}-picket"),
        app_major,
        app_minor,
        app_patch,
        app_pre_release: "picket".into(),
        build_tags: vec!["walletrpc".into()],
    }
}

/// As `GetInfo` gives it.
pub fn text() -> String {
    format!("{} commit={BUILD}", version().version)
}

#[tonic::async_trait]
impl Versioner for Lnd {
    async fn get_version(&self, _: Request<VersionRequest>) -> Answer<Version> {
        Ok(version().into())
    }
}
