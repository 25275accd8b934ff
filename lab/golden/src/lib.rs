//! Golden bytes: a test that fails as soon as a stored type changes.
//!
//! Postcard stores fields and variants by position, and names none. So a golden file has the bytes of
//! one value for each variant of each enum that a type can hold, however deep, and the fields of each
//! struct in order. The values come from the type's own `Deserialize`, so no variant can be left out.

mod sample;

use std::collections::BTreeSet;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Requires that `T` is stored exactly as the lines of `golden` say, and that they cover all of it.
#[track_caller]
pub fn check<T: Serialize + DeserializeOwned>(golden: &str) {
    let (changed, missing) = differences::<T>(golden);
    assert!(
        changed.is_empty(),
        "a stored type has changed, so stored data would be misread; undo that, and see \
         docs/internals/stored-formats.md\nwas:\n{}\nis:\n{}\n",
        changed.join("\n"),
        missing.join("\n")
    );
    assert!(missing.is_empty(), "add these to the golden file:\n{}\n", missing.join("\n"));
}

/// The value whose bytes a golden file has for these variants, each as `Enum::Variant`.
pub fn value<T: DeserializeOwned>(variants: &[&str]) -> T {
    sample::sample(variants).0
}

/// `bytes` as a golden file has them: in hex, with `ab*32` for a run.
pub fn text(bytes: &[u8]) -> String {
    let runs = bytes.chunk_by(|a, b| a == b).map(|run| match run.len() {
        ..6 => hex::encode(run),
        length => format!(" {:02x}*{length} ", run[0]),
    });
    Vec::from_iter(String::from_iter(runs).split_whitespace()).join(" ")
}

/// The lines of `golden` that no longer hold, and those that it lacks.
fn differences<T: Serialize + DeserializeOwned>(golden: &str) -> (Vec<&str>, Vec<String>) {
    let known = golden.lines().filter_map(|line| Some(line.strip_prefix('[')?.split_once(']')?.0));
    let mut now = lines::<T>(known);
    let changed = golden.lines().filter(|line| !now.iter().any(|it| it == line)).collect();
    now.retain(|line| !golden.lines().any(|it| it == line));
    (changed, now)
}

/// A line for each of the `known` lists of variants, for each variant that they leave out, and for
/// each struct.
fn lines<'a, T: Serialize + DeserializeOwned>(known: impl Iterator<Item = &'a str>) -> Vec<String> {
    let mut paths = Vec::from_iter(known.map(|path| (path.to_owned(), None)));
    if paths.is_empty() {
        paths.push((String::new(), None));
    }
    let (mut lines, mut structs, mut covered) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    let mut paths = std::collections::VecDeque::from(paths);
    while let Some((path, sought)) = paths.pop_front() {
        if sought.is_some_and(|variant| !covered.insert(variant)) {
            continue;
        }
        let (value, shape) = sample::sample::<T>(&Vec::from_iter(path.split(' ')));
        let bytes = postcard::to_stdvec(&value).expect("a stored type can be written");
        let read: T = postcard::from_bytes(&bytes).expect("and read");
        assert_eq!(postcard::to_stdvec(&read).as_ref(), Ok(&bytes), "[{path}] reads back changed");
        lines.push(format!("[{path}] {}", text(&bytes)));
        covered.extend(shape.chosen);
        structs.extend(shape.structs);
        for variant in shape.offered {
            paths.push_back((format!("{path} {}", variant.name).trim().to_owned(), Some(variant)));
        }
    }
    lines.into_iter().chain(structs).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOLDEN: &str = "\
[] 00
[Record::Flags] 010101feff0300
[Record::Flags Inner::B] 010101feff0301
Flags { open, paid, count, inner }";

    /// How many lines no longer hold, and how many are missing, for a type with these parts.
    macro_rules! verdict {
        ({ $($fields:tt)* }, $($variants:ident),*) => {{
            #[derive(serde::Serialize, serde::Deserialize)]
            enum Inner { $($variants),* }
            #[derive(serde::Serialize, serde::Deserialize)]
            enum Record { Empty, Flags { $($fields)* } }
            let (changed, missing) = differences::<Record>(GOLDEN);
            (changed.len(), missing.len())
        }};
    }

    #[test]
    fn a_new_last_variant_needs_a_line_and_changes_none() {
        assert_eq!(verdict!({ open: bool, paid: bool, count: u16, inner: Inner }, A, B), (0, 0));
        assert_eq!(verdict!({ open: bool, paid: bool, count: u16, inner: Inner }, A, B, C), (0, 1));
    }

    #[test]
    fn any_other_change_is_noticed() {
        let verdicts = [
            verdict!({ open: bool, paid: bool, count: u16, inner: Inner }, A, C, B),
            verdict!({ open: bool, paid: bool, count: u16, inner: Inner }, B, A),
            verdict!({ open: bool, paid: bool, count: u16, inner: Inner }, A),
            verdict!({ paid: bool, open: bool, count: u16, inner: Inner }, A, B),
            verdict!({ open: bool, paid: bool, count: u32, inner: Inner }, A, B),
            verdict!({ open: bool, paid: bool, count: u16, inner: Inner, last: bool }, A, B),
        ];
        assert!(verdicts.iter().all(|(changed, _)| *changed > 0), "{verdicts:?}");
    }
}
