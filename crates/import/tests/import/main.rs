//! A real node's exports as they are, and damaged in every way.

mod damage;
mod envelope;
mod proofs;

use std::fs;

use anyhow::Result;
use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::constants::ChainHash;
use bitcoin::{Block, Txid};
use picket_channel::{Channel, Keys};
use picket_import::fixture::{self, Record};
use picket_import::{Census, Destination, Export, Past, Proved, proto, prove_funding, read_keys};
use tempfile::NamedTempFile;

const SEED: [u8; 32] = [7; 32];

fn destination() -> Destination {
    Destination::new(&[1; 32], "cluster", ChainHash::REGTEST)
}

/// All that an import is given, for a test to change. The node's key signs whatever comes of that.
#[derive(Clone)]
struct Move {
    keys: Vec<Record>,
    state: Vec<Record>,
    census: proto::Census,
}

impl Move {
    fn of_hub() -> Move {
        let [keys, state] =
            ["hub.keys", "hub.state"].map(|it| fixture::records(it, &destination()));
        Move { keys, state, census: fixture::census() }
    }

    fn open(&self, file: &NamedTempFile) -> Result<Export> {
        let to = destination();
        let secret = fixture::node_secret("hub", &to);
        let export = |records| fixture::seal(&fixture::sign(records, &secret), &to);
        let keys = read_keys(&export(&self.keys)[..], &to, Keys::from_seed(&SEED))?;
        fs::write(file, export(&self.state))?;
        Export::open(file.path(), &to, &keys)
    }

    /// Makes every proof, also those that the library leaves to its caller.
    fn prove(&self) -> Result<(Proved, Vec<Past>)> {
        let file = NamedTempFile::new()?;
        let export = self.open(&file)?;
        let census = Census::parse(&fixture::census_file(&self.census))?;
        let past: Vec<Past> = export.history().collect::<Result<_>>()?;
        let proved = export.prove(&census, u32::MAX)?;
        for channel in proved.channels.iter().map(|it| &it.channel) {
            prove_on_chain(channel)?;
            let last = past.iter().rev().find_map(|it| match it {
                Past::Revoked(it) if it.key == channel.key() => {
                    Some((it.commitments.end, it.secrets[1]))
                }
                _ => None,
            });
            let is_whole =
                last.unwrap_or_default() == (channel.remote_number(), channel.revocations_digest());
            anyhow::ensure!(is_whole, "the history does not lead to the state");
        }
        Ok((proved, past))
    }

    fn channels(&mut self) -> impl Iterator<Item = &mut proto::Channel> {
        self.state
            .iter_mut()
            .filter_map(|it| if let Record::Channel(it) = it { Some(it) } else { None })
    }
}

static CHAIN: std::sync::LazyLock<serde_json::Value> =
    std::sync::LazyLock::new(|| serde_json::from_slice(&fixture::bytes("chain.json")).unwrap());

fn prove_on_chain(channel: &Channel) -> Result<()> {
    let scid = channel.scid().unwrap();
    let block = CHAIN["blocks"][(scid.block().0 as usize).wrapping_sub(1)].as_str();
    let block = block.map(|hex| deserialize_hex::<Block>(hex).unwrap());
    let found = block.as_ref().and_then(|it| it.txdata.get((scid.0 >> 16 & 0xff_ffff) as usize));
    let txid: Option<Txid> = found.map(|it| it.compute_txid());
    Ok(prove_funding(channel, txid, found.and_then(|it| it.output.get(scid.0 as u16 as usize)))?)
}
