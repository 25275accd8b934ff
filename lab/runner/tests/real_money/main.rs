//! What real money needs: a sealed seed, a copy of the keys off the hosts, and mainnet's ceiling.

mod imported;
mod mainnet;
mod sealed;

use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use picket_lab::executable;
use picket_simchain::Client;
use tempfile::TempDir;

/// All that the operator keeps: a host's files without its data, and the recovery key.
struct Safe(TempDir);

impl Safe {
    fn of(config: &Path, recovery_key: &Path) -> Safe {
        let safe = TempDir::new().unwrap();
        let files = config.parent().unwrap().read_dir().unwrap().map(|it| it.unwrap().path());
        for file in files.chain([recovery_key.into()]).filter(|it| it.is_file()) {
            std::fs::copy(&file, safe.path().join(file.file_name().unwrap())).unwrap();
        }
        Safe(safe)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(executable("picket").unwrap());
        command.args(line.split(' ')).args(["--config", "picket.toml", "--key", "recovery.key"]);
        command.current_dir(&self.0);
        command
    }

    /// The command that the check says to run on a host.
    fn check(&self) -> String {
        let said = output(&mut self.command("seed check")).unwrap();
        said.trim().rsplit_once("picket ").unwrap().1.into()
    }
}

fn output(command: &mut Command) -> Result<String, String> {
    let (output, text) = (command.output().unwrap(), |bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn mine_until_done(recovery: &mut Command, chain: &Client) {
    let (mut running, last) = (recovery.spawn().unwrap(), chain.tip().unwrap().height + 600);
    while running.try_wait().unwrap().is_none() {
        assert!(chain.mine(1).unwrap().height < last, "the recovery does not end");
        sleep(Duration::from_millis(100));
    }
    assert!(running.wait().unwrap().success());
}
