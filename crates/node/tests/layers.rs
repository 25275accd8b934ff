//! The program's modules never import each other in a circle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

fn source(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| source(&entry.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap(),
    }
}

/// The names that follow `crate::`, alone or in braces.
fn imports(source: &str) -> BTreeSet<String> {
    let is_in_name = |letter: char| letter.is_alphanumeric() || letter == '_';
    let names = source.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(list) => list.split('}').next().unwrap().split(',').collect(),
        None => vec![rest],
    });
    names
        .map(|name| name.trim().chars().take_while(|&letter| is_in_name(letter)).collect())
        .collect()
}

#[test]
fn modules_form_layers() {
    let mut modules = BTreeMap::new();
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let mut imports = imports(&source(&path));
        imports.remove(&name);
        modules.insert(name, imports);
    }
    assert!(modules["life"].contains("takeover"));
    while let Some((lowest, _)) =
        modules.iter().find(|(_, imports)| !imports.iter().any(|name| modules.contains_key(name)))
    {
        modules.remove(&lowest.clone());
    }
    assert!(modules.is_empty(), "these are in a circle, or import one: {modules:#?}");
}

/// `Historian` lends the archive to a query, and repeats one whose files a fold has deleted.
#[test]
fn the_api_reads_the_history_only_through_queries_that_outlast_a_fold() {
    let api = source(concat!(env!("CARGO_MANIFEST_DIR"), "/src/api").as_ref());
    assert!(api.contains(".despite_folding("));
    let mut after_name = api.split(".archive").skip(1);
    assert!(
        after_name
            .all(|rest| rest.starts_with(|letter: char| letter.is_alphanumeric() || letter == '_'))
    );
}
