//! Rows as a table, JSON or CSV. Text from peers can neither drive a terminal nor be a formula.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use comfy_table::{Cell, CellAlignment, Table, presets};
use serde::Serializer;
use serde_json::Value;

/// Builds a row from values of any serialisable types.
macro_rules! row {
    ($($value:expr),* $(,)?) => { [$(serde_json::json!($value)),*] };
}
pub(super) use row;

#[derive(Clone, Copy, clap::Args)]
#[group(multiple = false)]
pub struct Format {
    /// Print a JSON array with one object for each row
    #[arg(long, global = true)]
    json: bool,
    /// Print comma-separated values
    #[arg(long, global = true)]
    csv: bool,
}

pub struct Printer<'a> {
    format: Format,
    out: &'a mut dyn Write,
}

/// Rows under way. JSON and CSV leave as they come, so an export takes little memory.
pub struct Rows<'a, const N: usize> {
    out: &'a mut dyn Write,
    pub layout: Layout<N>,
    table: Table,
    has_begun: bool,
}

/// Prepares rows for [`Rows::append`], on any thread.
#[derive(Clone, Copy)]
pub struct Layout<const N: usize> {
    format: Format,
    columns: [&'static str; N],
}

/// Prepared rows: text for JSON and CSV, or else the rows of a table.
#[derive(Default)]
pub struct Batch<const N: usize> {
    text: Vec<u8>,
    rows: Vec<[Value; N]>,
}

impl<'a> Printer<'a> {
    pub fn new(format: Format, out: &'a mut dyn Write) -> Self {
        Self { format, out }
    }

    /// Whether it prints for people.
    pub fn is_table(&self) -> bool {
        !self.format.json && !self.format.csv
    }

    pub fn print<const N: usize>(
        self,
        columns: [&'static str; N],
        rows: impl IntoIterator<Item = [Value; N]>,
    ) -> anyhow::Result<()> {
        let mut printing = self.begin(columns)?;
        rows.into_iter().try_for_each(|row| printing.push(row))?;
        Ok(printing.finish()?)
    }

    pub fn begin<const N: usize>(self, columns: [&'static str; N]) -> io::Result<Rows<'a, N>> {
        let layout = Layout { format: self.format, columns };
        if self.format.csv {
            self.out.write_all(&layout.prepare([columns.map(Value::from)]).text)?;
        } else if self.format.json {
            write!(self.out, "[")?;
        }
        let mut table = Table::new();
        table.load_preset(presets::NOTHING).set_header(columns.map(str::to_uppercase));
        table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
        Ok(Rows { out: self.out, layout, table, has_begun: false })
    }
}

impl<const N: usize> Layout<N> {
    pub fn prepare(self, rows: impl IntoIterator<Item = [Value; N]>) -> Batch<N> {
        let mut batch = Batch::default();
        if self.format.csv {
            let mut writer = csv::Writer::from_writer(&mut batch.text);
            for row in rows {
                writer.write_record(row.map(csv_field)).expect("memory has room");
            }
        } else if self.format.json {
            for row in rows {
                let object = json_object(self.columns.iter().zip(row));
                write!(batch.text, ",\n  {object}").expect("memory has room");
            }
        } else {
            batch.rows.extend(rows);
        }
        batch
    }
}

impl<const N: usize> Rows<'_, N> {
    pub fn push(&mut self, row: [Value; N]) -> io::Result<()> {
        self.append(self.layout.prepare([row]))
    }

    pub fn append(&mut self, Batch { text, rows }: Batch<N>) -> io::Result<()> {
        let is_first_object = self.layout.format.json && !self.has_begun && !text.is_empty();
        self.out.write_all(&text[usize::from(is_first_object)..])?;
        self.has_begun |= !text.is_empty();
        for row in rows {
            for (column, value) in self.table.column_iter_mut().zip(&row) {
                if value.is_number() {
                    column.set_cell_alignment(CellAlignment::Right);
                }
            }
            self.table.add_row(row.map(table_cell));
        }
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        match self.layout.format {
            Format { csv: true, .. } => Ok(()),
            Format { json: true, .. } => writeln!(self.out, "\n]"),
            Format { .. } => writeln!(self.out, "{}", self.table.trim_fmt()),
        }
    }
}

pub fn timestamp(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

/// Spells out control, direction and other invisible characters.
pub fn printable(text: &str) -> String {
    escape_hidden(text.into(), spell_out)
}

fn spell_out(hidden: char) -> String {
    hidden.escape_debug().to_string()
}

fn escape_hidden(text: String, escape: fn(char) -> String) -> String {
    if text.bytes().all(|byte| (b' '..=b'~').contains(&byte)) {
        return text;
    }
    let is_visible = |c: char| {
        // After a letter, the standard library escapes only what cannot be printed.
        c.is_ascii_graphic() || format!("a{c}").escape_debug().count() == 2
    };
    text.chars().fold(String::new(), |mut escaped, c| {
        if is_visible(c) {
            escaped.push(c)
        } else {
            escaped.push_str(&escape(c))
        }
        escaped
    })
}

fn table_cell(value: Value) -> Cell {
    match value {
        Value::Null => Cell::new("-"),
        Value::Bool(flag) => Cell::new(if flag { "yes" } else { "no" }),
        Value::String(text) => Cell::new(printable(&text)),
        other => Cell::new(other),
    }
}

fn csv_field(value: Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) if text.trim_start().starts_with(['=', '+', '-', '@']) => {
            format!("'{}", printable(&text))
        }
        Value::String(text) => escape_hidden(text, spell_out),
        other => other.to_string(),
    }
}

/// Keeps the columns' order, and parses back to exactly the same text.
fn json_object<'a>(fields: impl Iterator<Item = (&'a &'a str, Value)>) -> String {
    let mut bytes = Vec::new();
    serde_json::Serializer::new(&mut bytes).collect_map(fields).expect("the keys are strings");
    escape_hidden(String::from_utf8(bytes).expect("JSON is text"), |hidden| {
        hidden.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")).collect()
    })
}
