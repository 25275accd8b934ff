//! Reading a `picket.toml`, and naming the key and the cause of any problem in it.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::DeserializeOwned;

use crate::FORMAT;

/// Well-formed TOML of this build's format.
pub(crate) struct Document<'a> {
    text: &'a str,
    pub path: &'a Path,
    pub is_arbiters: bool,
}

pub(crate) fn load<T>(path: &Path, parse: impl FnOnce(&Document) -> Result<T>) -> Result<T> {
    let path = std::path::absolute(path)?;
    let bytes = fs::read(&path).map_err(|error| {
        let advice = match error.kind() {
            ErrorKind::PermissionDenied => "run this as its owner, as with `sudo -u picket`",
            _ => "`picket init` writes it; --config names it",
        };
        anyhow!(error).context(format!("cannot read {} ({advice})", path.display()))
    })?;
    let parsed = Document::new(&bytes, &path).and_then(|document| parse(&document));
    parsed.with_context(|| path.display().to_string())
}

impl<'a> Document<'a> {
    pub fn new(bytes: &'a [u8], path: &'a Path) -> Result<Self> {
        let Some(text) = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0')) else {
            bail!("the file is not UTF-8 text (UTF-16 or Latin-1, perhaps); save it as UTF-8");
        };
        let table: toml::Table = text.parse().map_err(|error| {
            let line = text.lines().nth(line_of(text, &error)).unwrap_or_default();
            let key = line.split_once('=').map(|(key, _)| key.trim());
            let is_name = |key: &&str| key.chars().all(|c| c.is_alphanumeric() || "_.".contains(c));
            let key = key.filter(is_name).map(|key| format!("`{key}`, "));
            let hint = match line.chars().find(|c| !c.is_ascii()) {
                Some(odd) => format!(" (the line has {odd:?}; TOML needs plain spaces and quotes)"),
                None => String::new(),
            };
            anyhow!("{}{}{hint}", key.unwrap_or_default(), locate(text, &error))
        })?;
        // A later format may have any other keys, so this comes before them.
        if let Some(format) = table.get("format").and_then(toml::Value::as_integer) {
            ensure!(
                format == i64::from(FORMAT),
                "`format` is {format}, but this version of Picket reads format {FORMAT}"
            );
        }
        ensure!(
            !table.get("chain").is_some_and(toml::Value::is_table),
            "`[chain]` must be written `[[chain]]`, because there can be several"
        );
        Ok(Self { text, path, is_arbiters: table.contains_key("arbiter") })
    }

    pub fn deserialize<T: DeserializeOwned>(&self) -> Result<T> {
        serde_path_to_error::deserialize(toml::Deserializer::parse(self.text)?).map_err(|error| {
            match error.path().to_string().as_str() {
                "." => anyhow!(error.inner().message().to_owned()),
                key => anyhow!("`{key}`, {}", locate(self.text, error.inner())),
            }
        })
    }

    /// Has relative paths start from the file's folder.
    pub fn resolve<'p>(&self, paths: impl Iterator<Item = &'p mut PathBuf>) -> Result<()> {
        let folder = self.path.parent().expect("a file has a folder");
        for path in paths {
            let first = path.iter().next().unwrap_or_default();
            ensure!(
                !first.to_string_lossy().starts_with(['~', '$']) || folder.join(first).exists(),
                "`{}`: only a shell expands `{}`; write the path in full",
                path.display(),
                first.display()
            );
            *path = folder.join(&path);
        }
        Ok(())
    }
}

fn line_of(text: &str, error: &toml::de::Error) -> usize {
    let offset = error.span().map_or(0, |span| span.start);
    text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
}

/// The parser's own rendering quotes the line, which could hold a password.
fn locate(text: &str, error: &toml::de::Error) -> String {
    format!("line {}: {}", line_of(text, error) + 1, error.message().trim_end())
}
