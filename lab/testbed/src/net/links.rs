//! Round trips and rates between the hosts.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::delay::Device;
use crate::Layout;
use crate::address::{BRIDGE, HOST_RANGE, host_address};
use crate::patience::Ticker;

pub(super) const DEVICE: &str = "links";
/// A link drops what would have to wait for longer.
const LONGEST_QUEUE: Duration = Duration::from_millis(100);

/// From one host to one other.
struct Link {
    delay: Duration,
    bits_per_s: f64,
    free_at: Instant,
}

impl Link {
    /// When a packet arrives, if it does.
    fn send(&mut self, now: Instant, bytes: usize) -> Option<Instant> {
        let start = Some(self.free_at.max(now)).filter(|start| *start <= now + LONGEST_QUEUE)?;
        self.free_at = start + Duration::from_secs_f64(8.0 * bytes as f64 / self.bits_per_s);
        Some(self.free_at + self.delay)
    }
}

pub(super) fn slow_down(layout: &Layout) -> Result<Ticker> {
    let selector = format!("iif {BRIDGE} from {HOST_RANGE} to {HOST_RANGE}");
    let device = Device::divert(DEVICE, 101, &[selector])?;
    let (mut links, bits_per_s) = (HashMap::new(), layout.bits_per_s.unwrap_or(f64::INFINITY));
    for from in layout.members().iter() {
        for to in layout.members().without(from).iter() {
            let (delay, free_at) = (layout.round_trip(from, to) / 2, Instant::now());
            let link = Link { delay, bits_per_s, free_at };
            links.insert([from, to].map(host_address), (link, device.lane()));
        }
    }
    device.read(move |ends, packet| {
        if let Some((link, lane)) = links.get_mut(&ends)
            && let Some(due) = link.send(Instant::now(), packet.len())
        {
            lane.send((due, packet.into())).ok();
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_leaves_at_the_links_rate_and_its_tail_is_dropped() {
        let (now, ms) = (Instant::now(), Duration::from_millis);
        let mut link = Link { delay: ms(5), bits_per_s: 200_000.0, free_at: now };
        let burst = [(); 4].map(|()| link.send(now, 1_000).map(|due| due - now));
        assert_eq!(burst, [Some(ms(45)), Some(ms(85)), Some(ms(125)), None]);
        assert_eq!(link.send(now + ms(500), 1_000), Some(now + ms(545)));
    }
}
