//! `settings` and `token`.

use std::fs;

use anyhow::{Context, Result, bail, ensure};
use picket_config::{Config, init};

use super::output::{Printer, row};
use super::session::Session;
use crate::access::Access;
use crate::proto::picket::*;
use crate::shared::Token;

#[derive(clap::Args)]
pub struct Settings {
    #[command(subcommand)]
    action: Option<SettingsAction>,
}

#[derive(clap::Subcommand)]
enum SettingsAction {
    /// Change settings on every host at once: all of these, or none
    Set {
        /// Such as fees.rate_ppm=900. A list is written a,b,c
        #[arg(value_name = "KEY=VALUE", required = true, value_parser = assignment)]
        changes: Vec<SettingChange>,
    },
    /// Let settings follow their defaults again
    Reset {
        #[arg(value_name = "KEY", required = true)]
        keys: Vec<String>,
    },
}

#[derive(clap::Args)]
pub struct Tokens {
    #[command(subcommand)]
    action: Option<TokenAction>,
}

#[derive(clap::Subcommand)]
enum TokenAction {
    /// Make a new token, revoke the others of its kind, and write it to this host's token file.
    /// Then copy that file to the other hosts and to your tools. Nothing needs a restart.
    /// The macaroons that an admin token has baked are revoked with it
    Rotate {
        /// `fees` may read, and set what channels charge and carry. It cannot move money
        #[arg(value_parser = Token::KINDS)]
        kind: String,
        /// Leave the old tokens valid, to revoke them once every tool has the new one
        #[arg(long)]
        keep_old: bool,
    },
    /// Refuse a token from now on
    Revoke {
        /// As `picket token` lists it
        id: String,
    },
}

impl Settings {
    pub(super) fn access(&self) -> Access {
        if self.action.is_some() { Access::Admin } else { Access::Read }
    }

    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let changes = match self.action {
            None => Vec::new(),
            Some(SettingsAction::Set { changes }) => changes,
            Some(SettingsAction::Reset { keys }) => {
                keys.into_iter().map(|key| SettingChange { key, value: None }).collect()
            }
        };
        let answer = match changes.is_empty() {
            true => session.operator.get_settings(Empty {}).await?,
            false => session.operator.change_settings(SettingChanges { changes }).await?,
        };
        let row = |setting: Setting| {
            let parse = serde_json::from_str;
            Ok([setting.key.into(), parse(&setting.value_json)?, parse(&setting.default_json)?])
        };
        let rows: Result<Vec<_>> = answer.into_inner().settings.into_iter().map(row).collect();
        printer.print(["key", "value", "default"], rows?)
    }
}

fn assignment(text: &str) -> Result<SettingChange, &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE, as in fees.rate_ppm=900")?;
    Ok(SettingChange { key: key.trim().into(), value: Some(value.into()) })
}

impl Tokens {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let config = session.config.clone();
        match self.action {
            None => {}
            Some(TokenAction::Rotate { kind, keep_old }) => {
                rotate(&mut session, &config, kind, keep_old).await?;
            }
            Some(TokenAction::Revoke { id }) => {
                // The call succeeds for any id, so a mistyped one is caught here.
                let tokens = session.operator.list_tokens(Empty {}).await?.into_inner().tokens;
                let is_listed = tokens.iter().any(|token| token.id == id);
                ensure!(is_listed, "no valid token has the id {id:?}; `picket token` lists them");
                session.operator.revoke_token(RevokeTokenRequest { id }).await?;
            }
        }
        let row = |token: ListedToken| {
            let own = Token::in_file(&config, &token.kind);
            row![token.id, token.kind, own.is_ok_and(|own| own.id() == token.id)]
        };
        let tokens = session.operator.list_tokens(Empty {}).await?.into_inner().tokens;
        printer.print(["id", "kind", "on_this_host"], tokens.into_iter().map(row))
    }
}

/// The token is on disk before it is valid, and replaces the old file only once it is.
async fn rotate(
    session: &mut Session,
    config: &Config,
    kind: String,
    keep_old: bool,
) -> Result<()> {
    let path = match &*kind {
        Token::ADMIN => config.files.admin_token.clone(),
        Token::FEES => config.fees_token_path(),
        _ => config.files.readonly_token.clone(),
    };
    let path = fs::canonicalize(&path).unwrap_or(path);
    let (text, draft) = (init::new_token(), path.with_added_extension("new"));
    fs::remove_file(&draft).ok();
    init::write_private(&draft, &text)?;
    init::take_owner(&draft, &path)?;
    let sha256 = Token::new(&kind, &text).sha256.to_string();
    let added = session.operator.add_token(AddTokenRequest { kind, sha256, keep_old }).await;
    if let Err(status) = &added
        && super::paying::is_cut_off(status)
    {
        bail!(
            "cannot tell whether the token was changed ({}); run this command again, which replaces \
             the token in either case",
            status.message()
        );
    }
    added?;
    fs::rename(&draft, &path).with_context(|| format!("the new token is in {}", draft.display()))
}
