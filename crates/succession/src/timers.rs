//! The waits by which hosts are judged and the address moves. Those of the lease itself are in
//! [`picket_log::Timings`].

use std::time::Duration;

macro_rules! table {
    ($($(#[$doc:meta])* $name:ident = $ms:expr;)* => $($relation:expr;)*) => {
        $($(#[$doc])* pub const $name: Duration = Duration::from_millis(ms::$name);)*
        mod ms {
            $(pub const $name: u64 = $ms;)*
            $(const _: () = assert!($relation);)*
        }
    };
}

table! {
    /// No fault of one machine holds a payment for this long.
    PROMISED = 10_000;
    /// Relays are greeted, and hosts are judged, this often.
    LOOK_EVERY = 25;
    /// Each host tests what it reaches this often. Tests overlap.
    TEST_EVERY = 500;
    /// A test that fails takes this long, and ends before TCP would send its first packet again.
    TEST_TAKES = 950;
    /// Hosts ask for one another's tests this often.
    ASK_EVERY = 400;
    /// Tests are kept for this long,
    KEPT_FOR = 15_000;
    /// but with an older one as its latest, nothing is known of a host. It allows for a slow link.
    TEST_AGE = 6_000;
    /// A host that has not answered for this long is silent. A trial counts for as long.
    SILENCE = 3_000;
    /// For so long one host's tests or connections must have been bad, and another's good.
    CONVINCING = 2_400;
    /// A fault that has no dates, or that comes and goes, needs a standby that was well for this long.
    WELL_FOR = 5_000;
    /// A hearing takes this long.
    HEARING = 200;
    /// A peer that answers later counts against no other host, whose way may be a little longer.
    NEAR = 170;
    /// TCP sends a lost packet again no sooner.
    RESENT_AFTER = 200;
    /// Loss must have shown for this long. TCP takes 0.1 to 0.3 s to show it.
    LOSING = 225;
    /// Loss that returns within this time has not ended.
    LOSS_RETURNS = 1_500;
    /// A receipt excuses a host's failed tests for this long.
    EXCUSED_FOR = 2_000;
    /// A fixed entry outlasts a cut by this much more, since giving it up ends its connections.
    CUT_OUTLASTED = 3_000;
    /// After a move, narrow connections may wait this long for their next retransmission.
    RECOVERY = 15_000;
    /// The first back-off, where moving the lease ends connections, and for a stalled entry.
    FIRST_HOLD = 60_000;
    /// The first where it ends none. Serving well for as long ends either.
    CHEAP_HOLD = 5_000;
    /// The first for an entry that loses packets.
    LOSSY_HOLD = 15_000;
    /// Each doubles up to this.
    LONGEST_HOLD = 16 * FIRST_HOLD;
    /// Faults that are further apart have different causes.
    APART = 3_600_000;
    /// A fault of the active's threads can last this long before its watch sees a sign of it.
    SIGNS_LAG = 12_000;
    /// An election in the store ends sooner.
    PARKED_IN_VAIN = 1_000;
    /// No entry is waited for beyond this, since forwards soon stop without a source.
    LONGEST_WITHOUT_SOURCE = 7_000;
    /// A host that has not got the routed address by then gives way to the next.
    FIRST_PATIENCE = 20_000;
    /// Each has twice as long as the last, so that a network of any slowness gets there.
    LONGEST_PATIENCE = 16 * FIRST_PATIENCE;
    /// With no packet for this long, the other hosts knock,
    QUIET = 1_000;
    /// and after this long the address is gone, if knocks pass or peers are known to owe answers.
    GONE = 3_000;
    /// What has waited for a move has reached the farthest peer by then, and been answered.
    SETTLED_AFTER = 1_500;
    /// Where knocks do not pass and no peer speaks, the node must speak first. It does so this long
    /// after asking for an address that has never been seen,
    PRESUMED_AT_FIRST = 3_000;
    /// and otherwise once the peers' connections are past saving.
    PRESUMED = 60_000;

    =>
    QUIET + TEST_TAKES < GONE && PROMISED < FIRST_PATIENCE && FIRST_PATIENCE < FIRST_HOLD;
    // An outage that all hosts share shows at the others before it convicts one.
    TEST_EVERY + TEST_TAKES + ASK_EVERY < CONVINCING;
    CONVINCING + TEST_TAKES < TEST_AGE && TEST_AGE + WELL_FOR < KEPT_FOR;
    2 * ASK_EVERY < SILENCE;
    // The hearing costs no time of its own, and outlasts loss that comes and goes.
    NEAR < HEARING && HEARING + LOOK_EVERY <= LOSING && LOSS_RETURNS < SILENCE;
    // A cut leaves 4 s for dialling through another entry, and a lost source 3 s for a takeover.
    TEST_EVERY + CONVINCING + CUT_OUTLASTED + 4_000 <= PROMISED && EXCUSED_FOR < CONVINCING;
    LONGEST_WITHOUT_SOURCE + 3_000 <= PROMISED;
    CHEAP_HOLD + CONVINCING + TEST_TAKES < PROMISED;
    // The back-off does not forget a fault while the lease goes round.
    3 * LONGEST_HOLD < APART;
}

/// The one back-off.
pub(crate) fn backed_off(first: Duration, doublings: usize) -> Duration {
    LONGEST_HOLD.min(first * (1 << doublings.min(16)))
}
