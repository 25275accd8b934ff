//! What the tests of folded history share.

use picket_history::{Archive, Change, Grace, History};

/// Saves the segments of `history`, folds all that are due, and deletes what the runs replace.
pub fn fold_all(archive: &Archive, history: History) -> History {
    archive.save(&history).unwrap();
    let (saved, mut history) = (Change::Saved(history.tip().number), Some(history));
    History::apply(&mut history, saved);
    let mut history = history.unwrap();
    history.begin_folding();
    while let Some(step) = archive.fold(&history).unwrap() {
        history = history.after(&step);
    }
    archive.sweep(&history, Grace::NONE).unwrap();
    history
}
