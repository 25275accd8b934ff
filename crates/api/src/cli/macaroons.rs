//! `macaroon`.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

use super::output::{Printer, row, timestamp};
use super::session::Session;
use crate::access::Access;
use crate::macaroon::{Permissions, preset};
use crate::proto::lnrpc::*;

#[derive(clap::Args)]
pub struct Macaroons {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a macaroon for `lncli` or another tool. It is revoked with this host's admin token
    Bake(Bake),
    /// Refuse a root key's macaroons from now on, and those that they have baked
    Revoke {
        /// A name or an id, as `picket macaroon` lists them
        key: String,
    },
}

#[derive(clap::Args)]
struct Bake {
    /// Its holder, as `picket actions` will name them
    name: String,
    /// `admin`, `readonly` or `invoice` for those of LND's files, or LND's permissions, such as
    /// info:read or uri:/lnrpc.Lightning/GetInfo
    #[arg(value_name = "PERMISSION", required = true, value_parser = permissions)]
    permissions: Vec<Permissions>,
    /// How long it is valid, such as 12h or 90d [default: until it is revoked]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    expires: Option<Duration>,
    /// The new file [default: NAME.macaroon]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

fn permissions(text: &str) -> Result<Permissions, &'static str> {
    let one = text.split_once(':').map(|pair| Permissions::from_iter([pair]));
    one.or_else(|| preset(text)).ok_or("expected admin, readonly, invoice or ENTITY:ACTION")
}

impl Macaroons {
    pub(super) fn access(&self) -> Access {
        if self.action.is_some() { Access::Admin } else { Access::Read }
    }

    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        match self.action {
            None => {}
            Some(Action::Bake(bake)) => bake.run(&mut session).await?,
            Some(Action::Revoke { key }) => {
                let mut named = list(&mut session).await?;
                named.retain(|it| it.id.to_string() == key || !key.is_empty() && it.name == key);
                ensure!(!named.is_empty(), "no root key is {key:?}; `picket macaroon` lists them");
                for ListedRootKey { id: root_key_id, .. } in named {
                    session.lnd.delete_macaroon_id(DeleteMacaroonIdRequest { root_key_id }).await?;
                }
            }
        }
        let row = |key: ListedRootKey| {
            let expires = (key.expires_unix_s > 0).then(|| timestamp(key.expires_unix_s * 1000));
            row![key.id, Some(key.name).filter(|name| !name.is_empty()), expires, key.token]
        };
        let keys = list(&mut session).await?;
        printer.print(["id", "name", "expires", "token"], keys.into_iter().map(row))
    }
}

async fn list(session: &mut Session) -> Result<Vec<ListedRootKey>> {
    Ok(session.lnd.list_macaroon_i_ds(ListMacaroonIDsRequest {}).await?.into_inner().root_keys)
}

impl Bake {
    /// The file is made first, so that a bad path leaves no name taken.
    async fn run(self, session: &mut Session) -> Result<()> {
        let pairs = self.permissions.iter().flat_map(Permissions::pairs);
        let permissions = pairs.map(|(entity, action)| MacaroonPermission {
            entity: entity.into(),
            action: action.into(),
        });
        let now = UNIX_EPOCH.elapsed()?;
        let request = BakeMacaroonRequest {
            permissions: permissions.collect(),
            name: self.name.clone(),
            expires_unix_s: self.expires.map_or(0, |time| now.saturating_add(time).as_secs()),
            valid_for_s: self.expires.unwrap_or_default().as_secs(),
            ..Default::default()
        };
        ensure!(!self.name.is_empty(), "give the macaroon a name");
        let path = self.out.unwrap_or_else(|| format!("{}.macaroon", self.name).into());
        let unwritable = || format!("cannot make {}; choose another with --out", path.display());
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        let mut file = file.with_context(unwritable)?;
        let baked = session.lnd.bake_macaroon(request).await;
        let baked = baked.inspect_err(|_| _ = fs::remove_file(&path))?.into_inner();
        file.write_all(&hex::decode(baked.macaroon)?).with_context(unwritable)?;
        Ok(file.sync_all()?)
    }
}
