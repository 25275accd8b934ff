//! Which token may make which call.

use std::sync::Arc;

use axum::http::HeaderMap;
use bitcoin::hashes::{Hash, sha256};
use picket_config::Config;
use tonic::Status;

use crate::instance::Instance;
use crate::methods::{self, Call, PRICING, SEED};
use crate::shared::Token;

/// LND's clients send the bytes of their macaroon file under this key, in hex.
pub const TOKEN_HEADER: &str = "macaroon";

/// What a token allows, from the least trusted to the most.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    /// Reading, and setting the terms on which channels forward.
    Fees,
    Admin,
    /// Changing tokens, and nothing else. Its token derives from the seed, so a stolen admin token
    /// can neither make another nor lock the operator out.
    Keyholder,
}

pub fn keyholder_token(config: &Config) -> anyhow::Result<String> {
    Ok(hex::encode(config.seed()?.derive("api keyholder")))
}

fn hash_of(headers: &HeaderMap) -> Option<sha256::Hash> {
    let file = hex::decode(headers.get(TOKEN_HEADER)?).ok()?;
    let presented = file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&file).trim_ascii();
    Some(sha256::Hash::hash(presented))
}

pub struct Tokens {
    keyholder: sha256::Hash,
    instance: Arc<Instance>,
}

impl Tokens {
    pub fn new(instance: Arc<Instance>) -> anyhow::Result<Self> {
        let keyholder = sha256::Hash::hash(keyholder_token(&instance.config)?.as_bytes());
        Ok(Self { keyholder, instance })
    }

    /// The kind and the id of the token in `headers`, which has been admitted.
    pub fn name(&self, headers: &HeaderMap) -> String {
        let (hash, choices) = (hash_of(headers), self.instance.member.choices());
        match choices.tokens.iter().find(|token| Some(token.sha256) == hash) {
            Some(token) => format!("{}:{}", token.kind, token.id()),
            None if hash == Some(self.keyholder) => "seed".to_owned(),
            None => "revoked".to_owned(),
        }
    }

    /// What the token in `headers` allows. Only hashes are compared, so timing shows nothing.
    pub fn access(&self, headers: &HeaderMap) -> Option<Access> {
        let hash = hash_of(headers)?;
        let choices = self.instance.member.choices();
        let is =
            |kind| choices.tokens.iter().any(|token| token.sha256 == hash && token.kind == kind);
        (is(Token::ADMIN).then_some(Access::Admin))
            .or(is(Token::FEES).then_some(Access::Fees))
            .or(is(Token::READONLY).then_some(Access::Read))
            .or((hash == self.keyholder).then_some(Access::Keyholder))
    }

    /// Says what kind of call `path` is, if the token in `headers` may make it.
    pub fn admit(&self, path: &str, headers: &HeaderMap) -> Result<Call, Status> {
        let access = self.access(headers).ok_or_else(|| {
            Status::unauthenticated(
                "the token is unknown or revoked; give this cluster's present admin.token or \
                 readonly.token file as the macaroon",
            )
        })?;
        let (call, needs) = methods::find(path)?;
        match (call, access) {
            _ if (needs == SEED) != (access == Access::Keyholder) => {
                Err(Status::permission_denied(
                    "tokens are managed by `picket token`, with a key that allows nothing else",
                ))
            }
            (call, Access::Fees) if PRICING.contains(&path) => Ok(call),
            (call, Access::Read | Access::Fees) if !call.is_read() => {
                Err(Status::permission_denied("this call needs admin.token"))
            }
            (call, _) => Ok(call),
        }
    }
}
