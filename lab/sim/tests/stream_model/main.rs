//! A model check of one connection through takeovers. It shares no code with `picket-transport`.
//!
//! Any segment that was ever sent may arrive at any later time, any number of times, or never. That
//! covers a relay's replay too. Any prefix of an instance's records may be all that commits. A frozen
//! predecessor may do all that an active does but commit, so nothing here rests on the lease.
//!
//! `MODEL_TAKEOVERS` sets the number of takeovers in a row, which is 2 by default.

mod promises;
mod protocol;
mod state;

use promises::*;
use protocol::{Flaw, Restore, World};
use state::Offer;
use state::Unit::{Part, Poison, Proof, Whole};
use stateright::{Checker, HasDiscoveries, Model};

/// A session that is offered on these terms from the start.
fn offered(design: Offer) -> World {
    World {
        flaw: None,
        design,
        start: design,
        input: &[Part, Whole, Whole],
        window: 2,
        forwards: 1,
        withdrawals: 0,
        takeovers: std::env::var("MODEL_TAKEOVERS").map_or(2, |count| count.parse().unwrap()),
        has_freezes: false,
        restore: None,
        has_timestamps: true,
        segments_linger: true,
    }
}

/// A message is larger than the peer's window.
fn narrow(design: Offer) -> World {
    World { input: &[Part, Part, Whole], window: 1, ..offered(design) }
}

/// A session begins on other terms.
fn from(start: Offer, design: Offer) -> World {
    World { start, input: &[Part, Whole], ..offered(design) }
}

fn with_freezes(world: World) -> World {
    World { has_freezes: true, input: &[Part, Whole], takeovers: world.takeovers - 1, ..world }
}

fn old(design: Offer, restore: Restore) -> World {
    let world = offered(design);
    World {
        restore: Some(restore),
        input: &[],
        forwards: 3,
        takeovers: world.takeovers - 1,
        ..world
    }
}

/// The promises that break.
fn broken(world: World) -> Vec<&'static str> {
    let checker = world.checker().spawn_bfs().join();
    println!("{} states in {world:?}", checker.unique_state_count());
    let mut found = checker.discoveries();
    assert!(found.remove(CARRIES_ON).is_some(), "{world:?} never gets as far as that");
    found.iter().for_each(|(name, path)| println!("{name}: {:?}", path.clone().into_actions()));
    let mut names = Vec::from_iter(found.into_keys());
    names.sort();
    names
}

#[track_caller]
fn assert_sound(world: World) {
    assert_eq!(broken(world), [""; 0]);
}

#[track_caller]
fn assert_breaks(world: World, flaw: Flaw, promise: &'static str) {
    let checker = World { flaw: Some(flaw), ..world }.checker();
    let checker = checker.finish_when(HasDiscoveries::AllOf([promise].into())).spawn_bfs().join();
    let path = checker.discovery(promise).unwrap_or_else(|| panic!("{flaw:?} goes unnoticed"));
    println!("{flaw:?}: {:?}", path.into_actions());
}

const DESIGNS: [Offer; 2] = [Offer::HeldRest, Offer::Stream];

#[test]
fn input_is_neither_lost_nor_repeated_nor_stuck() {
    for design in DESIGNS {
        assert_sound(offered(design));
        assert_sound(narrow(design));
        assert_breaks(offered(design), Flaw::AcksWhatIsProposed, ACKS_COMMITTED);
        assert_breaks(offered(design), Flaw::AcksWhatIsProposed, KEPT);
        assert_breaks(offered(design), Flaw::PositionWithoutItsInput, ONCE);
        assert_breaks(narrow(design), Flaw::LogsOnlyEffects, SETTLES);
    }
    assert_breaks(offered(Offer::Stream), Flaw::RawInputOutlivesItsEffect, ONCE);
    assert_breaks(offered(Offer::Stream), Flaw::EffectAheadOfItsPosition, ONCE);
    assert_breaks(narrow(Offer::HeldRest), Flaw::LogsInputOnlyWhileOffered, SETTLES);
}

#[test]
fn output_has_one_content_and_arrives() {
    for design in DESIGNS {
        assert_sound(with_freezes(offered(design)));
        assert_breaks(offered(design), Flaw::SendsWhatIsProposed, ONE_CONTENT);
    }
    assert_breaks(offered(Offer::Stream), Flaw::RemakesOtherBytes, ONE_CONTENT);
    assert_breaks(offered(Offer::Stream), Flaw::ForgetsOutputOnceSent, KEPT);
    assert_breaks(offered(Offer::Stream), Flaw::SendsBeforeTheVerdictCommits, KEPT);
}

