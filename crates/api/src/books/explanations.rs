//! Why a forward failed and what to do, for a reader who does not know Lightning's terms.

use picket_history::{Limit, Reason};

/// What happened, and the advice.
pub fn explain(reason: Reason, limit: Option<Limit>) -> (String, String) {
    use Reason::*;
    const TERMS: &str = "nothing, unless the terms in `picket fees` are not what you meant";
    const ROOM: &str = "see `picket failures --summary to` for the channel";
    let (what, advice) = match reason {
        Downstream => (
            "We passed it on, and a later node or the payee failed it",
            "nothing, as payers try many routes",
        ),
        OnChain => (
            "We passed it on, and the channel closed before it was paid",
            "nothing, as the payer gets the money back",
        ),
        NoBalance => ("We had too little money in the outgoing channel", ROOM),
        NoSlot => ("The outgoing channel had too many payments under way", ROOM),
        InFlightLimit => ("The next peer takes no more money under way at once", ROOM),
        Exposure => ("It would have put too much at risk if a channel closed", ROOM),
        BelowMinimum => ("It was smaller than the outgoing channel allows", TERMS),
        AboveMaximum => ("It was larger than the outgoing channel allows", TERMS),
        FeeTooLow => ("The payer offered less than our fee", TERMS),
        BadExpiry => (
            "Its deadline was too near or too far",
            "if there are many, check that bitcoind has the latest block",
        ),
        PeerOffline => (
            "The next peer was offline",
            "if many peers are, check the network; `picket peers` lists them",
        ),
        Disabled => {
            ("The outgoing channel is disabled or closing", "nothing, if you meant it to be")
        }
        Closed => ("One of its channels has closed", "nothing, as payers will learn of the close"),
        UnknownChannel => (
            "The payer named a channel that we do not have",
            "nothing, as the fault is the payer's",
        ),
        Overload => (
            "This node was too busy, short of room or behind the chain",
            "see the alerts in `picket status`",
        ),
        BadOnion => (
            "The payer's instructions were unreadable, or had been used before",
            "nothing, as the fault is the payer's",
        ),
        IncomingLimit => (
            "The paying peer or its channel was past one of our limits",
            "see `picket failures --summary from` for the channel",
        ),
    };
    // The other reasons have one limit each, which their words already name.
    let named = limit.filter(|_| !matches!(reason, NoBalance | InFlightLimit));
    (
        named.map_or(what.into(), |limit| format!("{what}. The limit: {limit}")),
        limit.map_or(advice, Limit::remedy).into(),
    )
}
