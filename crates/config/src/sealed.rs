//! The sealed seed: an age file that opens with the hosts' key, and with a recovery key that no host has.

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;
use std::{env, fmt, fs, io, thread};

use age::armor::{ArmoredWriter, Format};
use age::pq::{Identity, Recipient};
use age::secrecy::ExposeSecret;
use age::{DecryptError, Encryptor};
use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::hashes::{Hash, sha256};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{Pid, setsid};

use crate::init::write_private;
use crate::{Config, Seed, author};

/// The name of the systemd credential that holds the hosts' key.
pub const CREDENTIAL: &str = "picket.unseal";
pub(crate) const KEY_FILES: [&str; 3] = ["unseal.key", "recovery.key", "recovery.pub"];
const COMMAND_WITHIN: Duration = Duration::from_secs(20);
const MAX_KEY_BYTES: u64 = 64 << 10;

/// The host has no key that opens its seed. That may pass, as when a key service is away.
#[derive(Debug)]
pub struct Sealed;

impl fmt::Display for Sealed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("cannot unseal the seed")
    }
}

/// The two public keys to which a seed is sealed.
pub(crate) struct Seal {
    pub hosts: Recipient,
    pub recovery: Recipient,
}

impl Seal {
    /// Draws both keys, and writes [`KEY_FILES`] into `folder`.
    pub fn generate(folder: &Path) -> Result<Seal> {
        let paths = KEY_FILES.map(|name| folder.join(name));
        if let Some(taken) = paths.iter().find(|path| path.exists()) {
            anyhow::bail!("{} exists, and may open a seed; give another --out", taken.display());
        }
        let keys = [Identity::generate(), Identity::generate()];
        for (path, key) in paths.iter().zip(&keys) {
            write_private(path, format!("{}\n", key.to_string().expose_secret()))?;
        }
        let [hosts, recovery] = keys.map(|key| key.to_public());
        write_private(&paths[2], format!("{recovery}\n"))?;
        Ok(Seal { hosts, recovery })
    }

    /// The text of the sealed file. Decrypted, that is a plain seed's file.
    pub fn close(&self, seed: &Seed) -> Result<String> {
        let text = format!("{}\n{}\n", hex::encode(seed.expose()), recovery_line(&self.recovery));
        let to = Encryptor::with_recipients([&self.hosts as _, &self.recovery as _].into_iter())?;
        let mut file =
            to.wrap_output(ArmoredWriter::wrap_output(Vec::new(), Format::AsciiArmor)?)?;
        io::Write::write_all(&mut file, text.as_bytes())?;
        Ok(String::from_utf8(file.finish()?.finish()?)?)
    }
}

/// The comment by which a sealed seed tells its recovery key from the hosts'.
pub(crate) fn recovery_line(key: &Recipient) -> String {
    format!("# recovery key {}", sha256::Hash::hash(key.to_string().as_bytes()))
}

pub(crate) fn is_sealed(text: &str) -> bool {
    text.starts_with("-----BEGIN AGE ENCRYPTED FILE-----")
}

pub(crate) fn open(text: &str, key: &Identity) -> Result<String> {
    let opened = age::decrypt(key, text.as_bytes()).map_err(|error| match error {
        DecryptError::NoMatchingKeys => anyhow!("it was not sealed with that key"),
        other => anyhow!("its file is damaged: {other}"),
    })?;
    Ok(String::from_utf8_lossy(&opened).into_owned())
}

/// The first line that is neither empty nor a comment.
pub(crate) fn first_value(text: &str) -> &str {
    let mut lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    lines.find(|line| !line.is_empty() && !line.starts_with('#')).unwrap_or_default()
}

fn read_short(input: impl Read) -> io::Result<String> {
    io::read_to_string(input.take(MAX_KEY_BYTES))
}

fn read_file(path: &Path) -> Result<String> {
    let text = fs::File::open(path).and_then(read_short);
    text.with_context(|| format!("cannot read {}", path.display()))
}

fn parse_key(text: &str, source: impl fmt::Display) -> Result<Identity> {
    let key = first_value(text).parse();
    key.map_err(|_| anyhow!("{source} must be one line that begins with AGE-SECRET-KEY-PQ-1"))
}

pub(crate) fn read_key(path: &Path) -> Result<Identity> {
    parse_key(&read_file(path)?, path.display())
}

pub(crate) fn read_public_key(path: &Path) -> Result<Recipient> {
    let key = first_value(&read_file(path)?).parse();
    key.map_err(|_| anyhow!("{} is no recovery.pub, which begins with age1pq1", path.display()))
}

/// The key that this host is given.
pub(crate) fn hosts_key(config: &Config) -> Result<Identity> {
    given_key(&config.files.unseal_command, &config.path)
}

/// `text`, sealed to a new key, which is written to `path`.
pub(crate) fn close_with_new_key(text: &str, path: &Path) -> Result<String> {
    ensure!(!path.exists(), "{} exists, and may be in use; give another --out", path.display());
    let key = Identity::generate();
    write_private(path, format!("{}\n", key.to_string().expose_secret()))?;
    Ok(age::encrypt_and_armor(&key.to_public(), text.as_bytes())?)
}

/// The key that a machine with these `settings` is given.
pub(crate) fn given_key(unseal_command: &[String], settings: &Path) -> Result<Identity> {
    if let [program, arguments @ ..] = unseal_command {
        let mut command = Command::new(program);
        author::demote(&mut command, settings).context("cannot run `files.unseal_command`")?;
        let output = run(command.args(arguments), COMMAND_WITHIN);
        let output = output.context("`files.unseal_command` failed")?;
        return parse_key(&output, "the output of `files.unseal_command`");
    }
    let folder = env::var_os("CREDENTIALS_DIRECTORY").map(PathBuf::from).with_context(|| {
        format!("there is no systemd credential {CREDENTIAL}, and no `files.unseal_command`")
    })?;
    read_key(&folder.join(CREDENTIAL))
}

fn run(command: &mut Command, within: Duration) -> Result<String> {
    // In a session of its own, it cannot type into the caller's terminal.
    // SAFETY: it makes one system call.
    unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
    let (group, (report, reports)) = (Pid::from_raw(child.id().try_into()?), mpsc::channel());
    thread::spawn(move || {
        let output = read_short(child.stdout.take().expect("it is piped"));
        report.send((output, child.wait()))
    });
    let (output, status) = reports.recv_timeout(within).map_err(|_| {
        _ = killpg(group, Signal::SIGKILL);
        anyhow!("it took over {within:?}")
    })?;
    let status = status?;
    ensure!(status.success(), "{status}");
    Ok(output?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_that_hangs_is_given_up_even_if_its_child_holds_the_pipe() {
        let mut command = Command::new("sh");
        let outcome = run(command.args(["-c", "sleep 600 & wait"]), Duration::from_millis(50));
        assert_eq!(outcome.unwrap_err().to_string(), "it took over 50ms");
    }
}
