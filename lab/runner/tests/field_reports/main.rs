//! What has gone wrong for people who run such nodes, as tests on a small running cluster. Each
//! names the public report that it answers.

mod leadership;
mod reconnecting;
mod retransmission;
mod store_trouble;

use picket_lab::Scenario;
use picket_peers::{Content, Event};

/// Checks that the node never sent a peer an `error`.
#[track_caller]
fn assert_no_error_sent(scenario: &Scenario) {
    for seen in scenario.history() {
        if let Event::Received(message) = seen.event {
            assert!(!matches!(message.content, Content::Error(_)), "{message:?}");
        }
    }
}
