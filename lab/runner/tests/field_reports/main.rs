//! What has gone wrong for people who run such nodes, as tests on a small running cluster. Each
//! names the public report that it answers.

mod leadership;
mod reconnecting;
mod resumed_boundaries;
mod retransmission;
mod small_store;
mod store_trouble;

use picket_lab::Scenario;
use picket_peers::{Content, Event};

/// Checks that the node has sent no peer an `error` since its channels opened.
#[track_caller]
fn assert_no_error_sent(scenario: &Scenario) {
    for seen in scenario.history().into_iter().filter(|seen| seen.at > scenario.ready) {
        if let Event::Received(message) = seen.event {
            assert!(!matches!(message.content, Content::Error(_)), "{message:?}");
        }
    }
}
