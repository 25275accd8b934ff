//! LND's permissions, each written `entity:action`, or `uri:` and the path of one method.

use std::collections::BTreeSet;

use tonic::Status;

use crate::methods::{self, SEED};

/// The method that bakes.
pub const BAKE: &str = "/lnrpc.Lightning/BakeMacaroon";

const READ: &str = "address:read info:read invoices:read macaroon:read message:read offchain:read \
                    onchain:read peers:read signer:read";
const WRITE: &str = "address:write info:write invoices:write macaroon:generate macaroon:write \
                     message:write offchain:write onchain:write peers:write signer:generate";
const INVOICE: &str = "address:read address:write invoices:read invoices:write onchain:read";

#[derive(Clone, Default)]
pub struct Permissions(BTreeSet<String>);

/// The permissions of LND's macaroon file of this name.
pub fn preset(name: &str) -> Option<Permissions> {
    let lists: &[&str] = match name {
        "admin" => &[READ, WRITE],
        "readonly" => &[READ],
        "invoice" => &[INVOICE],
        _ => return None,
    };
    Some(Permissions(lists.iter().flat_map(|it| it.split(' ')).map(String::from).collect()))
}

impl<'a> FromIterator<(&'a str, &'a str)> for Permissions {
    fn from_iter<I: IntoIterator<Item = (&'a str, &'a str)>>(pairs: I) -> Self {
        Self(pairs.into_iter().map(|(entity, action)| format!("{entity}:{action}")).collect())
    }
}

impl Permissions {
    /// Each entity and action, with those of one entity together.
    pub fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().filter_map(|permission| permission.split_once(':'))
    }

    /// Whether it has each of these, which spaces separate.
    pub fn has(&self, all: &str) -> bool {
        all.split(' ').all(|permission| self.0.contains(permission))
    }

    pub fn allows(&self, path: &str) -> bool {
        let is_granted = |needs| self.has(needs) || self.0.contains(&format!("uri:{path}"));
        methods::find(path).is_ok_and(|(_, needs)| needs != SEED && is_granted(needs))
    }

    /// Refuses to let whoever has these bake `wanted`, if that allows more.
    pub fn check_covers(&self, wanted: &Self, allows_unknown: bool) -> Result<(), Status> {
        let is_admin = self.has(READ) && self.has(WRITE);
        wanted.0.iter().try_for_each(|permission| {
            let path = permission.strip_prefix("uri:");
            let is_known = match path {
                Some(path) => methods::find(path).is_ok(),
                None => READ.split(' ').chain(WRITE.split(' ')).any(|it| it == permission),
            };
            let is_held = match path {
                Some(path) if is_known => self.allows(path),
                // A later release may give it a meaning.
                _ => self.0.contains(permission) || is_admin,
            };
            if !is_known && !allows_unknown {
                Err(Status::invalid_argument(format!(
                    "Picket has no permission {permission:?}: see `lncli listpermissions`, or add \
                     `--allow_external_permissions`"
                )))
            } else if !is_held {
                let refusal = format!("the caller lacks {permission:?}, and so cannot bake it");
                Err(Status::permission_denied(refusal))
            } else {
                Ok(())
            }
        })
    }
}
