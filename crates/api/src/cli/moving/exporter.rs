//! Runs the exporter, which alone touches LND's database.

use std::ffi::OsString;
use std::io::{Read, Seek, Write};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use picket_config::Config;
use picket_import::proto::{Receipt, Request};
use picket_import::read_receipt;
use prost::Message;
use tempfile::NamedTempFile;

const MAX_RECEIPT_BYTES: u64 = 4096;

#[derive(clap::Args)]
pub struct Exporter {
    /// How to run the exporter, such as `ssh lnd-host picket-lnd-export --lnddir /var/lib/lnd`
    #[arg(last = true, required = true, value_name = "EXPORTER")]
    words: Vec<OsString>,
}

impl Exporter {
    /// Returns what it printed, as a file in `folder` that only its owner can read.
    pub fn run(
        &self,
        config: &Config,
        verb: &str,
        mut request: Request,
        folder: &Path,
    ) -> Result<NamedTempFile> {
        let destination = config.destination()?;
        request.recipient = destination.recipient().to_string();
        request.cluster_id = destination.cluster_id;
        let mut input = tempfile::tempfile()?;
        input.write_all(&request.encode_to_vec())?;
        input.rewind()?;
        let output = NamedTempFile::with_prefix_in("picket-import-", folder)
            .with_context(|| format!("cannot write in {}", folder.display()))?;
        let (program, arguments) = self.words.split_first().expect("they are required");
        let mut command = Command::new(program);
        let status =
            command.args(arguments).arg(verb).stdin(input).stdout(output.reopen()?).status();
        let status = status.with_context(|| format!("cannot run {}", program.display()))?;
        ensure!(status.success(), "the exporter's `{verb}` failed ({status})");
        Ok(output)
    }

    /// The same, on the database of the node whose keys are imported.
    pub fn ask(&self, config: &Config, verb: &str, request: Request) -> Result<NamedTempFile> {
        let keys = config.keys()?;
        ensure!(keys.imported_digest().is_some(), "run `picket import keys` first");
        let request = Request { node_id: keys.node_id().0.into(), ..request };
        self.run(config, verb, request, &std::env::temp_dir())
    }

    /// Runs a verb that ends with a receipt. Returns that as it came, and what it says.
    pub fn receipt(
        &self,
        config: &Config,
        verb: &str,
        request: Request,
    ) -> Result<(Vec<u8>, Receipt)> {
        let (challenge, mut bytes) = (rand::random::<[u8; 16]>(), Vec::new());
        let output = self.ask(config, verb, Request { challenge: challenge.into(), ..request })?;
        output.take(MAX_RECEIPT_BYTES).read_to_end(&mut bytes)?;
        let receipt = read_receipt(&bytes, &config.destination()?, &config.keys()?)?;
        ensure!(receipt.challenge == challenge, "the exporter gave an old receipt");
        Ok((bytes, receipt))
    }
}
