//! Whether the process that made a call still runs, also when it called through a standby.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use axum::extract::Request;
use picket_config::{HostId, Service};
use picket_mesh::Caller;
use tonic::metadata::MetadataMap;

use crate::instance::Instance;

/// Under this, and a caller's number, the other hosts have that caller pinged.
pub const CALLER_PATH: &str = "/api/caller";
/// Names the host that took a call, and its number for the caller.
const ORIGIN: &str = "picket-origin";
const SIGN_OF_LIFE_WITHIN: Duration = Duration::from_secs(2);
/// The longest that [`Line::is_frozen`] takes.
pub const VERDICT_WITHIN: Duration = SIGN_OF_LIFE_WITHIN.saturating_add(Duration::from_millis(400));

/// The callers of this host that another host may ask about.
#[derive(Default)]
pub struct Callers(Mutex<HashMap<u64, Weak<Caller>>>);

impl Callers {
    /// Names the caller in `request`. It can be asked about until the result is dropped.
    pub fn introduce(&self, host: HostId, request: &mut Request) -> Option<Arc<Caller>> {
        let caller = Arc::new(request.extensions().get::<Caller>()?.clone());
        let number = rand::random();
        request.headers_mut().insert(ORIGIN, format!("{host}/{number}").parse().ok()?);
        let mut known = self.0.lock().expect("nothing panics under it");
        known.retain(|_, caller| caller.strong_count() > 0);
        known.insert(number, Arc::downgrade(&caller));
        Some(caller)
    }

    pub async fn answers(&self, number: u64) -> bool {
        let Some(caller) =
            self.0.lock().expect("nothing panics under it").get(&number).and_then(Weak::upgrade)
        else {
            return false;
        };
        caller.answers_within(SIGN_OF_LIFE_WITHIN).await
    }
}

/// The processes that a call has come through.
pub struct Line {
    nearest: Caller,
    /// The standby that relayed the call, and its number for the caller.
    origin: Option<(HostId, u64)>,
}

impl Line {
    pub fn new(nearest: Caller, headers: &MetadataMap) -> Self {
        let origin = || {
            let (host, number) = headers.get(ORIGIN)?.to_str().ok()?.split_once('/')?;
            Some((host.parse().ok()?, number.parse().ok()?))
        };
        Self { nearest, origin: origin() }
    }

    /// Whether the process that made the call is known to answer a ping.
    pub async fn answers(&self, instance: &Instance) -> bool {
        match self.ask_origin(instance).await {
            Some(answer) => answer.unwrap_or(false),
            None => self.nearest.answers_within(SIGN_OF_LIFE_WITHIN).await,
        }
    }

    async fn ask_origin(&self, instance: &Instance) -> Option<Result<bool, picket_mesh::Error>> {
        let (host, number) = self.origin.filter(|(host, _)| *host != instance.config.host)?;
        let address = instance.config.address(host, Service::NodeMesh);
        let path = format!("{CALLER_PATH}/{number}");
        Some(instance.mesh.get_json(address, &path, VERDICT_WITHIN).await)
    }

    /// Whether one of them leaves a ping unanswered. A frozen process keeps its connections.
    pub async fn is_frozen(&self, instance: &Instance) -> bool {
        let nearest = self.nearest.answers_within(SIGN_OF_LIFE_WITHIN);
        // A question that fails says nothing about the caller.
        let behind = async { self.ask_origin(instance).await.is_none_or(|it| it.unwrap_or(true)) };
        tokio::select! {
            false = nearest => true,
            false = behind => true,
            else => false,
        }
    }
}
