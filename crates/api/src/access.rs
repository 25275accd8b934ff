//! Which calls exist, and which token may make them.

use axum::http::HeaderMap;
use picket_config::{Config, Secret};
use subtle::ConstantTimeEq;
use tonic::Status;

/// LND's clients send the bytes of their macaroon file under this key, in hex.
pub const TOKEN_HEADER: &str = "macaroon";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Call {
    /// Any host answers by itself.
    Status,
    Read,
    /// A change that does no harm if it is made twice.
    Set,
    /// A change that spends coins, and is sent again only if it was certainly not started.
    Spend,
}

impl Call {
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
            | ("picket.Operator", "GetEpoch") => Self::Read,
            ("lnrpc.Lightning", "UpdateChannelPolicy")
            | (
                "picket.Operator",
                "Handover" | "CloseChannel" | "Vouch" | "SetFees" | "NewAddress",
            ) => Self::Set,
            ("picket.Operator", "OpenChannel" | "Withdraw") => Self::Spend,
            ("picket.Operator", "Status") => Self::Status,
            _ => return Err(Status::unimplemented(format!("Picket does not implement {path}"))),
        })
    }
}

/// What a token allows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Admin,
}

pub struct Tokens {
    admin: Secret<String>,
    readonly: Secret<String>,
}

impl Tokens {
    pub fn read(config: &Config) -> anyhow::Result<Self> {
        Ok(Self { admin: config.admin_token()?, readonly: config.readonly_token()? })
    }

    /// Which token `headers` hold, if either.
    pub fn access(&self, headers: &HeaderMap) -> Option<Access> {
        let file = headers.get(TOKEN_HEADER).and_then(|value| hex::decode(value).ok());
        let file = file.unwrap_or_default();
        let presented = file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&file).trim_ascii();
        let is = |token: &Secret<String>| bool::from(presented.ct_eq(token.expose().as_bytes()));
        is(&self.admin).then_some(Access::Admin).or(is(&self.readonly).then_some(Access::Read))
    }

    /// Says what kind of call `path` is, if the token in `headers` may make it.
    pub fn admit(&self, path: &str, headers: &HeaderMap) -> Result<Call, Status> {
        let access = self.access(headers).ok_or_else(|| {
            Status::unauthenticated(
                "give this cluster's admin.token or readonly.token file as the macaroon",
            )
        })?;
        match Call::of(path)? {
            Call::Set | Call::Spend if access != Access::Admin => {
                Err(Status::permission_denied("this call needs admin.token"))
            }
            call => Ok(call),
        }
    }
}
