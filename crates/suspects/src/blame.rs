//! Whose input this thread is working on.

use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::Suspect;

thread_local! {
    static SUSPECT: RefCell<Option<Suspect>> = const { RefCell::new(None) };
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Ends a [`blame`] when it is dropped, which must be on the same thread.
#[must_use]
pub struct Blamed(Option<Suspect>, PhantomData<*const ()>);

/// Puts a panic of this thread down to `suspect`. The innermost one counts.
pub fn blame(suspect: Suspect) -> Blamed {
    Blamed(SUSPECT.replace(Some(suspect)), PhantomData)
}

impl Drop for Blamed {
    fn drop(&mut self) {
        SUSPECT.set(self.0.take());
    }
}

/// Whom a panic would be put down to now.
pub fn current() -> Option<Suspect> {
    SUSPECT.try_with(|suspect| suspect.borrow().clone()).ok()?
}

/// Has `work` take the present suspect along to whichever thread runs it.
pub fn on_behalf<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let suspect = current();
    move || {
        let _blamed = suspect.map(blame);
        work()
    }
}

/// Runs `work`, and returns `None` if it panics. The process then goes on, so `work` must change
/// nothing that money or an answer rests on.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let before = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(before);
    outcome.ok()
}

/// Whether a panic of this thread would end only a [`contain`].
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_innermost_suspect_counts_and_follows_its_work_to_another_thread() {
        let outer = blame(Suspect::Strangers);
        let inner = blame(Suspect::Close(1));
        let work = on_behalf(current);
        drop(inner);
        assert_eq!(current(), Some(Suspect::Strangers));
        drop(outer);
        assert_eq!(std::thread::spawn(work).join().unwrap(), Some(Suspect::Close(1)));
        assert_eq!(current(), None);
    }

    #[test]
    fn containment_ends_with_its_panic() {
        assert_eq!(contain(is_contained), Some(true));
        assert_eq!(contain(|| panic!("on purpose")), None::<()>);
        assert!(!is_contained());
    }
}
