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
    printer: Printer<'a>,
    columns: [&'static str; N],
    table: Table,
    count: usize,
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
        if self.format.csv {
            self.out.write_all(&csv_line(columns.map(str::to_owned)))?;
        } else if self.format.json {
            write!(self.out, "[")?;
        }
        let mut table = Table::new();
        table.load_preset(presets::NOTHING).set_header(columns.map(str::to_uppercase));
        table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
        Ok(Rows { printer: self, columns, table, count: 0 })
    }
}

impl<const N: usize> Rows<'_, N> {
    pub fn push(&mut self, row: [Value; N]) -> io::Result<()> {
        let Printer { format, out } = &mut self.printer;
        self.count += 1;
        if format.csv {
            out.write_all(&csv_line(row.map(csv_field)))
        } else if format.json {
            let separator = if self.count == 1 { "" } else { "," };
            write!(out, "{separator}\n  {}", json_object(self.columns.iter().zip(row)))
        } else {
            for (column, value) in self.table.column_iter_mut().zip(&row) {
                if value.is_number() {
                    column.set_cell_alignment(CellAlignment::Right);
                }
            }
            self.table.add_row(row.map(table_cell));
            Ok(())
        }
    }

    pub fn finish(self) -> io::Result<()> {
        match self.printer.format {
            Format { csv: true, .. } => Ok(()),
            Format { json: true, .. } => writeln!(self.printer.out, "\n]"),
            Format { .. } => writeln!(self.printer.out, "{}", self.table.trim_fmt()),
        }
    }
}

pub fn timestamp(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

/// Spells out control, direction and other invisible characters.
pub fn printable(text: &str) -> String {
    escape_hidden(text, |hidden| hidden.escape_debug().to_string())
}

fn escape_hidden(text: &str, escape: fn(char) -> String) -> String {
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
        Value::String(text) => printable(&text),
        other => other.to_string(),
    }
}

fn csv_line<const N: usize>(fields: [String; N]) -> Vec<u8> {
    let mut writer = csv::WriterBuilder::new().buffer_capacity(256).from_writer(Vec::new());
    writer.write_record(fields).expect("memory has room");
    writer.into_inner().expect("memory has room")
}

/// Keeps the columns' order, and parses back to exactly the same text.
fn json_object<'a>(fields: impl Iterator<Item = (&'a &'a str, Value)>) -> String {
    let mut bytes = Vec::new();
    serde_json::Serializer::new(&mut bytes).collect_map(fields).expect("the keys are strings");
    escape_hidden(&String::from_utf8_lossy(&bytes), |hidden| {
        hidden.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")).collect()
    })
}
