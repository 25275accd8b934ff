//! Finalizes a caller's PSBT in a process of its own. The library panics on some valid scripts, and
//! takes twice as long for each level of others.

use std::io::{Read, Write, stdin, stdout};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::{Psbt, Transaction};

const WITHIN: Duration = Duration::from_secs(4);
/// The exit status with which the output is a reason, and no transaction.
const REFUSED: i32 = 3;

/// [`picket_chain::transaction_of`], which fails only this call whatever `psbt` holds.
pub fn transaction_of(psbt: Psbt) -> Result<Transaction> {
    if psbt.inputs.iter().all(|input| input.final_script_witness.is_some()) {
        return picket_chain::transaction_of(psbt);
    }
    let mut command = Command::new("/proc/self/exe");
    command.arg0("picket").arg("finalize-psbt");
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn();
    let mut child = child.context("cannot start the process that finalizes a PSBT")?;
    // If the child has ended, its status says so.
    child.stdin.take().expect("it is piped").write_all(&psbt.serialize()).ok();
    let output = child.wait_with_output()?;
    match output.status.code() {
        Some(0) => Ok(deserialize(&output.stdout)?),
        Some(REFUSED) => bail!("{}", String::from_utf8_lossy(&output.stdout)),
        _ => bail!(
            "the node cannot finalize this PSBT, and has done nothing with it. Have your wallet \
             finalize it, as `bitcoin-cli finalizepsbt` does, and give the result without broadcasting it"
        ),
    }
}

/// The child's side.
pub fn run() -> Result<()> {
    std::thread::spawn(|| {
        std::thread::sleep(WITHIN);
        std::process::exit(1)
    });
    let mut psbt = Vec::new();
    stdin().read_to_end(&mut psbt)?;
    let (output, status) = match picket_chain::transaction_of(Psbt::deserialize(&psbt)?) {
        Ok(tx) => (serialize(&tx), 0),
        Err(reason) => (reason.to_string().into_bytes(), REFUSED),
    };
    stdout().write_all(&output).and_then(|()| stdout().flush())?;
    std::process::exit(status)
}
