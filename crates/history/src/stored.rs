//! The one entry that has two stored forms.
//!
//! Level 1 had no entry for a write-off, and logged the action that lists it. Segments are hashed, so
//! such an entry keeps its form for ever, and is [upgraded](upgrade) each time that it is read.

use crate::{Action, Answer, Entry, Loss};

/// No call of the API has this name.
const CALL: &str = "SegmentWrittenOff";

impl Loss {
    /// How it is listed among what operators did. Level 1 stored this text.
    pub fn action(&self) -> (Action, Answer) {
        let Self { segment, unix_ms, change_msat, previous } = *self;
        let previous = previous.map(hex::encode).unwrap_or_default();
        let request = format!("segment={segment} change_msat={change_msat} previous={previous}");
        let (id, token, call) = (segment, String::new(), CALL.into());
        (Action { id, unix_ms, token, call, request }, Answer { id, unix_ms, error: None })
    }

    fn of(action: &Action) -> Option<Self> {
        let fields = (action.call == CALL).then_some(&action.request)?.split(' ');
        let field = |name| fields.clone().find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
        Some(Self {
            segment: field("segment")?.parse().ok()?,
            unix_ms: action.unix_ms,
            change_msat: field("change_msat")?.parse().ok()?,
            previous: hex::decode(field("previous")?).ok().and_then(|hash| hash.try_into().ok()),
        })
    }
}

/// What a stored entry means.
pub(crate) fn upgrade(entry: Entry) -> Entry {
    match &entry {
        Entry::Action(action) => Loss::of(action).map_or(entry, Entry::WrittenOff),
        _ => entry,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_action_that_0_6_0_logged_reads_as_a_write_off() {
        let loss = Loss { segment: 3, unix_ms: 9, change_msat: -70, previous: Some([0xab; 32]) };
        let request = format!("segment=3 change_msat=-70 previous={}", "ab".repeat(32));
        let (token, call) = (String::new(), "SegmentWrittenOff".into());
        let action = Entry::Action(Action { id: 3, unix_ms: 9, token, call, request });
        assert_eq!(upgrade(action), Entry::WrittenOff(loss));
    }
}
