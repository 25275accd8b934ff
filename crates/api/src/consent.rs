//! Keeps a call that moves money from starting after its caller may have given up.
//!
//! Such a call can wait on the way, for a thread, and in the queue of the thread that acts on it.
//! So it carries a [`Consent`], which that thread takes just before it logs the effect.

use std::sync::{Arc, OnceLock};

use crate::Failure;

tokio::task_local! {
    static OF_CALL: Consent;
}

/// Why a call's effect is no longer wanted.
pub(crate) enum Lapse {
    /// Its caller has left, or is not known to wait.
    Caller,
    /// Its credential has ended, for this reason.
    Credential(String),
}

/// Whether a call's effect is still wanted. Clones share the one decision.
#[derive(Clone)]
pub struct Consent {
    check: Arc<dyn Fn() -> Result<(), Lapse> + Send + Sync>,
    decision: Arc<OnceLock<bool>>,
}

impl Consent {
    pub(crate) const LAPSED: &str =
        "the call did nothing, as the node could not start it while its caller was known to wait";

    /// One that is given if `check` passes when it is first taken.
    pub(crate) fn new(check: impl Fn() -> Result<(), Lapse> + Send + Sync + 'static) -> Self {
        Self { check: Arc::new(check), decision: Arc::default() }
    }

    /// That of the call which this task answers. Only a call that
    /// [moves money](crate::methods::moves_money) has one.
    pub(crate) fn of_call() -> Result<Self, Failure> {
        let missing = |_| Failure::Refused("this call is not listed as moving money".into());
        OF_CALL.try_with(Self::clone).map_err(missing)
    }

    pub(crate) async fn cover<T>(consent: Option<Self>, call: impl Future<Output = T>) -> T {
        match consent {
            Some(consent) => OF_CALL.scope(consent, call).await,
            None => call.await,
        }
    }

    /// Call it just before the effect, with no wait between. The first answer stands, so what has
    /// begun is never cut short.
    pub fn take(&self) -> Result<(), Failure> {
        self.decision.get_or_init(|| self.check().is_ok());
        self.refusal().map_or(Ok(()), Err)
    }

    /// Whether it would be given now. An opening asks until its funding is signed.
    pub(crate) fn check(&self) -> Result<(), Lapse> {
        (self.check)()
    }

    /// The error of [`take`](Self::take), if it gave one. The call has then done nothing.
    pub fn refusal(&self) -> Option<Failure> {
        (self.decision.get() == Some(&false)).then(|| Failure::Refused(Self::LAPSED.into()))
    }
}
