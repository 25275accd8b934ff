//! Who makes a call, by its token or macaroon, and whether they may.

use std::net::IpAddr;
use std::sync::Arc;

use axum::http::{HeaderMap, HeaderValue};
use bitcoin::hashes::{Hash, sha256};
use itertools::Itertools;
use picket_config::Config;
use ring::hmac;
use tonic::Status;

use crate::instance::Instance;
use crate::macaroon::{Grant, Oven, preset};
use crate::methods::{self, Call, PRICING, SEED};
use crate::shared::Token;

/// LND's clients send the bytes of their macaroon file under this key, in hex.
pub const TOKEN_HEADER: &str = "macaroon";
/// The same over REST.
const REST_TOKEN_HEADER: &str = "grpc-metadata-macaroon";
/// The address from which a call came to its first host, and that host's signature.
const ADDRESS_HEADER: &str = "picket-caller-address";

/// What a token allows, from the least trusted to the most. A macaroon ranks with one of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    /// Reading, and setting the terms on which channels forward.
    Fees,
    Admin,
    /// Changing tokens, and approving loosenings. Its token derives from the seed, so a stolen admin token
    /// can neither make another nor lock the operator out.
    Keyholder,
}

/// Whoever has presented a valid token or macaroon.
#[derive(Clone)]
pub struct Holder {
    /// For the record of actions: a token's kind and id, or `macaroon` and its root keys.
    pub name: String,
    pub access: Access,
    /// The id of the token, or of the one from which the macaroon descends.
    pub token: String,
    /// A token has no lineage.
    pub grant: Grant,
    address: Option<IpAddr>,
}

pub fn keyholder_token(config: &Config) -> anyhow::Result<String> {
    Ok(hex::encode(config.seed()?.derive("api keyholder")))
}

pub fn presented(headers: &HeaderMap) -> Option<&HeaderValue> {
    headers.get(TOKEN_HEADER).or_else(|| headers.get(REST_TOKEN_HEADER))
}

pub struct Tokens {
    keyholder: sha256::Hash,
    oven: Oven,
    address_key: hmac::Key,
    instance: Arc<Instance>,
}

impl Tokens {
    pub fn new(instance: Arc<Instance>) -> anyhow::Result<Self> {
        let config = &instance.config;
        let keyholder = sha256::Hash::hash(keyholder_token(config)?.as_bytes());
        let address_key = hmac::Key::new(hmac::HMAC_SHA256, &config.seed()?.derive("api address"));
        Ok(Self { keyholder, oven: Oven::new(config)?, address_key, instance })
    }

    /// Notes where a call came from, unless a standby has. The active sees only that standby.
    pub fn note_address(&self, headers: &mut HeaderMap, from: IpAddr) {
        if self.address(headers).is_none() {
            let from = from.to_canonical().to_string();
            let signature = hex::encode(hmac::sign(&self.address_key, from.as_bytes()));
            let note = format!("{from} {signature}").parse().expect("it is ASCII");
            headers.insert(ADDRESS_HEADER, note);
        }
    }

    fn address(&self, headers: &HeaderMap) -> Option<IpAddr> {
        let (from, signature) = headers.get(ADDRESS_HEADER)?.to_str().ok()?.split_once(' ')?;
        hmac::verify(&self.address_key, from.as_bytes(), &hex::decode(signature).ok()?).ok()?;
        from.parse().ok()
    }

    /// The rank of the token or macaroon in `headers`, whatever its caveats say.
    pub fn access(&self, headers: &HeaderMap) -> Option<Access> {
        self.recognise(headers).ok().map(|holder| holder.access)
    }

    /// Whether that is a macaroon with a caveat on the time.
    pub fn has_end(&self, headers: &HeaderMap) -> bool {
        self.recognise(headers).is_ok_and(|holder| holder.grant.caveats.has_end())
    }

    fn recognise(&self, headers: &HeaderMap) -> Result<Holder, String> {
        let file = presented(headers).and_then(|it| hex::decode(it).ok()).unwrap_or_default();
        self.token_holder(&file).map(Ok).unwrap_or_else(|| {
            self.macaroon_holder(self.oven.open(&file).ok_or(
                "the token is unknown or revoked; give a macaroon, or this cluster's present \
                 admin.token or readonly.token file",
            )??)
        })
    }

