//! Work that must leave the cores to forwarding.

use picket_history::Interest;

const NICENESS: i32 = 10;

/// Lets every other thread go first, for good. Threads that this one starts inherit that.
pub fn give_way() {
    if let Err(error) =
        rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS)
    {
        tracing::warn!(%error, "cannot lower the priority of background work");
    }
}

/// Runs a query of the history on a thread that gives way, for the same caller. That thread may wait
/// long for a core, so `query` must take no lock that forwarding needs.
pub fn report<T: Send>(query: impl FnOnce() -> T + Send) -> T {
    let interest = Interest::current();
    let work = || {
        give_way();
        interest.serve(query)
    };
    std::thread::scope(|scope| scope.spawn(picket_suspects::on_behalf(work)).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

#[cfg(test)]
mod tests {
    use picket_history::Caller;

    use super::*;

    #[test]
    fn a_report_gives_way_and_knows_its_caller_and_the_thread_that_asked_keeps_its_priority() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let (before, gone) = (niceness(), Caller::default().interest());
        let seen = gone.serve(|| report(|| (niceness(), Interest::current().has_ended())));
        assert!(matches!(seen, (NICENESS.., true)), "{seen:?}");
        assert_eq!(niceness(), before);
    }
}