#[test]
fn a_session_is_first_offered_with_all_that_was_acknowledged() {
    for design in DESIGNS {
        let world = from(Offer::None, design);
        assert_sound(world);
        assert_breaks(world, Flaw::OffersBeforeHolding, ACKS_COMMITTED);
        assert_breaks(world, Flaw::OffersWithAckedInputUnread, ACKS_COMMITTED);
    }
    assert_breaks(offered(Offer::HeldRest), Flaw::LetsGoBeforeTheStirCommits, ACKS_COMMITTED);
}

#[test]
fn a_stream_may_be_withdrawn_or_carry_unlogged_output() {
    let world = World { withdrawals: 1, ..from(Offer::Stream, Offer::Stream) };
    assert_sound(world);
    assert_breaks(world, Flaw::LetsGoBeforeTheStirCommits, ACKS_COMMITTED);
    let world = World { withdrawals: 1, forwards: 2, ..old(Offer::Stream, Restore::Disks) };
    assert_eq!(broken(world), [ONE_CONTENT]);
    assert_breaks(world, Flaw::OfferClearsATrial, NOTHING_NEW);
}

#[test]
fn the_level_may_rise_at_any_moment() {
    for design in DESIGNS {
        let world = from(Offer::Rest, design);
        assert_sound(world);
        assert_sound(World { forwards: 0, ..with_freezes(world) });
        assert_breaks(world, Flaw::TrustsARestOfLevelThree, ACKS_COMMITTED);
    }
}

#[test]
fn a_halt_and_a_crash_leave_their_input_to_be_judged_again() {
    for design in DESIGNS {
        let halting = World { input: &[Part, Whole, Proof], ..offered(design) };
        assert_sound(halting);
        assert_breaks(halting, Flaw::HaltLogsItsPosition, HALT_LOGS_NOTHING);
        assert_breaks(halting, Flaw::HaltLogsItsOutput, HALT_LOGS_NOTHING);
        let crashing = World { input: &[Part, Poison], ..offered(design) };
        assert_sound(crashing);
        assert_breaks(crashing, Flaw::ReadsBeforeLookingAtSuspects, CRASHES_ONCE);
    }
}

#[test]
fn an_old_store_that_gives_notice_reuses_no_place() {
    for design in DESIGNS {
        assert_sound(old(design, Restore::Noticed));
        assert_breaks(old(design, Restore::Noticed), Flaw::DoubtKeepsSessions, ONE_CONTENT);
    }
}

/// If all that the lost history sent was lost on its way too, nobody is left who knows of it. Only
/// then does a place get a second content.
#[test]
fn an_old_store_that_nobody_notices_is_exposed_by_the_peer() {
    for design in DESIGNS {
        let world = old(design, Restore::Disks);
        assert_eq!(broken(world), [ONE_CONTENT]);
        for flaw in [
            Flaw::NeedsNoEvidence,
            Flaw::AShorterAckIsEvidence,
            Flaw::IgnoresSacks,
            Flaw::IgnoresTheEcho,
            Flaw::TimestampsFollowFromTheLog,
        ] {
            assert_breaks(world, flaw, NOTHING_NEW);
        }
    }
    assert_breaks(old(Offer::Stream, Restore::Disks), Flaw::TakeoverClearsATrial, NOTHING_NEW);
}

#[test]
fn without_timestamps_evidence_rests_on_no_segment_outlasting_a_restore() {
    for design in DESIGNS {
        let lingering = World { has_timestamps: false, ..old(design, Restore::Disks) };
        assert_eq!(broken(lingering), [NOTHING_NEW, ONE_CONTENT]);
        let world = World { segments_linger: false, ..lingering };
        assert_eq!(broken(world), [ONE_CONTENT]);
        assert_breaks(world, Flaw::AReplayIsEvidence, NOTHING_NEW);
    }
}

#[test]
fn a_hot_successor_may_not_skip_the_wait() {
    let [disks, standby, active] =
        [Restore::Disks, Restore::StandbysMemory, Restore::ActivesMemory]
            .map(|it| old(Offer::Stream, it));
    assert_breaks(disks, Flaw::HotSkips, NOTHING_NEW);
    assert_eq!(broken(World { flaw: Some(Flaw::HotSkipsWhatWasCleared), ..disks }), [ONE_CONTENT]);
    assert_breaks(standby, Flaw::HotSkipsWhatWasCleared, NOTHING_NEW);
    assert_eq!(broken(standby), [ONE_CONTENT]);
    // No takeover happens, so no rule for successors helps.
    assert_eq!(broken(active), [NOTHING_NEW, ONE_CONTENT]);
}
