//! Nothing from an earlier process of a member counts again.

use picket_consensus::{Effect, Member, Memory, SessionId, Settings, Stored};
use picket_kv::MemberId;

#[test]
fn a_frame_of_a_replaced_session_does_not_count() {
    let [a, b, _] = MemberId::ALL;
    let [mut sender, mut receiver] = [a, b]
        .map(|id| Member::new(Settings::new(id, 0), Stored::default(), Memory::default()).unwrap());
    sender.handle_connected(b, SessionId(1));
    let Some(Effect::Send(_, greeting)) = sender.poll().pop() else { panic!("it does not greet") };

    receiver.handle_connected(a, SessionId(1));
    receiver.handle_connected(a, SessionId(2));
    receiver.handle_frame(a, SessionId(1), greeting.clone());
    assert_eq!(receiver.status().hears, [], "the replaced session is heard");
    receiver.handle_frame(a, SessionId(2), greeting);
    assert_eq!(receiver.status().hears, [a]);
}
