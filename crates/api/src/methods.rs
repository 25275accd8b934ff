//! Which calls exist, how each is delivered, and which permissions it needs.

use std::sync::LazyLock;

use prost_reflect::{DescriptorPool, MethodDescriptor};
use tonic::Status;

use self::Call::{Duplex, Local, Read, Repeatable, Set, Spend, SpendStream, Stream};
use crate::wire::{FRAME_HEADER_BYTES, MAX_FIELDS, count_fields};

/// The definitions in `proto/`.
static PROTOS: LazyLock<DescriptorPool> = LazyLock::new(|| {
    let protos = tonic::include_file_descriptor_set!("protos");
    DescriptorPool::decode(&protos[..]).expect("the build made it")
});

/// Only the key that derives from the seed has this.
pub const SEED: &str = "seed:write";
/// For changes that could put any of the node's funds or records at risk.
const WHOLE_NODE: &str = "info:write onchain:write offchain:write";

/// Each method's path, its kind, and the permissions that it needs: LND's, if LND has the method.
pub const METHODS: &[(&str, Call, &str)] = &[
    ("/lnrpc.Lightning/AddInvoice", Repeatable, "invoices:write"),
    ("/lnrpc.Lightning/BakeMacaroon", Set, "macaroon:generate"),
    ("/lnrpc.Lightning/BatchOpenChannel", Spend, "onchain:write offchain:write"),
    ("/lnrpc.Lightning/ChannelAcceptor", Duplex, "onchain:write offchain:write"),
    ("/lnrpc.Lightning/ChannelBalance", Read, "offchain:read"),
    ("/lnrpc.Lightning/CloseChannel", SpendStream, "onchain:write offchain:write"),
    ("/lnrpc.Lightning/ClosedChannels", Read, "offchain:read"),
    // A dial may take long, and must not hold up the settings that wait their turn.
    ("/lnrpc.Lightning/ConnectPeer", Spend, "peers:write"),
    ("/lnrpc.Lightning/DecodePayReq", Read, "offchain:read"),
    ("/lnrpc.Lightning/DeleteMacaroonID", Set, "macaroon:write"),
    ("/lnrpc.Lightning/DescribeGraph", Read, "info:read"),
    ("/lnrpc.Lightning/DisconnectPeer", Set, "peers:write"),
    ("/lnrpc.Lightning/EstimateFee", Read, "onchain:read"),
    ("/lnrpc.Lightning/ExportAllChannelBackups", Read, "offchain:read"),
    ("/lnrpc.Lightning/FeeReport", Read, "offchain:read"),
    ("/lnrpc.Lightning/ForwardingHistory", Read, "offchain:read"),
    ("/lnrpc.Lightning/FundingStateStep", Spend, "onchain:write offchain:write"),
    ("/lnrpc.Lightning/GetChanInfo", Read, "info:read"),
    ("/lnrpc.Lightning/GetInfo", Read, "info:read"),
    ("/lnrpc.Lightning/GetNetworkInfo", Read, "info:read"),
    ("/lnrpc.Lightning/GetNodeInfo", Read, "info:read"),
    ("/lnrpc.Lightning/GetTransactions", Read, "onchain:read"),
    ("/lnrpc.Lightning/ListAliases", Read, "offchain:read"),
    ("/lnrpc.Lightning/ListChannels", Read, "offchain:read"),
    ("/lnrpc.Lightning/ListInvoices", Read, "invoices:read"),
    ("/lnrpc.Lightning/ListMacaroonIDs", Read, "macaroon:read"),
    ("/lnrpc.Lightning/ListPayments", Read, "offchain:read"),
    ("/lnrpc.Lightning/ListPeers", Read, "peers:read"),
    ("/lnrpc.Lightning/ListPermissions", Read, "info:read"),
    ("/lnrpc.Lightning/ListUnspent", Read, "onchain:read"),
    ("/lnrpc.Lightning/LookupInvoice", Read, "invoices:read"),
    ("/lnrpc.Lightning/NewAddress", Repeatable, "address:write"),
    ("/lnrpc.Lightning/OpenChannel", SpendStream, "onchain:write offchain:write"),
    ("/lnrpc.Lightning/OpenChannelSync", Spend, "onchain:write offchain:write"),
    ("/lnrpc.Lightning/PendingChannels", Read, "offchain:read"),
    ("/lnrpc.Lightning/QueryRoutes", Read, "info:read"),
    ("/lnrpc.Lightning/SendCoins", Spend, "onchain:write"),
    ("/lnrpc.Lightning/SendMany", Spend, "onchain:write"),
    ("/lnrpc.Lightning/SignMessage", Set, "message:write"),
    ("/lnrpc.Lightning/SubscribeChannelBackups", Stream, "offchain:read"),
    ("/lnrpc.Lightning/SubscribeChannelEvents", Stream, "offchain:read"),
    ("/lnrpc.Lightning/SubscribeChannelGraph", Stream, "info:read"),
    ("/lnrpc.Lightning/SubscribeInvoices", Stream, "invoices:read"),
    ("/lnrpc.Lightning/SubscribePeerEvents", Stream, "peers:read"),
    ("/lnrpc.Lightning/SubscribeTransactions", Stream, "onchain:read"),
    ("/lnrpc.Lightning/UpdateChannelPolicy", Set, "offchain:write"),
    ("/lnrpc.Lightning/VerifyMessage", Read, "message:read"),
    ("/lnrpc.Lightning/WalletBalance", Read, "onchain:read"),
    ("/lnrpc.State/GetState", Read, "info:read"),
    ("/lnrpc.State/SubscribeState", Stream, "info:read"),
    ("/invoicesrpc.Invoices/AddHoldInvoice", Repeatable, "invoices:write"),
    ("/invoicesrpc.Invoices/CancelInvoice", Repeatable, "invoices:write"),
    ("/invoicesrpc.Invoices/LookupInvoiceV2", Read, "invoices:read"),
    ("/invoicesrpc.Invoices/SettleInvoice", Repeatable, "invoices:write"),
    ("/invoicesrpc.Invoices/SubscribeSingleInvoice", Stream, "invoices:read"),
    ("/routerrpc.Router/BuildRoute", Read, "offchain:read"),
    ("/routerrpc.Router/EstimateRouteFee", Read, "offchain:read"),
    ("/routerrpc.Router/HtlcInterceptor", Duplex, "offchain:write"),
    ("/routerrpc.Router/QueryMissionControl", Read, "offchain:read"),
    ("/routerrpc.Router/ResetMissionControl", Set, "offchain:write"),
    ("/routerrpc.Router/SendPaymentV2", SpendStream, "offchain:write"),
    ("/routerrpc.Router/SendToRoute", Repeatable, "offchain:write"),
    ("/routerrpc.Router/SendToRouteV2", Repeatable, "offchain:write"),
    ("/routerrpc.Router/SubscribeHtlcEvents", Stream, "offchain:read"),
    ("/routerrpc.Router/TrackPaymentV2", Stream, "offchain:read"),
    ("/routerrpc.Router/TrackPayments", Stream, "offchain:read"),
    ("/routerrpc.Router/UpdateChanStatus", Set, "offchain:write"),
    ("/chainrpc.ChainNotifier/RegisterBlockEpochNtfn", Stream, "onchain:read"),
    // Its caller could connect to a peer as the node, and have it close a channel.
    ("/signrpc.Signer/DeriveSharedKey", Set, "signer:generate onchain:write offchain:write"),
    ("/verrpc.Versioner/GetVersion", Read, "info:read"),
    ("/walletrpc.WalletKit/BumpFee", Set, "onchain:write"),
    ("/walletrpc.WalletKit/BumpForceCloseFee", Set, "onchain:write"),
    ("/walletrpc.WalletKit/EstimateFee", Read, "onchain:read"),
    ("/walletrpc.WalletKit/FinalizePsbt", Spend, "onchain:write"),
    ("/walletrpc.WalletKit/FundPsbt", Spend, "onchain:write"),
    ("/walletrpc.WalletKit/GetTransaction", Read, "onchain:read"),
    ("/walletrpc.WalletKit/ListAddresses", Read, "onchain:read"),
    ("/walletrpc.WalletKit/ListLeases", Read, "onchain:read"),
    ("/walletrpc.WalletKit/ListSweeps", Read, "onchain:read"),
    ("/walletrpc.WalletKit/ListUnspent", Read, "onchain:read"),
    ("/walletrpc.WalletKit/PendingSweeps", Read, "onchain:read"),
    ("/walletrpc.WalletKit/PublishTransaction", Spend, "onchain:write"),
    ("/walletrpc.WalletKit/ReleaseOutput", Set, "onchain:write"),
    ("/walletrpc.WalletKit/RequiredReserve", Read, "onchain:read"),
    ("/picket.Books/BookDeposit", Set, WHOLE_NODE),
    ("/picket.Books/Export", Read, "onchain:read offchain:read invoices:read"),
    ("/picket.Books/GetOverview", Read, "onchain:read offchain:read"),
    ("/picket.Books/ListActions", Read, "onchain:read offchain:read invoices:read"),
    ("/picket.Books/ListCoins", Read, "onchain:read"),
    ("/picket.Books/ListFailures", Read, "offchain:read"),
    ("/picket.Books/WriteOffHistory", Set, WHOLE_NODE),
    ("/picket.Operator/AddToken", Set, SEED),
    ("/picket.Operator/AddTower", Set, WHOLE_NODE),
    ("/picket.Operator/ApproveLoosening", Set, WHOLE_NODE),
    ("/picket.Operator/ApproveWithSeed", Set, SEED),
    ("/picket.Operator/Bump", Set, "onchain:write"),
    ("/picket.Operator/CancelLoosening", Set, WHOLE_NODE),
    ("/picket.Operator/ChangeSettings", Set, WHOLE_NODE),
    ("/picket.Operator/ChangeSpendingPolicy", Set, WHOLE_NODE),
    ("/picket.Operator/CloseChannel", Set, "onchain:write offchain:write"),
    ("/picket.Operator/CloseChannelOnTerms", Set, "onchain:write offchain:write"),
    ("/picket.Operator/EndPayment", Set, WHOLE_NODE),
    ("/picket.Operator/FinishUpgrade", Repeatable, WHOLE_NODE),
    ("/picket.Operator/FundChannels", Spend, "onchain:write offchain:write"),
    ("/picket.Operator/GetEpoch", Read, "info:read"),
    ("/picket.Operator/GetImport", Read, "offchain:read"),
    ("/picket.Operator/GetPeerLimits", Read, "offchain:read"),
    ("/picket.Operator/GetSettings", Read, "info:read"),
    ("/picket.Operator/GetSpendingPolicy", Read, "onchain:read offchain:read"),
    ("/picket.Operator/Handover", Repeatable, "info:write"),
    ("/picket.Operator/Import", Repeatable, WHOLE_NODE),
    ("/picket.Operator/ListTokens", Read, SEED),
    ("/picket.Operator/ListTowers", Read, "onchain:read offchain:read"),
    ("/picket.Operator/MoveEntry", Set, "info:write"),
    ("/picket.Operator/NewAddress", Repeatable, "address:write"),
    ("/picket.Operator/OpenChannel", Spend, "onchain:write offchain:write"),
    ("/picket.Operator/OpenChannels", Spend, "onchain:write offchain:write"),
    ("/picket.Operator/OpenPresent", Spend, "onchain:write offchain:write"),
    ("/picket.Operator/ProposeChannels", Spend, "onchain:write offchain:write"),
    ("/picket.Operator/ReleaseTool", Set, "onchain:write offchain:write"),
    ("/picket.Operator/RemoveTower", Set, WHOLE_NODE),
    ("/picket.Operator/RevokeToken", Set, SEED),
    ("/picket.Operator/SetFees", Set, "offchain:write"),
    ("/picket.Operator/SetPeerLimits", Set, "offchain:write"),
    ("/picket.Operator/Splice", Spend, "onchain:write offchain:write"),
    ("/picket.Operator/Start", Local, WHOLE_NODE),
    ("/picket.Operator/Status", Call::Status, "info:read"),
    ("/picket.Operator/Stop", Repeatable, "info:write"),
    ("/picket.Operator/Vouch", Set, WHOLE_NODE),
    ("/picket.Operator/Withdraw", Spend, "onchain:write"),
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Call {
    /// Any host answers by itself.
    Status,
    /// The same, for a change to a stopped cluster.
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
pub const URGENT: [&str; 8] = [
    "/invoicesrpc.Invoices/SettleInvoice",
    "/picket.Operator/MoveEntry",
    "/picket.Operator/Handover",
    "/picket.Operator/Stop",
    "/picket.Operator/CloseChannel",
    "/picket.Operator/CloseChannelOnTerms",
    "/lnrpc.Lightning/CloseChannel",
    "/picket.Operator/Vouch",
];

/// Whether the call may start only while its caller is known to wait. `SettleInvoice` is not among
/// them, since its caller may have paid out already.
pub fn moves_money(call: Call, path: &str) -> bool {
    let others = [
        "/invoicesrpc.Invoices/CancelInvoice",
        "/routerrpc.Router/SendToRoute",
        "/routerrpc.Router/SendToRouteV2",
        "/walletrpc.WalletKit/BumpFee",
        "/walletrpc.WalletKit/BumpForceCloseFee",
        "/picket.Operator/Bump",
        "/picket.Operator/CloseChannel",
        "/picket.Operator/CloseChannelOnTerms",
    ];
    matches!(call, Spend | SpendStream) || others.contains(&path)
}

/// Whether its repeat would spend again.
pub fn spends_coins(call: Call, path: &str) -> bool {
    call == Spend || path == OPEN_CHANNEL
}

/// The one stream whose repeat would spend again.
pub const OPEN_CHANNEL: &str = "/lnrpc.Lightning/OpenChannel";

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
}

/// The kind of the method at `path`, and the permissions that it needs.
pub fn find(path: &str) -> Result<(Call, &'static str), Status> {
    let row = METHODS.iter().find(|row| row.0 == path).map(|&(_, call, needs)| (call, needs));
    row.ok_or_else(|| crate::lnd::absent(path))
}

/// The bytes that one byte of a read's request may take once it is decoded. An empty item of a list
/// is sent as two.
pub fn weight(call: Call, path: &str) -> usize {
    let has_list = |it: MethodDescriptor| it.input().fields().any(|it| it.is_list() || it.is_map());
    if call.is_read() && descriptor(path).is_some_and(has_list) { 32 } else { 1 }
}

/// A change is decoded twice, and may grow a hundredfold. Only transactions and Picket's own lists
/// need to be large.
pub fn check_size(call: Call, path: &str, body: &[u8]) -> Result<(), Status> {
    const MOST_BYTES: usize = 64 << 10;
    if body.len() <= MOST_BYTES || call.is_read() {
        return Ok(());
    }
    let may_be_large = path.starts_with("/picket.")
        || find(path)?.1.contains("onchain:write")
        || path.ends_with("/SignMessage");
    let count = |it: MethodDescriptor| count_fields(&it.input(), &body[FRAME_HEADER_BYTES..]);
    let limit = if !may_be_large {
        format!("{MOST_BYTES} bytes")
    } else if descriptor(path).map(count) > Some(MAX_FIELDS) {
        format!("{MAX_FIELDS} fields")
    } else {
        return Ok(());
    };
    Err(Status::resource_exhausted(format!("this request has at most {limit}")))
}

/// Whether `lncli` may wait on it for longer than the timeout that it gives each call's macaroon.
pub fn outlasts_call_timeout(call: Call, path: &str) -> bool {
    let waits = ["/routerrpc.Router/TrackPaymentV2", "/lnrpc.State/SubscribeState"];
    call == SpendStream || waits.contains(&path)
}

pub fn descriptor(path: &str) -> Option<MethodDescriptor> {
    let (service, method) = path.strip_prefix('/')?.split_once('/')?;
    PROTOS.get_service_by_name(service)?.methods().find(|it| it.name() == method)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A change that was listed among the reads would be open to every token.
    #[test]
    fn every_method_has_a_row_and_only_those_named_as_reads_are_open_to_readers() {
        let verbs = "Get List Lookup Query Describe Decode Estimate Export Subscribe Track";
        let others = "Status ClosedChannels PendingChannels WalletBalance ChannelBalance \
                      ForwardingHistory FeeReport BuildRoute VerifyMessage PendingSweeps \
                      RequiredReserve RegisterBlockEpochNtfn";
        let methods = Vec::from_iter(PROTOS.services().flat_map(|it| Vec::from_iter(it.methods())));
        for method in &methods {
            let name = method.name();
            let path = format!("/{}/{name}", method.parent_service().full_name());
            let (call, needs) = find(&path).expect("every method needs a row in `METHODS`");
            let is_read = verbs.split(' ').any(|verb| name.starts_with(verb))
                || others.split(' ').any(|other| name == other);
            assert_eq!(call.is_read(), is_read, "{name}");
            assert_eq!(call.is_stream(), method.is_server_streaming(), "{name}");
            assert!(is_read || needs.split(' ').any(|it| !it.ends_with(":read")), "{name}");
        }
        assert_eq!(METHODS.len(), methods.len(), "a row is repeated, or has no method");
    }

    #[test]
    fn every_change_needs_its_callers_consent_unless_it_is_named_here() {
        let exempt = "AddInvoice AddHoldInvoice SettleInvoice NewAddress SignMessage \
                      DeriveSharedKey BakeMacaroon DeleteMacaroonID AddToken RevokeToken \
                      ChannelAcceptor HtlcInterceptor ReleaseTool DisconnectPeer UpdateChannelPolicy \
                      UpdateChanStatus SetFees SetPeerLimits ChangeSettings ResetMissionControl \
                      ChangeSpendingPolicy ApproveLoosening ApproveWithSeed CancelLoosening \
                      ReleaseOutput BookDeposit WriteOffHistory FinishUpgrade Handover Import \
                      MoveEntry Start Stop Vouch EndPayment AddTower RemoveTower";
        for &(path, call, _) in METHODS.iter().filter(|row| !row.1.is_read()) {
            let is_exempt = exempt.split(' ').any(|name| path.rsplit('/').next() == Some(name));
            assert_eq!(moves_money(call, path), !is_exempt, "{path}");
        }
    }
}
