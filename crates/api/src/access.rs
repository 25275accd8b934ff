//! Which calls exist, and which token may make them.

use std::sync::Arc;

use axum::http::HeaderMap;
use bitcoin::hashes::{Hash, sha256};
use picket_config::Config;
use tonic::Status;

use crate::instance::Instance;
use crate::shared::Token;

/// LND's clients send the bytes of their macaroon file under this key, in hex.
pub const TOKEN_HEADER: &str = "macaroon";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Call {
    /// Any host answers by itself.
    Status,
    /// The same, for a change.
    Local,
    Read,
    /// A read whose answer is a stream.
    Stream,
    /// A change that takes its turn. A repeat could undo a later change, so it is sent again only if
    /// it was certainly not started.
    Set,
    /// A change whose repeat pays nothing twice and undoes nothing. Many may run at once.
    Repeatable,
    /// A change that spends coins, and is sent again only if it was certainly not started.
    Spend,
    /// The same, with an answer that is a stream.
    SpendStream,
    /// A stream each way. It is never sent again.
    Duplex,
}

/// The changes that the fees token may make.
pub const PRICING: [&str; 3] = [
    "/lnrpc.Lightning/UpdateChannelPolicy",
    "/routerrpc.Router/UpdateChanStatus",
    "/picket.Operator/SetFees",
];

/// Changes that do not wait for the store to have room.
pub const URGENT: [&str; 5] = [
    "/picket.Operator/MoveEntry",
    "/picket.Operator/Handover",
    "/picket.Operator/Stop",
    "/picket.Operator/CloseChannel",
    "/picket.Operator/Vouch",
];

impl Call {
    pub fn is_read(self) -> bool {
        matches!(self, Self::Status | Self::Read | Self::Stream)
    }

    pub fn is_stream(self) -> bool {
        matches!(self, Self::Stream | Self::SpendStream | Self::Duplex)
    }

    pub fn may_be_repeated(self) -> bool {
        self.is_read() || self == Self::Repeatable
    }

    fn of(path: &str) -> Result<Self, Status> {
        let (service, method) = path.trim_start_matches('/').split_once('/').unwrap_or_default();
        Ok(match (service, method) {
            (
                "lnrpc.Lightning",
                "GetInfo" | "ListChannels" | "ClosedChannels" | "PendingChannels" | "ListPeers"
                | "WalletBalance" | "ChannelBalance" | "ForwardingHistory" | "FeeReport"
                | "GetChanInfo" | "GetNodeInfo" | "DescribeGraph",
            )
            | ("routerrpc.Router", "QueryMissionControl")
            | ("picket.Operator", "GetEpoch" | "GetSettings" | "ListTokens") => Self::Read,
            ("lnrpc.Lightning", "UpdateChannelPolicy")
            | (
                "picket.Operator",
                "CloseChannel" | "Vouch" | "SetFees" | "ChangeSettings" | "AddToken"
                | "RevokeToken",
            ) => Self::Set,
            ("picket.Operator", "OpenChannel" | "Withdraw") => Self::Spend,
            ("walletrpc.WalletKit", "EstimateFee") | ("verrpc.Versioner", "GetVersion") => {
                Self::Read
            }
            ("lnrpc.Lightning", "DisconnectPeer")
            | ("routerrpc.Router", "UpdateChanStatus")
            | ("walletrpc.WalletKit", "BumpFee")
            | ("picket.Operator", "Bump" | "MoveEntry") => Self::Set,
            // A dial may take long, and must not hold up the settings that wait their turn.
            ("lnrpc.Lightning", "ConnectPeer" | "SendCoins" | "BatchOpenChannel")
            | ("picket.Operator", "OpenChannels") => Self::Spend,
            ("lnrpc.Lightning", "ChannelAcceptor") | ("routerrpc.Router", "HtlcInterceptor") => {
                Self::Duplex
            }
            ("picket.Operator", "GetImport") => Self::Read,
            ("picket.Operator", "Import") => Self::Repeatable,
            ("picket.Operator", "GetPeerLimits") => Self::Read,
            ("picket.Operator", "SetPeerLimits") => Self::Set,
            (
                "lnrpc.Lightning",
                "LookupInvoice" | "ListInvoices" | "DecodePayReq" | "ListPayments",
            ) => Self::Read,
            ("routerrpc.Router", "TrackPaymentV2") => Self::Stream,
            ("lnrpc.Lightning", "AddInvoice" | "NewAddress")
            | ("picket.Operator", "Handover" | "Stop" | "NewAddress" | "FinishUpgrade")
            | ("invoicesrpc.Invoices", "CancelInvoice")
            | ("routerrpc.Router", "SendToRoute" | "SendToRouteV2") => Self::Repeatable,
            ("lnrpc.Lightning", "GetNetworkInfo" | "QueryRoutes")
            | ("routerrpc.Router", "BuildRoute") => Self::Read,
            ("routerrpc.Router", "ResetMissionControl") => Self::Set,
            ("routerrpc.Router", "SendPaymentV2") => Self::SpendStream,
            ("picket.Books", "WriteOffHistory" | "BookDeposit") => Self::Set,
            ("picket.Books", "Export" | "ListActions" | "ListFailures" | "ListCoins")
            | ("lnrpc.Lightning", "GetTransactions" | "ListUnspent")
            | ("walletrpc.WalletKit", "ListUnspent" | "ListSweeps") => Self::Read,
            ("routerrpc.Router", "SubscribeHtlcEvents") => Self::Stream,
            ("picket.Operator", "Status") => Self::Status,
            ("picket.Operator", "Start") => Self::Local,
            _ => return Err(Status::unimplemented(format!("Picket does not implement {path}"))),
        })
    }
}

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
        let is_about_tokens = path
            .strip_prefix("/picket.Operator/")
            .is_some_and(|method| matches!(method, "ListTokens" | "AddToken" | "RevokeToken"));
        match (Call::of(path)?, access) {
            _ if is_about_tokens != (access == Access::Keyholder) => {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A change that was listed among the reads would be open to every token.
    #[test]
    fn of_all_calls_only_those_named_as_reads_are_open_to_readers() {
        let protos = tonic::include_file_descriptor_set!("protos");
        let protos = prost_reflect::DescriptorPool::decode(&protos[..]).unwrap();
        let verbs = "Get List Lookup Query Describe Decode Estimate Export Subscribe Track";
        let others = "Status ClosedChannels PendingChannels WalletBalance ChannelBalance \
                      ForwardingHistory FeeReport BuildRoute";
        for service in protos.services() {
            for method in service.methods() {
                let (name, path) = (method.name(), format!("/{}/", service.full_name()));
                let is_read = verbs.split(' ').any(|verb| name.starts_with(verb))
                    || others.split(' ').any(|other| name == other);
                assert_eq!(Call::of(&(path + name)).unwrap().is_read(), is_read, "{name}");
            }
        }
    }
}
