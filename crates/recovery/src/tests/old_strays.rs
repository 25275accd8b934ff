//! Strays that are older than the blocks which each new active reads.

use std::path::Path;

use picket_chain::{Quorum, Rpc};
use picket_channel::commitment::{funding_digest, with_signatures};
use picket_channel::curve;
use picket_onchain::deadlines::{FINAL, FORGET, FUNDING};

use super::*;
use crate::{Bookmarks, Strays};

/// A new active of the host with that `folder`. Returns what it finds to sweep, and the first block that
/// it reads.
fn take_over(server: &Server, list: &ChannelList, folder: &Path) -> (Vec<Transaction>, Height) {
    let url = picket_simchain::rpc_url(server.addresses()[0]).parse().unwrap();
    let endpoint = ChainEndpoint { url, credentials_file: None, ca_file: None };
    let (gate, _keeper) = Gate::detached();
    let source = Quorum::new(vec![Rpc::gated(endpoint, gate)], 1);
    let (keys, to, tip) = (keys(), to(), Height(server.client().tip().unwrap().height));
    let (mut recent, mut marks) = (Strays::new(list, &keys, &to, tip), Bookmarks::load(folder));
    recent.advance(&source, tip).unwrap();
    recent.mark(&mut marks);
    let mut whole = recent.older(&marks).unwrap_or(recent);
    let first = whole.first();
    while !whole.read(&source, tip, 500).unwrap() {
        whole.mark(&mut marks);
    }
    whole.mark(&mut marks);
    marks.save(list).unwrap();
    (whole.sweeps(tip, CHEAP), first)
}

fn is_recent(server: &Server, first: Height) -> bool {
    first.plus(FORGET + FINAL).0 >= server.client().tip().unwrap().height
}

#[test]
fn an_old_strays_close_is_found_by_each_active_until_it_is_swept_and_then_by_none() {
    let (server, folder, theirs) = (chain(10), tempfile::tempdir().unwrap(), [9; 32]);
    let (client, folder, (mut list, _)) = (server.client(), folder.path(), one_channel());
    let both = [keys(), Keys::from_seed(&theirs)].map(|it| it.channel(KEY));
    let Listed { funding, since, terms, .. } = &mut **list.channels.get_mut(&KEY).unwrap();
    funding.remote_key = both[1].public_keys().0;
    let funded = client.fund(vec![funding.output()]).unwrap();
    (funding.outpoint, *since) = (first_output(&funded), Height(10));
    let ours = paying(500_000, &to_remote_script(&terms.local.keys.payment));
    let mut close = spend(funding.outpoint, vec![ours]);
    close.input[0].sequence = Sequence(0x8000_0000);
    let [ours, theirs] = both.map(|it| curve::sign(funding_digest(funding, &close), &it.funding));
    let close = with_signatures(funding, close, ours, theirs);
    client.mine(FUNDING + 50).unwrap();
    // One host reads it while it is open, and the other never has.
    let other = tempfile::tempdir().unwrap();
    assert_eq!(take_over(&server, &list, other.path()).0, []);

    client.mine_with(vec![close]).unwrap();
    client.mine(2 * FORGET).unwrap();
    let (sweeps, first) = take_over(&server, &list, other.path());
    assert!(sweeps.len() == 1 && first > Height(FUNDING - FORGET));
    for _ in 0..2 {
        assert_eq!(take_over(&server, &list, folder).0, sweeps);
    }
    client.mine_with(sweeps).unwrap();
    client.mine(FORGET).unwrap();
    assert_eq!(take_over(&server, &list, folder).0, []);
    assert!(is_recent(&server, take_over(&server, &list, folder).1));
}

#[test]
fn the_blocks_since_a_stray_that_was_never_funded_are_read_once() {
    let (server, folder) = (chain(FUNDING + 50), tempfile::tempdir().unwrap());
    let (mut list, _) = one_channel();
    let mut first = |since| {
        list.channels.get_mut(&KEY).unwrap().since = Height(since);
        take_over(&server, &list, folder.path()).1
    };
    assert_eq!(first(30), Height(30 - FINAL));
    assert!(is_recent(&server, first(30)));
    assert_eq!(first(20), Height(20 - FINAL), "another copy names an earlier block");
}
