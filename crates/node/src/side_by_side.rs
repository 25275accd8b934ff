//! The threads on which a replica takes in a long stretch of the log.
//!
//! The allocator keeps what each thread has freed until that thread next allocates, and these then
//! idle for days. See `journal/bugs/memory-after-a-load.md`.

use std::num::NonZero;
use std::thread;

/// So many apply a log as fast as it is fetched, and each one more adds to the load's peak.
const MOST_THREADS: usize = 4;

/// Call it before anything is done side by side.
pub fn start() -> Result<(), rayon::ThreadPoolBuildError> {
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(MOST_THREADS);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
    pool.thread_name(|_| "replica".into()).build_global()
}

/// Has them give their free memory back to the system, and returns at once.
pub fn release_memory() {
    // SAFETY: it has no precondition.
    rayon::spawn_broadcast(|_| unsafe { libmimalloc_sys::mi_collect(true) });
}
