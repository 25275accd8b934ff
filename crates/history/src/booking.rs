//! What the books record besides forwards. All of it is stored: add variants only at the end.

use serde::{Deserialize, Serialize};

const MEMO: &str = "memo: ";
const LABEL: &str = "label: ";

/// Why the node's balance changed, or why money moved within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// What the node owned when its books began.
    OpeningBalance,
    /// Somebody paid the wallet.
    Deposit,
    /// The wallet paid somebody.
    Withdrawal,
    /// The fee of that.
    WithdrawalFee,
    /// The wallet funded a channel.
    Open,
    /// The fee of that.
    OpenFee,
    /// What a channel's funder gave the other side at the start.
    Push,
    /// A cooperative close paid the wallet.
    Close,
    /// The fee of a closing transaction, with the anchors of a commitment.
    CloseFee,
    /// A closed channel's outputs came to the wallet.
    Sweep,
    /// The fee of that, or of an HTLC transaction.
    SweepFee,
    /// The fee of a child that raised its parent's rate.
    BumpFee,
    /// The fee of splitting the wallet's coins.
    SplitFee,
    /// An anchor output that we spent.
    Anchor,
    /// Millisatoshis, which the chain cannot pay.
    Remainder,
    /// A balance or an HTLC that was too small for an output, or to be worth a sweep.
    Dust,
    /// An HTLC's output that the peer took, while the channel's balance counted it as ours.
    HtlcLost,
    /// An HTLC's output that is ours, though the channel's balance did not count it.
    HtlcWon,
    /// A forward or a payment counted an HTLC as paid, and its channel's balance never paid it.
    HtlcCredit,
    /// What a revoked commitment gave us beyond our balance.
    Penalty,
    /// What a commitment that the node has no record of gave us, less our balance.
    UnknownClose,
    /// A balance that somebody else spent, or whose channel a reorganisation undid.
    Lost,
    /// The fees of settled forwards.
    ForwardFees,
    /// What the payee of one of our payments got.
    Payment,
    /// Its routing fee.
    PaymentFee,
    /// A payment to this node.
    Receipt,
    /// Either end of a payment from this node to itself.
    Rebalance,
    /// Its routing fee.
    RebalanceFee,
    /// The sum of the lines in segments that are written off. It is never stored.
    LostHistory,
}

/// One line of the books.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// When the node booked it, by the [`clock`](crate::clock).
    pub unix_ms: u64,
    /// What happened.
    pub kind: Kind,
    /// What it added to the node's balance.
    pub change_msat: i64,
    /// What it moved between the wallet and a channel.
    pub moved_msat: i64,
    /// The channel's short id.
    pub scid: Option<u64>,
    /// A transaction's id as people write it, or a payment's hash.
    pub reference: Option<[u8; 32]>,
    /// The address of a deposit or a withdrawal, and then any memo and label of the operator's.
    pub note: String,
}

impl Line {
    /// A line that names nothing.
    pub fn new(unix_ms: u64, kind: Kind, change_msat: i64) -> Self {
        let note = String::new();
        Self { unix_ms, kind, change_msat, moved_msat: 0, scid: None, reference: None, note }
    }

    /// Ends its note with the operator's memo for its channel.
    pub fn add_memo(&mut self, text: &str) {
        self.add_to_note(MEMO, text);
    }

    /// Ends its note with the operator's label for its transaction.
    pub fn add_label(&mut self, text: &str) {
        self.add_to_note(LABEL, text);
    }

    /// That label, if its note has nothing else, as that of a payment's fee has not.
    pub fn label(&self) -> Option<&str> {
        self.note.strip_prefix(LABEL)
    }

    fn add_to_note(&mut self, heading: &str, text: &str) {
        let gap = if self.note.is_empty() { "" } else { "; " };
        self.note.extend([gap, heading, text]);
    }

    /// The line that undoes this one, when its block leaves the chain.
    pub fn reversal(self, unix_ms: u64) -> Self {
        let (change_msat, moved_msat) = (-self.change_msat, -self.moved_msat);
        Self { unix_ms, change_msat, moved_msat, note: "undone by a reorganisation".into(), ..self }
    }
}

/// A transaction that pays the wallet or spends from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Without witnesses.
    #[serde(with = "serde_bytes")]
    pub raw: Vec<u8>,
    /// What it is for.
    pub kind: Kind,
    /// What it pays the wallet, less the coins that it spends.
    pub amount_sat: i64,
    /// Its fee, if it is ours and the values of its inputs are known.
    pub fee_sat: Option<u64>,
    /// The positions of the wallet's inputs.
    pub own_inputs: Vec<u32>,
    /// The positions of the wallet's outputs.
    pub own_outputs: Vec<u32>,
}

/// What one block means for the books.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// Its height.
    pub height: u32,
    /// Its hash, as people write it.
    pub hash: [u8; 32],
    /// The time in its header.
    pub unix_s: u32,
    /// The wallet's transactions in it.
    pub transactions: Vec<Transaction>,
    /// What they, and the channels that it funds, add to the books.
    pub lines: Vec<Line>,
}

/// An incoming HTLC: the node's own number for its channel, and its id there.
pub type Incoming = (u64, u64);

/// One step of the books. Each is logged in the same record as the change that it describes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Booking {
    /// The books begin with this line. What came before is part of it.
    Opening(Line),
    /// A line that stands.
    Line(Line),
    /// A block joined the chain.
    Connected(Block),
    /// The block at this height left it, at this Unix time in milliseconds. It was booked before
    /// level 2, so the reader must find its lines and reverse them.
    Disconnected(u32, u64),
    /// A [`Kind::HtlcCredit`] for the forward of this HTLC. It is void if that was stranded.
    Credit(Incoming, Line),
    /// This HTLC was failed back before the chain had decided the one that forwarded it.
    Stranded(Incoming),
    /// The block at this height left the chain, and these lines reverse its own. It takes level 2.
    Undone(u32, Vec<Line>),
}
