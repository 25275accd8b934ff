//! The instances' CPU time and memory, sampled from `/proc`.

use std::collections::HashMap;
use std::time::Duration;

use nix::unistd::Pid;

use super::process;
use crate::Usage;

#[derive(Default)]
pub(super) struct Meter {
    cpu_at_last_sample: HashMap<Pid, [Duration; 2]>,
    /// All of it, and the kernel's part.
    active_cpu: [Duration; 2],
    peak_rss_bytes: u64,
}

impl Meter {
    pub(super) fn sample(&mut self, instance: Pid, is_active: bool) {
        let Some((cpu, rss_bytes)) = process::usage(instance) else { return };
        let before = self.cpu_at_last_sample.insert(instance, cpu).unwrap_or_default();
        if is_active {
            for part in 0..2 {
                self.active_cpu[part] += cpu[part].saturating_sub(before[part]);
            }
        }
        self.peak_rss_bytes = self.peak_rss_bytes.max(rss_bytes);
    }

    pub(super) fn usage(&self) -> Usage {
        Usage {
            active_cpu: Some(self.active_cpu[0]),
            active_kernel_cpu: Some(self.active_cpu[1]),
            peak_rss_bytes: Some(self.peak_rss_bytes),
            ..Usage::default()
        }
    }
}
