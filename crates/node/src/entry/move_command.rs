//! Runs the operator's command that moves the routed address.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use picket_entry::Request;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio::process::Command;
use tokio::select;
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(5);
const HUNG_AFTER: Duration = Duration::from_secs(15);
/// Once the move is proved, a command may only be waiting for a cloud's report, and a repeat may
/// take the address away again. So it gets this much longer, and only so many more tries.
const GRACE_ONCE_PROVEN: Duration = Duration::from_secs(105);
const REPEATS_ONCE_PROVEN: u32 = 5;
/// The wait after a command has failed. It doubles, up to the wait after one that has succeeded.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const REPEAT_AFTER: Duration = Duration::from_secs(10);
/// A longer line of output is logged in parts.
const LINE_BYTES: u64 = 4_096;

/// A packet may arrive after the first of the command's steps, so only a withdrawal stops it.
pub async fn keep(mut command: Command, request: impl Fn() -> Request) {
    loop {
        let work = async {
            until(|| request() == Request::Move).await;
            repeat(&mut command, || request() == Request::Keep).await;
        };
        during(|| request() != Request::Withdraw, work).await;
    }
}

/// Waits until `is_wanted`, and then runs `work` for as long as that holds.
pub async fn during(is_wanted: impl Fn() -> bool, work: impl Future<Output = ()>) {
    until(&is_wanted).await;
    select! {
        () = work => {}
        () = until(|| !is_wanted()) => {}
    }
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(LOOK_EVERY).await;
    }
}

/// Ends once the command has succeeded, and a packet has proved the move.
async fn repeat(command: &mut Command, is_proven: impl Fn() -> bool) {
    let (mut retry, mut repeats) = (FIRST_RETRY, 0);
    loop {
        if let Err(error) = run(command, &is_proven).await {
            repeats += u32::from(is_proven());
            if repeats > REPEATS_ONCE_PROVEN {
                return tracing::error!(
                    "`entry.move_command` keeps failing, though packets arrive: {error:#}"
                );
            }
            tracing::error!("`entry.move_command` failed, and is tried again: {error:#}");
            sleep(retry).await;
            retry = REPEAT_AFTER.min(2 * retry);
        } else if timeout(REPEAT_AFTER, until(&is_proven)).await.is_ok() {
            return;
        }
    }
}

async fn run(command: &mut Command, is_proven: impl Fn() -> bool) -> Result<()> {
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.process_group(0).spawn().context("cannot run it")?;
    let group = Group(Pid::from_raw(child.id().context("it has no id")?.try_into()?));
    tokio::spawn(log(child.stdout.take().expect("it is piped")));
    tokio::spawn(log(child.stderr.take().expect("it is piped")));
    let hung = async {
        sleep(HUNG_AFTER).await;
        _ = timeout(GRACE_ONCE_PROVEN, until(|| !is_proven())).await;
    };
    let status = select! {
        status = child.wait() => status?,
        () = hung => bail!("it hung, and was killed"),
    };
    std::mem::forget(group);
    ensure!(status.success(), "{status}");
    Ok(())
}

/// Through the log's queue, so that the command does not depend on the log's reader.
async fn log(output: impl AsyncRead + Unpin) {
    let (mut output, mut line) = (BufReader::new(output), Vec::new());
    while let Ok(1..) = (&mut output).take(LINE_BYTES).read_until(b'\n', &mut line).await {
        tracing::info!(line = ?String::from_utf8_lossy(line.trim_ascii_end()), "`entry.move_command` says");
        line.clear();
    }
}

/// Kills a command that is given up, with all that it has started. It could otherwise take the address
/// from the next host.
struct Group(Pid);

impl Drop for Group {
    fn drop(&mut self) {
        _ = killpg(self.0, Signal::SIGKILL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether `script` makes the file `done`, if the request becomes `next` once it has made `begun`.
    async fn finishes_within(seconds: u64, script: &str, next: Request) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let (mut command, has) = (Command::new("sh"), |name| folder.path().join(name).exists());
        command.args(["-c", script]).current_dir(folder.path());
        // As when the log's reader has gone.
        command.stdout(std::io::pipe().unwrap().1);
        select! {
            () = keep(command, || if has("begun") { next } else { Request::Move }) => false,
            waited = timeout(Duration::from_secs(seconds), until(|| has("done"))) => waited.is_ok(),
        }
    }

    #[tokio::test]
    async fn a_proof_of_the_move_lets_the_command_finish() {
        assert!(finishes_within(10, "touch begun; sleep 0.5; touch done", Request::Keep).await);
    }

    #[tokio::test]
    async fn one_that_fails_after_the_proof_is_repeated() {
        let script = "if [ -e begun ]; then touch done; fi; touch begun; false";
        assert!(finishes_within(10, script, Request::Keep).await);
    }

    #[tokio::test]
    async fn a_slow_one_is_not_taken_for_hung_once_the_move_is_proved() {
        assert!(finishes_within(30, "touch begun; sleep 16; touch done", Request::Keep).await);
    }

    #[tokio::test]
    async fn a_withdrawal_kills_it() {
        assert!(!finishes_within(4, "touch begun; sleep 3; touch done", Request::Withdraw).await);
    }

    #[tokio::test]
    async fn it_may_print_anything_while_nobody_reads_the_log() {
        let script = "set -e; head -c 300000 /dev/urandom; touch done";
        assert!(finishes_within(10, script, Request::Keep).await);
    }
}
