//! Writes an old era's forwards to Parquet, so that the log can let go of their runs.
//!
//! The files are the operator's. No query reads them, and no host copies them.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use parquet::basic::Encoding;
use parquet::column::reader::get_typed_column_reader;
use parquet::data_type::Int64Type;
use parquet::file::properties::WriterProperties;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use ring::digest::{Context, Digest, SHA256};

use crate::run::{Label, Span, TableId};
use crate::tables::ledger::Forwards;
use crate::{Archive, Change, ERA_SEGMENTS, Error, Folded, Forward, History, Part, Standing};

/// The columns have the names of LND's `ForwardingEvent`.
const SCHEMA: &str = "message forward {
    required int64 time (TIMESTAMP(MILLIS, true));
    required int64 chan_id_in (UINT_64);
    required int64 chan_id_out (UINT_64);
    required int64 amt_out_msat (UINT_64);
    required int64 fee_msat (UINT_64);
}";
const GROUP_ROWS: usize = 1 << 17;

impl Label {
    /// The name of the file that the forwards of its segments are archived in.
    pub(crate) fn archive_name(&self) -> String {
        format!("forwards-{:06}.parquet", self.last.div_ceil(ERA_SEGMENTS))
    }
}

impl Folded<'_> {
    /// The runs of the first era after segment `archived`, if it is whole and all from before `unix_ms`.
    fn era_to_archive(&self, archived: u64, unix_ms: u64) -> Option<&[Part]> {
        let parts = self.parts(TableId::Forwards);
        let parts = parts.rsplit(|part| part.run.label.last <= archived).next()?;
        let end = parts.iter().position(|part| part.run.label.last.is_multiple_of(ERA_SEGMENTS))?;
        let is_old = |part: &Part| {
            part.run.span::<Forwards>().is_none_or(|it| it.sums.unix_ms.latest < unix_ms)
        };
        parts[..=end].iter().all(is_old).then_some(&parts[..=end])
    }
}

impl History {
    /// The forwards of the segments up to this one have left.
    pub fn archived(&self) -> u64 {
        self.folding.as_ref().map_or(0, |folding| folding.archived)
    }

    /// Lets go of the next era's forwards, if each host has [archived](Archive::archive_era) that far.
    pub fn next_archived(&self, hosts: [Option<u64>; 3]) -> Option<Change> {
        // The eras of a manifest that is written off go together.
        let next = hosts[0].filter(|next| *next > self.archived())?;
        (hosts == [Some(next); 3]).then_some(Change::Archived(next))
    }
}

impl Archive {
    /// Writes the oldest era's forwards to a file in `folder`, if all are from before that time, and gives
    /// its last segment. The file gets its name once it is synced and has been read back.
    pub fn archive_era(
        &self,
        history: &History,
        before_unix_ms: u64,
        folder: &Path,
    ) -> Result<Option<u64>, Error> {
        let folded = self.folded(history)?;
        let Some(parts) = folded.era_to_archive(history.archived(), before_unix_ms) else {
            return Ok(None);
        };
        let path = folder.join(parts[0].run.label.archive_name());
        let last = parts.last().map(|part| part.run.label.last);
        if parts.iter().any(|part| part.standing == Standing::WrittenOff) && path.exists() {
            // It may be from before the loss, and the last copy.
            return Ok(last);
        }
        let (draft, failed) =
            (folder.join(".draft"), |source| Error::Disk { path: path.clone(), source });
        fs::create_dir_all(folder).map_err(failed)?;
        let rows =
            parts.iter().flat_map(|part| folded.scan(part, false, |_: &Span<Forwards>| true));
        let written = rows.process_results(|rows| write(&draft, rows.map(|row| row.1)));
        let kept = written
            .and_then(|digest| digest.and_then(|it| keep(&draft, it, &path)).map_err(failed));
        kept.inspect_err(|_| _ = fs::remove_file(&draft))?;
        Ok(last)
    }
}

/// It gives a digest of the values, in the file's order.
fn write(path: &Path, forwards: impl Iterator<Item = Forward>) -> io::Result<Digest> {
    let properties = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_encoding(Encoding::DELTA_BINARY_PACKED)
        .set_column_dictionary_enabled("chan_id_in".into(), true)
        .set_column_dictionary_enabled("chan_id_out".into(), true);
    let (file, schema) = (File::create(path)?, Arc::new(parse_message_type(SCHEMA)?));
    let mut writer = SerializedFileWriter::new(&file, schema, properties.build().into())?;
    let mut digest = Context::new(&SHA256);
    let rows = forwards
        .map(|it| [it.unix_ms, it.incoming_scid, it.outgoing_scid, it.amount_msat, it.fee_msat]);
    for rows in rows.chunks(GROUP_ROWS).into_iter().map(Vec::from_iter) {
        let mut group = writer.next_row_group()?;
        for place in 0.. {
            let Some(mut column) = group.next_column()? else { break };
            let values = Vec::from_iter(rows.iter().map(|row| row[place].cast_signed()));
            add(&mut digest, &values);
            column.typed::<Int64Type>().write_batch(&values, None, None)?;
            column.close()?;
        }
        group.close()?;
        // One large sync would hold up the store's.
        file.sync_data()?;
    }
    writer.close()?;
    file.sync_all()?;
    Ok(digest.finish())
}

fn keep(draft: &Path, written: Digest, path: &Path) -> io::Result<()> {
    let (reader, mut digest) =
        (SerializedFileReader::new(File::open(draft)?)?, Context::new(&SHA256));
    for group in 0..reader.num_row_groups() {
        let group = reader.get_row_group(group)?;
        for place in 0..group.num_columns() {
            let mut values = Vec::new();
            get_typed_column_reader::<Int64Type>(group.get_column_reader(place)?).read_records(
                GROUP_ROWS,
                None,
                None,
                &mut values,
            )?;
            add(&mut digest, &values);
        }
    }
    if digest.finish().as_ref() != written.as_ref() {
        return Err(io::Error::other("it does not read back as it was written"));
    }
    fs::rename(draft, path)?;
    path.ancestors().skip(1).take(2).try_for_each(|folder| File::open(folder)?.sync_all())
}

fn add(digest: &mut Context, values: &[i64]) {
    digest.update(&Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes())));
}
