//! What the observer of streams makes of real packets.

use super::*;

/// At level 3 the kernel acknowledges input as it comes, and the store is slow.
#[test]
fn an_ack_of_input_that_has_not_committed_is_counted() {
    isolated(|| {
        let slow = Fault::new(Target::StoreMajority, Action::SlowDisk { sync_ms: 100.0 }, 600.0);
        let mut setup = peers(2, false);
        (setup.floating_address, setup.faults) = (true, vec![slow]);
        setup.node.level = Some(Level::THREE);
        let scenario = Scenario::start(setup);
        scenario.testbed.inject(&[slow]);
        let earlier = scenario.testbed.audit().early_acks.count;
        scenario.eventually("an early ACK", || {
            scenario.pay(0, 1, 10_000);
            (scenario.testbed.audit().early_acks.count > earlier).then_some(())
        });
        scenario.assert_safe();
    });
}
