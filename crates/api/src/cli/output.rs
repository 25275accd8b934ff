//! Rows as a table, JSON or CSV. Text from peers can neither drive a terminal nor be a formula.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use comfy_table::{Cell, CellAlignment, Table, presets};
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
    line: String,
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
            writeln!(self.out, "{}", columns.join(","))?;
        } else if self.format.json {
            write!(self.out, "[")?;
        }
        let mut table = Table::new();
        table.load_preset(presets::NOTHING).set_header(columns.map(str::to_uppercase));
        table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
        Ok(Rows { printer: self, columns, table, count: 0, line: String::new() })
    }
}

impl<const N: usize> Rows<'_, N> {
    /// A value as [`push_fields`](Self::push_fields) takes it. A table has no such form.
    pub fn field(&self, value: Value) -> String {
        if self.printer.format.csv { csv_field(value, N == 1) } else { json_field(&value) }
    }

    pub fn is_table(&self) -> bool {
        !self.printer.format.csv && !self.printer.format.json
    }

    /// What a [`field`](Self::field) has around text that needs no escaping.
    pub fn quote(&self) -> &'static str {
        if self.printer.format.json { "\"" } else { "" }
    }

    /// Pushes a row without allocating, for a caller that has millions.
    pub fn push_fields(&mut self, fields: [&str; N]) -> io::Result<()> {
        let (line, is_json) = (&mut self.line, self.printer.format.json);
        line.clear();
        if is_json {
            line.push_str(if self.count == 0 { "\n  {" } else { ",\n  {" });
        }
        for (column, field) in self.columns.into_iter().zip(fields) {
            if is_json {
                line.extend(["\"", column, "\":"]);
            }
            line.push_str(field);
            line.push(',');
        }
        line.pop();
        line.push(if is_json { '}' } else { '\n' });
        self.count += 1;
        self.printer.out.write_all(line.as_bytes())
    }

    pub fn push(&mut self, row: [Value; N]) -> io::Result<()> {
        if !self.is_table() {
            let fields = row.map(|value| self.field(value));
            self.push_fields(fields.each_ref().map(String::as_str))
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

fn csv_field(value: Value, is_alone: bool) -> String {
    let text = match value {
        Value::Null => String::new(),
        Value::String(text) if text.trim_start().starts_with(['=', '+', '-', '@']) => {
            format!("'{}", printable(&text))
        }
        Value::String(text) => printable(&text),
        other => other.to_string(),
    };
    let mut writer = csv::WriterBuilder::new().buffer_capacity(256).from_writer(Vec::new());
    // An empty field is quoted only if it would be an empty line.
    if is_alone || !text.is_empty() {
        writer.write_record([text]).expect("memory has room");
    }
    let line = writer.into_inner().expect("memory has room");
    String::from_utf8_lossy(&line).trim_end_matches('\n').into()
}

/// It parses back to exactly the same text.
fn json_field(value: &Value) -> String {
    escape_hidden(&value.to_string(), |hidden| {
        hidden.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")).collect()
    })
}
