//! Fetches blocks off the chain thread. A block may take minutes over a slow link, and meanwhile other
//! sources must be asked and claims must be made.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use bitcoin::Block;

use crate::source::{Job, Rpc};

/// How long the chain thread waits for a fetch that it has just begun, and for one that is late.
const FIRST_WAIT: Duration = Duration::from_secs(3);
const LATER_WAIT: Duration = Duration::from_millis(250);

/// Those that are late, by source and first height.
#[derive(Default)]
pub(crate) struct Fetches(HashMap<(String, u32), Receiver<Result<Vec<Block>>>>);

impl Fetches {
    /// As [`Rpc::blocks`]. If they are late it fails, and the next call for them takes the fetch up.
    pub fn blocks(&mut self, rpc: &Rpc, heights: RangeInclusive<u32>) -> Result<Vec<Block>> {
        let (url, first) = (rpc.url(), *heights.start());
        let late = self.0.remove(&(url.into(), first));
        let is_promising = late.is_none() && rpc.block_fault().is_none();
        let fetch = late.map_or_else(|| start(rpc.clone(), heights), Ok)?;
        fetch.recv_timeout(if is_promising { FIRST_WAIT } else { LATER_WAIT }).unwrap_or_else(
            |_| {
                self.0.insert((url.into(), first), fetch);
                bail!("{url} is slow to send block {first}")
            },
        )
    }
}

fn start(rpc: Rpc, heights: RangeInclusive<u32>) -> Result<Receiver<Result<Vec<Block>>>> {
    let (sender, fetch) = mpsc::channel();
    thread::Builder::new().name("chain-blocks".into()).spawn(move || {
        let _blamed = picket_suspects::blame(rpc.suspect());
        let blocks = rpc.blocks(heights);
        rpc.note(Job::Blocks, &blocks);
        sender.send(blocks).ok();
    })?;
    Ok(fetch)
}
