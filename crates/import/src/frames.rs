//! The envelope of an export: its encryption, its header, the order of its records, and its end.

use std::io::{BufReader, ErrorKind, Read};

use age::stream::StreamReader;
use age::{DecryptError, Decryptor};
use anyhow::{Context, Result, anyhow, bail, ensure};
use picket_channel::{NodeId, curve};
use prost::Message;
use sha2::{Digest, Sha256};

use crate::proto::record::Record;
use crate::proto::{self, End, Header, Kind};
use crate::{Destination, fields};

pub(crate) const FIRST_LINE: &[u8; 16] = b"picket export 1\n";
const MAX_RECORD_BYTES: usize = 16 << 20;
const MAX_LENGTH_BYTES: usize = 10;

/// The records between an export's header and its end. None can be believed until the last has come.
pub(crate) struct Frames<R> {
    pub header: Header,
    pub tally: Tally,
    input: StreamReader<BufReader<R>>,
    /// The place of the last record's type among those that the kind allows.
    place: u8,
}

/// What the end must agree with.
pub(crate) struct Tally {
    pub records: u64,
    signed: Sha256,
    state: Sha256,
}

impl Tally {
    pub fn new() -> Tally {
        Tally { records: 0, signed: Sha256::new_with_prefix(FIRST_LINE), state: Sha256::new() }
    }

    pub fn add(&mut self, record: &Record, frame: &[u8]) {
        self.records += 1;
        self.signed.update(frame);
        if matches!(record, Record::Channel(_) | Record::Obstacle(_)) {
            self.state.update(frame);
        }
    }

    pub fn signed(&self) -> [u8; 32] {
        self.signed.clone().finalize().into()
    }

    pub fn digest(&self) -> [u8; 32] {
        self.state.clone().finalize().into()
    }
}

/// Refuses a file that does not begin with `line`, whose last word is a version.
pub(crate) fn check_first_line(start: &[u8], line: &[u8; 16], what: &str) -> Result<()> {
    ensure!(start.starts_with(&line[..14]), "it is not {what}");
    ensure!(start.starts_with(line), "it has another version; use this release's exporter");
    Ok(())
}

impl<R: Read> Frames<R> {
    pub fn open(input: R, destination: &Destination) -> Result<Self> {
        let input = Decryptor::new_buffered(BufReader::new(input))
            .and_then(|sealed| sealed.decrypt([&destination.identity as _].into_iter()))
            .map_err(|error| match error {
                DecryptError::NoMatchingKeys => anyhow!("it was written for another cluster"),
                other => anyhow!("it is not an export, or it is damaged: {other}"),
            })?;
        let mut frames = Frames { header: Header::default(), tally: Tally::new(), input, place: 0 };
        let mut line = Vec::new();
        frames.read_more(&mut line, FIRST_LINE.len())?;
        check_first_line(&line, FIRST_LINE, "an export")?;
        let Record::Header(header) = frames.read_record()? else { bail!("it has no header") };
        ensure!(header.cluster_id == destination.cluster_id, "it was written for another cluster");
        ensure!(
            header.genesis_hash == destination.chain_hash.as_bytes(),
            "it is of a node on another network"
        );
        Ok(Frames { header, ..frames })
    }

    pub fn node_id(&self) -> Result<NodeId> {
        fields::point(&self.header.node_id).context("the node's id")
    }

    /// The next record, or `None` at an end that proves all before it.
    pub fn next(&mut self) -> Result<Option<Record>> {
        let record = self.read_record()?;
        let place = match (self.header.kind(), &record) {
            (_, Record::End(end)) => return self.check_end(end).map(|()| None),
            (Kind::Keys, Record::NodeKey(_)) | (Kind::State, Record::Channel(_)) => 1,
            (Kind::Keys, Record::ChannelKeys(_)) | (Kind::State, Record::Obstacle(_)) => 2,
            (Kind::State, Record::Peer(_)) => 3,
            (Kind::State, Record::Node(_)) => 4,
            (Kind::State | Kind::History, Record::Revoked(_)) => 5,
            (Kind::State | Kind::History, Record::Paid(_)) => 6,
            _ => bail!("record {} does not belong in this kind of export", self.tally.records),
        };
        ensure!(place >= self.place, "record {} is out of order", self.tally.records);
        let is_single = matches!(record, Record::NodeKey(_) | Record::Node(_));
        self.place = place + u8::from(is_single);
        Ok(Some(record))
    }

    fn check_end(&mut self, end: &End) -> Result<()> {
        let signature = fields::signature(&end.signature).context("its end")?;
        ensure!(
            curve::verify(self.tally.signed(), &signature, &self.node_id()?.key()),
            "the node's key has not signed it as it stands"
        );
        ensure!(
            end.records == self.tally.records && end.digest == self.tally.digest(),
            "its end does not agree with its records"
        );
        ensure!(self.input.read(&mut [0]).context("it is damaged")? == 0, "more follows its end");
        Ok(())
    }

    fn read_record(&mut self) -> Result<Record> {
        let (mut frame, number) = (Vec::new(), self.tally.records + 1);
        while frame.len() < MAX_LENGTH_BYTES && frame.last().is_none_or(|byte| byte & 0x80 != 0) {
            self.read_more(&mut frame, 1)?;
        }
        let length = prost::decode_length_delimiter(&frame[..]).unwrap_or(usize::MAX);
        ensure!(length <= MAX_RECORD_BYTES, "record {number} is larger than 16 MiB");
        self.read_more(&mut frame, length)?;
        let whole = proto::Record::decode_length_delimited(&frame[..])
            .with_context(|| format!("record {number} is damaged"))?;
        // Decoding skips a field that it does not know, and that one might matter.
        let is_known = whole.encoded_len() == length;
        let record = whole.record.filter(|_| is_known).with_context(|| {
            format!("record {number} holds something unknown; use this release's exporter")
        })?;
        if !matches!(record, Record::End(_)) {
            self.tally.add(&record, &frame);
        }
        Ok(record)
    }

    fn read_more(&mut self, buffer: &mut Vec<u8>, bytes: usize) -> Result<()> {
        let start = buffer.len();
        buffer.resize(start + bytes, 0);
        self.input.read_exact(&mut buffer[start..]).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => anyhow!("it is cut short"),
            _ => anyhow!("it is damaged or cut short: {error}"),
        })
    }
}
