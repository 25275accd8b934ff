//! A queue in which strangers, however many, get every other turn at most while channel peers wait.

use std::collections::VecDeque;

pub(crate) struct Lanes<T> {
    /// The strangers', then the channel peers'.
    lanes: [VecDeque<T>; 2],
    last: usize,
}

impl<T> Default for Lanes<T> {
    fn default() -> Self {
        Self { lanes: Default::default(), last: 0 }
    }
}

impl<T> Lanes<T> {
    pub(crate) fn lane(&mut self, has_channel: bool) -> &mut VecDeque<T> {
        &mut self.lanes[usize::from(has_channel)]
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.lanes.iter().all(VecDeque::is_empty)
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        if !self.lanes[1 - self.last].is_empty() {
            self.last = 1 - self.last;
        }
        self.lanes[self.last].pop_front()
    }
}
