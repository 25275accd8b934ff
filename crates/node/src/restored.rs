//! A virtual machine that is restored from a snapshot counts as having lost power.
//!
//! Its memory is as old as its disk, and must vouch for nothing. So a parent that learns of it ends at
//! once, which has the kernel kill its child, and the service starts afresh. Linux keeps the hypervisor's
//! generation id to itself, and shows a change only by a line in its log.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Seek, SeekFrom};
use std::time::Duration;
use std::{env, io, thread};

use picket_config::KERNEL_LOG;

/// A notice of the kernel's own facility, which no process can write.
const PRIORITY: &str = "5,";
const MESSAGE: &str = "random: crng reseeded due to virtual machine fork";
const EXIT_RESTORED: i32 = 75;
/// The child runs meanwhile, so nothing waits for a log that is stalled.
const LAST_LINE_WITHIN: Duration = Duration::from_millis(1);

/// Call it before the first child starts.
pub fn watch() {
    let Some(path) = env::var_os(KERNEL_LOG) else { return };
    if picket_config::lacks_generation_id() {
        tracing::warn!(
            "this may be a virtual machine that has no generation id, or its kernel lacks CONFIG_VMGENID, so a \
             revert to a snapshot goes unnoticed and can lose a write"
        );
    }
    let warn = |error: io::Error| {
        tracing::warn!(%error, "cannot read {KERNEL_LOG}, so a restored virtual machine goes unnoticed");
    };
    let wait = move |log| match await_restore(BufReader::new(log)) {
        Ok(()) => end(),
        Err(error) => warn(error),
    };
    match File::open(path).and_then(skip_past) {
        Ok(log) => drop(thread::spawn(move || wait(log))),
        Err(error) => warn(error),
    }
}

fn skip_past(mut log: File) -> io::Result<File> {
    match log.seek(SeekFrom::End(0)) {
        Err(error) if error.kind() != ErrorKind::NotSeekable => Err(error),
        _ => Ok(log),
    }
}

fn await_restore(log: impl BufRead) -> io::Result<()> {
    let is_restore = |(fields, text): (&str, &str)| fields.starts_with(PRIORITY) && text == MESSAGE;
    for line in log.lines() {
        match line {
            Ok(line) if line.split_once(';').is_some_and(is_restore) => return Ok(()),
            // A broken pipe only says that unread lines were overwritten.
            Err(error) if error.kind() != ErrorKind::BrokenPipe => return Err(error),
            _ => {}
        }
    }
    Err(ErrorKind::UnexpectedEof.into())
}

fn end() -> ! {
    tracing::error!("this virtual machine was restored or cloned; ending as in a power loss");
    thread::sleep(LAST_LINE_WITHIN);
    signal_hook::low_level::exit(EXIT_RESTORED)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_kernels_own_line_counts() {
        let others = format!("13,1,9,-;{MESSAGE}\n5,2,9,-;audit: name=;{MESSAGE}\n DEVICE=n8\n");
        assert!(await_restore(others.as_bytes()).is_err());
        assert!(await_restore(format!("{others}5,3,9,-,caller=T7;{MESSAGE}\n").as_bytes()).is_ok());
    }
}