    /// Only hashes are compared, so timing shows nothing.
    fn token_holder(&self, file: &[u8]) -> Option<Holder> {
        let text = file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(file).trim_ascii();
        let (hash, choices) = (sha256::Hash::hash(text), self.instance.member.credentials());
        let kinds = [
            (Token::ADMIN, Access::Admin),
            (Token::FEES, Access::Fees),
            (Token::READONLY, Access::Read),
        ];
        let of_kind = |(kind, access)| {
            let token = choices.tokens.iter().find(|it| it.sha256 == hash && it.kind == kind)?;
            Some((format!("{kind}:{}", token.id()), token.id(), access))
        };
        let seed = || ("seed".to_owned(), String::new(), Access::Keyholder);
        let (name, token, access) =
            kinds.into_iter().find_map(of_kind).or((hash == self.keyholder).then(seed))?;
        let permissions = (access == Access::Admin).then(|| preset("admin")).flatten();
        let grant = Grant { permissions: permissions.unwrap_or_default(), ..Grant::default() };
        Some(Holder { name, access, token, grant, address: None })
    }

    fn macaroon_holder(&self, grant: Grant) -> Result<Holder, String> {
        let choices = self.instance.member.credentials();
        let keys = choices.root_keys.find(&grant.lineage).filter(|keys| !keys.is_empty());
        let keys = keys.ok_or("the macaroon has expired or been revoked, or what baked it has")?;
        let name = format!("macaroon:{}", keys.iter().map(|key| key.label()).join(":"));
        let access = match grant.permissions.has("onchain:write offchain:write") {
            true => Access::Admin,
            false if grant.permissions.pairs().all(|(_, action)| action == "read") => Access::Read,
            false => Access::Fees,
        };
        Ok(Holder { name, access, token: keys[0].token.clone(), grant, address: None })
    }

    /// Says what kind of call `path` is and who makes it, if they may.
    pub fn admit(&self, path: &str, headers: &HeaderMap) -> Result<(Call, Holder), Status> {
        let mut holder = self.recognise(headers).map_err(Status::unauthenticated)?;
        holder.address = self.address(headers);
        holder.grant.caveats.check(holder.address).map_err(Status::unauthenticated)?;
        let (call, needs) = methods::find(path)?;
        let refusal = match holder.access {
            access if (needs == SEED) != (access == Access::Keyholder) => {
                "tokens are managed by `picket token`, with a key that serves only for that and for \
                 `picket spending approve --seed`".into()
            }
            _ if holder.is_macaroon() && !holder.grant.permissions.allows(path) => {
                format!("permission denied: this call needs {needs}")
            }
            Access::Fees if PRICING.contains(&path) => return Ok((call, holder)),
            Access::Read | Access::Fees if !holder.is_macaroon() && !call.is_read() => {
                "this call needs admin.token".into()
            }
            _ => return Ok((call, holder)),
        };
        Err(Status::permission_denied(refusal))
    }

    /// Why a call that `holder` began must end, if it must.
    pub fn lapse(&self, holder: &Holder) -> Option<Status> {
        let (choices, Grant { lineage, caveats, .. }) =
            (self.instance.member.credentials(), &holder.grant);
        let reason = if !choices.tokens.iter().any(|token| token.id() == holder.token) {
            "the token has been revoked".into()
        } else if choices.root_keys.find(lineage).is_none() {
            "the macaroon has expired or been revoked".into()
        } else {
            caveats.check(holder.address).err()?
        };
        Some(Status::unauthenticated(reason))
    }
}

impl Holder {
    /// Names its token or macaroon. Several macaroons can have one `name`.
    pub fn credential(&self) -> String {
        format!("{} {}", self.name, hex::encode(&self.grant.nonce))
    }

    pub fn is_macaroon(&self) -> bool {
        !self.grant.lineage.is_empty()
    }
}
