//! What a panic does, and which peer it is put down to.

use std::sync::mpsc;
use std::time::Duration;
use std::{panic, thread};

use picket_router::Shard;
use picket_sabotage::sabotaged;
use picket_suspects::{Blamed, blame, is_set_aside};
use picket_transport::{Endpoint, Event};

/// A disk that hangs must not keep a broken process alive.
const NOTED_WITHIN: Duration = Duration::from_millis(200);

/// A thread that has panicked leaves state that nobody can vouch for. A standby takes over.
pub fn end_process_on_panic(exit: fn(u8) -> !) {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        report(info);
        if picket_suspects::is_contained() {
            return;
        }
        if let Some(suspect) = picket_suspects::current() {
            let (done, noted) = mpsc::channel::<()>();
            let note = move || {
                picket_suspects::note_crash(&suspect);
                drop(done);
            };
            thread::Builder::new().spawn(note).ok();
            noted.recv_timeout(NOTED_WITHIN).ok();
        }
        exit(101);
    }));
}

/// Puts the handling of `event` down to its peer, or hangs up on one that is set aside. To the shard,
/// that one is absent.
pub fn admit(event: &Event, shard: &Shard, endpoint: &mut Endpoint) -> Option<Blamed> {
    let (Event::Connected { peer, .. }
    | Event::Resumed { peer, .. }
    | Event::Outdated { peer }
    | Event::Message { peer, .. }
    | Event::BackedUp { peer, .. }
    | Event::Disconnected { peer, .. }) = event;
    let suspect = shard.suspect((*peer).into());
    if let Event::Connected { conn, .. } | Event::Resumed { conn, .. } = event
        && is_set_aside(&suspect)
    {
        endpoint.close(*conn);
        return None;
    }
    let blamed = blame(suspect);
    if sabotaged("panic_on_input")
        && let Event::Message { bytes, .. } = event
        && shard.is_connected((*peer).into())
    {
        assert!(!bytes.ends_with(b"panic"));
    }
    Some(blamed)
}
