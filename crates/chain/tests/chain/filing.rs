//! Final closes leave the state for the history.

use picket_chain::{Close, final_closes};
use picket_channel::ChannelKey;
use picket_history::{Archive, Change, Entry, Error, History, OtherHosts};
use picket_onchain::deadlines::REORG;

use crate::host::{Host, KEY};
use crate::world::{PEER, US, World, eventually};

/// The variant of the record that logs a close.
const PROGRESSED: u8 = 4;

/// Has a successor find so many copies of the close that this returns.
fn log_final_closes(host: &mut Host, count: u64) -> Close {
    host.crash();
    let close = Close { is_resolved: true, ..picket_golden::value(&[]) };
    let record = |key| postcard::to_stdvec(&(PROGRESSED, ChannelKey(key), &close)).unwrap();
    host.ties.log.lock().extend((0..count).map(record));
    host.take_over();
    close
}

#[test]
fn a_close_is_filed_only_once_no_reorganisation_can_reach_its_last_sweep() {
    let mut world = World::open(true);
    let theirs = world.commitment_of(PEER);
    world.hosts[PEER].crash();
    world.chain.mine_with(vec![theirs]).unwrap();
    eventually("the close to be resolved", || {
        world.mine(30);
        world.settle();
        world.hosts[US].closes().get(&KEY)?.is_resolved.then_some(())
    });
    let last_sweep = world.hosts[US].service().with_state(|state| {
        state.trail(KEY).unwrap().spends.values().map(|spend| spend.height).max().unwrap()
    });
    world.mine_to(last_sweep.plus(REORG - 1));
    world.settle();
    let closes = world.hosts[US].closes();
    assert!(world.hosts[US].ties.filed.lock().is_empty());
    world.mine(1);
    world.until("its filing", |world| *world.hosts[US].ties.filed.lock() == closes);
    assert!(world.hosts[US].service().with_state(|state| state.closes().is_empty()));
}

#[test]
fn half_a_million_closes_leave_the_image_as_it_was() {
    let mut world = World::new(false);
    let host = &mut world.hosts[US];
    host.service().wait_for_review();
    let bytes = host.service().checkpoint();
    let close = log_final_closes(host, 500_000);
    (0..500).for_each(|_| host.service().wait_for_review());
    assert_eq!(host.service().checkpoint(), bytes);
    assert_eq!(host.closes().values().filter(|it| **it == close).count(), 500_000);
}

struct NoHosts;

impl OtherHosts for NoHosts {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = std::io::Result<Vec<u8>>> + '_> {
        Box::new(std::iter::empty())
    }
}

#[test]
fn a_lost_segment_fails_the_list_of_closes_until_it_is_written_off() {
    let (folder, mut history) = (tempfile::tempdir().unwrap(), Some(History::default()));
    let archive = Archive::new(folder.path().into(), Box::new(NoHosts));
    let mut after = |changes: Vec<Change>| {
        changes.into_iter().for_each(|change| History::apply(&mut history, change));
        history.clone().unwrap()
    };
    let filler = Change::Add(Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] });
    let lost = after(vec![filler, Change::Saved(1)]);
    assert!(matches!(final_closes(&archive, &lost, |_| true), Err(Error::Lost(1))));
    let written_off = after(archive.write_off(&lost, 0, |_| 0).unwrap().changes());
    assert!(final_closes(&archive, &written_off, |_| true).unwrap().is_empty());
}

#[test]
fn the_reason_for_a_close_outlasts_a_checkpoint_and_is_filed_with_it() {
    let mut world = World::open(false);
    world.hosts[US].force_close();
    world.hosts[US].service().send(picket_onchain::ToChain::Explain(KEY, "é".repeat(60_000)));
    world.confirm(world.funding);
    world.hosts[US].take_over_from_a_checkpoint();
    eventually("the close to be filed", || {
        world.mine(50);
        world.settle();
        assert_eq!(world.hosts[US].closes()[&KEY].reason, "é".repeat(200));
        world.hosts[US].ties.filed.lock().contains_key(&KEY).then_some(())
    });
}
