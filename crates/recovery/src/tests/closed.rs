//! Channels that leave a host's list.

use std::thread::sleep;
use std::time::Duration;

use super::*;
use crate::{FILE_NAME, ListKeeper};

#[test]
fn a_channel_leaves_the_list_once_its_close_is_final() {
    let ((mut list, _), folder) = (one_channel(), tempfile::tempdir().unwrap());
    let path = folder.path().join(FILE_NAME);
    list.addresses.insert(list.channels[&KEY].peer, vec!["localhost:1".parse().unwrap()]);
    let (mut longer, closed) = (list.clone(), ChannelKey(6));
    longer.channels.insert(closed, listed(closed, OutPoint::null()));
    longer.save(&path, "cluster").unwrap();

    let keeper = ListKeeper::start(folder.path(), "cluster").unwrap();
    keeper.drop_closed(vec![closed, ChannelKey(7)]);
    let mut tries = (0..2_000).inspect(|_| sleep(Duration::from_millis(10)));
    assert!(tries.any(|_| {
        let mut saved = ChannelList::default();
        saved.merge_file(&path, "cluster").unwrap();
        saved == list
    }));
}
