//! Runs the system's tools.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Runs `command` to its end with `input` as its standard input, and returns its standard output.
pub(crate) fn run(command: &mut Command, input: &str) -> Result<String> {
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.spawn().with_context(|| format!("cannot start {command:?}"))?;
    let written = child.stdin.take().expect("stdin is piped").write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{command:?} failed ({}): {}",
        output.status,
        complaint.trim()
    );
    written?;
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Runs `ip` commands, one a line, in the calling thread's network namespace.
pub(crate) fn ip(commands: &str) -> Result<()> {
    run(Command::new("ip").args(["-batch", "-"]), commands)
        .context("cannot set up the lab's network, which needs the package iproute2")?;
    Ok(())
}

/// Runs an `nft` script in the calling thread's network namespace, and returns what it printed.
pub(crate) fn nft(script: &str) -> Result<String> {
    run(Command::new("nft").args(["-f", "-"]), script)
        .context("cannot filter packets, which needs the package nftables")
}

/// Writes a program into `folder` that prints the `unseal.key` beside it.
pub fn key_service(folder: &Path) -> Result<PathBuf> {
    let program = folder.join("key-service");
    let script = "#!/bin/sh\nexec cat \"${0%/*}/unseal.key\"\n";
    run(Command::new("install").args(["-D", "/dev/stdin"]).arg(&program), script)?;
    Ok(program)
}
