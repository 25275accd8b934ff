//! Puts a crash down to the method that was being answered, and refuses one that is set aside.

use std::future::poll_fn;

use picket_sabotage::sabotaged;
use picket_suspects::{Suspect, blame, is_set_aside};
use tonic::Status;

pub fn check(path: &str) -> Result<(), Status> {
    if is_set_aside(&Suspect::Call(path.into())) {
        return Err(Status::resource_exhausted(
            "this method has crashed the node more than once, and is set aside for some minutes; \
             see `picket status`",
        ));
    }
    Ok(())
}

/// Calls share threads, so the blame lasts for one poll at a time.
pub fn blamed<F: Future>(path: &str, answer: F) -> impl Future<Output = F::Output> + use<F> {
    let is_fatal = sabotaged("panic_on_input") && path.ends_with("/FeeReport");
    let (suspect, mut answer) = (Suspect::Call(path.into()), Box::pin(answer));
    poll_fn(move |context| {
        let _blamed = blame(suspect.clone());
        assert!(!is_fatal);
        answer.as_mut().poll(context)
    })
}
