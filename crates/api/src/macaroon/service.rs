//! LND's calls that bake, list and revoke macaroons.

use itertools::Itertools;
use picket_history::clock;
use tonic::{Request, Status};

use super::stored::RootKey;
use super::{BAKE, Grant, Oven, Permissions};
use crate::access::Holder;
use crate::instance::Instance;
use crate::methods::{METHODS, SEED};
use crate::proto::lnrpc::*;
use crate::shared::Choices;

/// In hex, with a few more caveats, it must fit in a call's 16 KiB of headers.
const MAX_MACAROON_BYTES: usize = 6 << 10;
const MAX_NAME_BYTES: usize = 40;
/// The end of the year 9999.
const LATEST_EXPIRY_UNIX_S: u64 = 253_402_300_799;

/// The new macaroon has no permission that its baker lacks, keeps its baker's caveats, and ends with it.
pub async fn bake(
    instance: &Instance,
    request: Request<BakeMacaroonRequest>,
) -> Result<BakeMacaroonResponse, Status> {
    let baker = request.extensions().get::<Holder>().expect("each call has been admitted").clone();
    let mut request = request.into_inner();
    if request.valid_for_s > 0 {
        request.expires_unix_s = request.valid_for_s.saturating_add(clock::unix_ms() / 1000);
    }
    check(&request).map_err(Status::invalid_argument)?;
    let permissions =
        Permissions::from_iter(request.permissions.iter().map(|it| (&*it.entity, &*it.action)));
    baker.grant.permissions.check_covers(&permissions, request.allow_external_permissions)?;
    if permissions.allows(BAKE) && baker.is_macaroon() {
        // `lncli` adds the expiry afterwards, and in its last minute it would pass for a call's timeout.
        return Err(Status::permission_denied(
            "only the admin token can make a macaroon that bakes; use `picket macaroon bake`",
        ));
    }
    if baker.grant.caveats.lasting().texts().ne(baker.grant.caveats.texts()) {
        return Err(Status::failed_precondition(
            "the calling macaroon ends within 90 s, and so would the new one. `lncli` adds such a \
             timeout to each call: give it `--macaroontimeout SECONDS` for the new macaroon's life, \
             or use `picket macaroon bake`",
        ));
    }
    let key = RootKey {
        id: request.root_key_id,
        salt: rand::random(),
        token: baker.token,
        name: Some(request.name).filter(|name| !name.is_empty()),
        expires_unix_s: Some(request.expires_unix_s).filter(|time| *time > 0),
    };
    let mut grant = Grant { permissions, ..baker.grant };
    let oven = Oven::new(&instance.config).map_err(|error| Status::internal(error.to_string()))?;
    let sign = |id, grant: &Grant| oven.bake(id, grant).ok();
    let too_large =
        || Status::invalid_argument(format!("a macaroon has at most {MAX_MACAROON_BYTES} bytes"));
    sign(key.id, &grant).filter(|file| file.len() <= MAX_MACAROON_BYTES).ok_or_else(too_large)?;

    let added = key.clone();
    let add =
        move |choices: &mut Choices| choices.root_keys.add(added, &mut choices.last_root_key_id);
    let choices = instance.active()?.change(|node| node.choose(Box::new(add))).await?;
    let is_its = |it: &&RootKey| match key.name {
        Some(_) => it.salt == key.salt,
        None => it.id == key.id && it.token == key.token,
    };
    let stored = choices.root_keys.valid().find(is_its);
    let stored = stored.ok_or_else(|| Status::invalid_argument("it expired as it was baked"))?;
    grant.lineage.push(stored.salt);
    Ok(BakeMacaroonResponse {
        macaroon: hex::encode(sign(stored.id, &grant).ok_or_else(too_large)?),
    })
}

fn check(request: &BakeMacaroonRequest) -> Result<(), String> {
    let BakeMacaroonRequest { permissions, name, root_key_id, expires_unix_s, .. } = request;
    let is_odd = |it: &MacaroonPermission| {
        it.entity.is_empty() || it.action.is_empty() || it.entity.contains(':')
    };
    let is_plain = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|c: char| c.is_ascii_alphabetic())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    let future = clock::unix_ms() / 1000 + 1..=LATEST_EXPIRY_UNIX_S;
    Err(if permissions.is_empty() || permissions.iter().any(is_odd) {
        "give one or more permissions, each an entity and an action, such as info:read".into()
    } else if permissions.iter().map(prost::Message::encoded_len).sum::<usize>() > 1 << 16 {
        format!("a macaroon has at most {MAX_MACAROON_BYTES} bytes")
    } else if name.is_empty() && *expires_unix_s != 0 {
        "`expires_unix_s` needs a `name`".into()
    } else if !name.is_empty() && !is_plain {
        format!(
            "a name begins with a letter, and has at most {MAX_NAME_BYTES} letters, digits, `-`, \
             `_` and `.`"
        )
    } else if !name.is_empty() && *root_key_id != 0 {
        "a named macaroon gets a root key of its own, so leave out `root_key_id`".into()
    } else if *expires_unix_s != 0 && !future.contains(expires_unix_s) {
        "the expiry must be in the future, and before the year 10000".into()
    } else {
        return Ok(());
    })
}

pub async fn list(instance: &Instance) -> Result<ListMacaroonIDsResponse, Status> {
    let choices = instance.active()?.read(|node| node.choices()).await?;
    let list = |key: &RootKey| ListedRootKey {
        id: key.id,
        name: key.name.clone().unwrap_or_default(),
        expires_unix_s: key.expires_unix_s.unwrap_or_default(),
        token: key.token.clone(),
    };
    let root_keys = Vec::from_iter(choices.root_keys.valid().map(list).sorted_by_key(|it| it.id));
    let root_key_ids = root_keys.iter().map(|key| key.id).dedup().collect();
    Ok(ListMacaroonIDsResponse { root_key_ids, root_keys })
}

pub async fn delete(instance: &Instance, id: u64) -> Result<DeleteMacaroonIdResponse, Status> {
    // Readers can fill the lane for reads.
    let before = instance.active()?.run(|node| node.choices()).await?;
    let deleted = before.root_keys.valid().any(|key| key.id == id);
    let remove = move |choices: &mut Choices| {
        choices.root_keys.retain(|key| key.id != id);
        Ok(())
    };
    instance.active()?.change(move |node| node.choose(Box::new(remove))).await?;
    Ok(DeleteMacaroonIdResponse { deleted })
}

pub fn permissions() -> ListPermissionsResponse {
    let describe = |&(path, _, needs): &(&str, _, &str)| {
        let pairs = needs.split(' ').filter_map(|it| it.split_once(':'));
        let permissions = pairs.map(|(entity, action)| MacaroonPermission {
            entity: entity.into(),
            action: action.into(),
        });
        (path.to_owned(), MacaroonPermissionList { permissions: permissions.collect() })
    };
    let methods = METHODS.iter().filter(|(_, _, needs)| *needs != SEED);
    ListPermissionsResponse { method_permissions: methods.map(describe).collect() }
}
