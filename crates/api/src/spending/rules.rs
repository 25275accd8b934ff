//! What the spending policy makes of each call that changes something.

use tonic::Status;

use crate::methods::Call;
use crate::shared::Choices;

/// How a call is kept from taking the node's funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Its address is checked and its cost is counted, by the thread that lets the value out.
    Counted,
    /// It may loosen, and then needs the key, or the delay if there is none.
    Loosens,
    /// Its handler refuses the requests that would give a thief the node's own key.
    Restricted,
    /// It lets nothing out that the node owns.
    Free,
}

/// The methods by name, in any service. A test has a stolen token try each that is not free.
pub const RULES: &[(Rule, &str)] = &[
    (Rule::Counted, "SendPaymentV2 SendToRoute SendToRouteV2"),
    (Rule::Counted, "SendCoins SendMany Withdraw Bump BumpFee FinalizePsbt"),
    (Rule::Counted, "OpenChannel OpenChannelSync BatchOpenChannel OpenChannels OpenPresent"),
    (Rule::Counted, "ProposeChannels CloseChannel CloseChannelOnTerms BumpForceCloseFee Splice"),
    // A stopped node punishes no cheat, and claims no HTLC.
    (Rule::Loosens, "ChangeSpendingPolicy ChangeSettings AddTower Stop"),
    // Only where the policy has a key, as neither can wait for a delay.
    (Rule::Loosens, "Vouch RemoveTower"),
    // With that key its caller could speak to peers as the node, and read the node's onions.
    (Rule::Restricted, "DeriveSharedKey"),
    // The wallet's signatures come only from `FinalizePsbt`, and a push is counted when it is proposed.
    (Rule::Free, "FundPsbt ReleaseOutput FundingStateStep FundChannels PublishTransaction"),
    // No forward sends on more than it brought, whatever the fees and whatever a tool rules.
    (Rule::Free, "SetFees UpdateChannelPolicy UpdateChanStatus SetPeerLimits HtlcInterceptor"),
    // Under a policy its tool cannot trust a peer that the settings do not.
    (Rule::Free, "ChannelAcceptor ReleaseTool"),
    (Rule::Free, "AddInvoice AddHoldInvoice SettleInvoice CancelInvoice NewAddress"),
    (Rule::Free, "EndPayment ResetMissionControl ConnectPeer DisconnectPeer SignMessage"),
    // The policy binds every credential alike.
    (Rule::Free, "BakeMacaroon DeleteMacaroonID AddToken RevokeToken"),
    (Rule::Free, "ApproveLoosening ApproveWithSeed CancelLoosening"),
    (Rule::Free, "BookDeposit WriteOffHistory Import FinishUpgrade Handover MoveEntry Start"),
];

/// The rule for the method at `path`.
pub fn rule_of(path: &str) -> Option<Rule> {
    let name = path.rsplit('/').next()?;
    RULES.iter().find(|(_, names)| names.split(' ').any(|it| it == name)).map(|(rule, _)| *rule)
}

/// The path of every method that changes something.
pub fn changes() -> impl Iterator<Item = &'static str> {
    crate::methods::METHODS.iter().filter(|row| !row.1.is_read()).map(|row| row.0)
}

/// Refuses a change that has no rule.
pub(crate) fn admit(call: Call, path: &str, choices: &Choices) -> Result<(), Status> {
    if choices.spending.is_none() || call.is_read() {
        return Ok(());
    }
    match rule_of(path) {
        Some(_) => Ok(()),
        None => Err(Status::failed_precondition(
            "no token may make this call while the node has a spending policy",
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_change_has_one_rule_and_every_rule_its_method() {
        for path in changes() {
            assert!(rule_of(path).is_some(), "say in `RULES` what a thief can do with {path}");
        }
        let names = Vec::from_iter(RULES.iter().flat_map(|(_, names)| names.split(' ')));
        for name in &names {
            assert!(changes().any(|path| path.ends_with(&format!("/{name}"))), "{name}");
            assert_eq!(names.iter().filter(|it| *it == name).count(), 1, "{name}");
        }
    }
}
