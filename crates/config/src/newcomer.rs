//! The folder of a machine that joins a running cluster, made from a host's own.

use std::fs;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use picket_kv::{Machine, Seat};
use toml_edit::{Array, DocumentMut, Item, value};

use crate::certify::issue_for;
use crate::init::{render_arbiter, write_private};
use crate::machines::is_arbiter;
use crate::{Config, Files, Machines, MemberConfig};

/// Writes `folder`, whole or not at all, for the machine in `seat` among `machines`.
pub fn write(
    host: &Config,
    machines: &Machines,
    seat: &Seat,
    authority_key: &Path,
    folder: &Path,
) -> Result<()> {
    let parent = folder.parent().expect("a machine's folder is in another");
    ensure!(!folder.exists(), "{} exists; give another --out", folder.display());
    let draft = fs::create_dir_all(parent).and_then(|()| tempfile::tempdir_in(parent));
    let draft = draft.with_context(|| format!("cannot write in {}", parent.display()))?;
    let (inside, names) = (draft.path().join("machine"), Files::default());

    let mut copies = vec![(host.files.ca_certificate.clone(), names.ca_certificate)];
    let own: DocumentMut = fs::read_to_string(&host.path)?.parse()?;
    let mut settings = match is_arbiter(seat.machine.id) {
        true => of_arbiter(host, &own, seat)?,
        false => of_host(host, own, seat, &mut copies),
    };
    settings["generation"] = value(i64::from(seat.generation.0));
    list(&mut settings["cluster"], &Vec::from_iter(machines.iter()));
    for (original, name) in copies {
        let bytes =
            fs::read(&original).with_context(|| format!("cannot read {}", original.display()))?;
        write_private(&inside.join(name), bytes)?;
    }
    write_private(&inside.join("picket.toml"), settings.to_string())?;
    issue_for(&MemberConfig::load(&inside.join("picket.toml"))?, authority_key)?;
    Ok(fs::rename(inside, folder)?)
}

fn of_host(
    host: &Config,
    mut own: DocumentMut,
    seat: &Seat,
    copies: &mut Vec<(PathBuf, PathBuf)>,
) -> DocumentMut {
    let (files, names) = (host.files.clone(), Files::default());
    copies.extend([
        (files.seed, names.seed),
        (files.admin_token, names.admin_token),
        (files.readonly_token, names.readonly_token),
    ]);
    let optional = [
        (host.fees_token_path(), "fees.token".into()),
        (files.imported_keys, names.imported_keys),
        (host.waivers_path(), crate::risks::WAIVERS.into()),
    ];
    copies.extend(optional.into_iter().filter(|it| it.0.exists()));
    // A file elsewhere, such as bitcoind's cookie, is each machine's own.
    let folder = host.path.parent().expect("a file has a folder");
    for file in host.chain.iter().flat_map(crate::ChainEndpoint::files) {
        if let Ok(name) = file.strip_prefix(folder)
            && name.components().all(|part| matches!(part, Component::Normal(_)))
            && !copies.iter().any(|(copied, _)| copied == file)
        {
            copies.push((file.clone(), name.to_owned()));
        }
    }
    own["host"] = value(i64::from(u8::from(seat.machine.id)));
    own.remove("bind");
    own.remove("files");
    if !files.unseal_command.is_empty() {
        own["files"] = toml_edit::table();
        own["files"]["unseal_command"] = value(Array::from_iter(files.unseal_command));
    }
    own
}

fn of_arbiter(host: &Config, own: &DocumentMut, seat: &Seat) -> Result<DocumentMut> {
    let data_dir = own["data_dir"].as_str().context("`data_dir` is not text")?;
    let mut settings: DocumentMut =
        render_arbiter(seat.machine.id, data_dir, &host.cluster.id, "").parse()?;
    let shared = ["store_mesh", "store_client", "store_peer"].map(|key| ("ports", key));
    for (table, key) in shared.into_iter().chain([("store", "failover_ms")]) {
        if let Some(item) = own.get(table).and_then(|it| it.get(key)) {
            settings[table][key] = item.clone();
        }
    }
    Ok(settings)
}

fn list(cluster: &mut Item, machines: &[Machine]) {
    let (hosts, arbiters) = machines.split_at(3);
    let addresses = |of: &[Machine]| Array::from_iter(of.iter().map(|it| it.address.to_string()));
    let zones: Option<Array> = machines.iter().map(|it| it.zone.as_deref()).collect();
    cluster["hosts"] = value(addresses(hosts));
    cluster["arbiters"] = value(addresses(arbiters));
    cluster["zones"] = value(zones.unwrap_or_default());
}
