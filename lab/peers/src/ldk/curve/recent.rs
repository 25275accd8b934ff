//! A memory of fixed size, in which a new entry takes the slot of an old one.

/// Its keys are numbers and points, whose first bytes are as good as a hash.
pub(super) struct Recent<Key, Value>(Vec<Option<(Key, Value)>>);

impl<Key: Copy + Eq + AsRef<[u8]>, Value: Copy> Recent<Key, Value> {
    pub fn new(slots: usize) -> Self {
        Self(vec![None; slots])
    }

    fn slot(&self, key: &Key) -> usize {
        usize::from(u16::from_be_bytes([key.as_ref()[0], key.as_ref()[1]])) % self.0.len()
    }

    pub fn get(&self, key: &Key) -> Option<Value> {
        self.0[self.slot(key)].filter(|(known, _)| known == key).map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: Key, value: Value) {
        let slot = self.slot(&key);
        self.0[slot] = Some((key, value));
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }
}
