//! `limits` and `release`, and what `status` says of limits.

use std::cmp::Reverse;

use anyhow::Result;

use super::output::{Printer, printable, row};
use super::session::Session;
use crate::access::Access;
use crate::proto::picket::{Empty, PeerLimits, Refusals, ReleaseToolRequest, release_tool_request};

/// `picket failures --summary` has all.
const COSTLIEST_SHOWN: usize = 3;

#[derive(clap::Args)]
pub struct Limits {
    /// The peer to change: its node id, or `default` for all that have no such limit of their own
    #[arg(requires = "change")]
    peer: Option<String>,
    #[command(flatten)]
    change: Change,
}

#[derive(clap::Args)]
#[group(id = "change", requires = "peer")]
struct Change {
    /// Fail every new forward that the peer sends. Its channels stay open, and it can still be paid
    #[arg(long, conflicts_with = "resume")]
    stop: bool,
    /// Undo --stop
    #[arg(long)]
    resume: bool,
    /// Fail its forwards while so many are pending. 0 is no limit
    #[arg(long, value_name = "FORWARDS")]
    max_pending: Option<u32>,
    /// Fail its forwards past this rate. 0 is no limit
    #[arg(long, value_name = "FORWARDS")]
    max_per_minute: Option<u32>,
    /// Let it fill so much of any outgoing channel's slots, and of its room for small HTLCs
    #[arg(long, value_name = "PERCENT")]
    max_share_percent: Option<u32>,
    /// Forward nothing of its without the word of a tool that calls HtlcInterceptor
    #[arg(long, value_name = "BOOL")]
    needs_interceptor: Option<bool>,
    /// First forget all that was set for it
    #[arg(long)]
    reset: bool,
}

impl Limits {
    pub(super) fn access(&self) -> Access {
        if self.peer.is_some() { Access::Admin } else { Access::Read }
    }

    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let Change {
            stop,
            resume,
            max_pending,
            max_per_minute,
            max_share_percent,
            needs_interceptor,
            reset,
        } = self.change;
        let list = match self.peer {
            None => session.operator.get_peer_limits(Empty {}).await?,
            Some(peer) => {
                let stopped = (stop || resume).then_some(stop);
                let change = PeerLimits {
                    peer,
                    stopped,
                    max_pending,
                    max_per_minute,
                    max_share_percent,
                    needs_interceptor,
                    reset,
                };
                session.operator.set_peer_limits(change).await?
            }
        };
        let row = |it: PeerLimits| {
            row![
                it.peer,
                it.stopped,
                it.max_pending,
                it.max_per_minute,
                it.max_share_percent,
                it.needs_interceptor
            ]
        };
        let columns = [
            "peer",
            "stopped",
            "max_pending",
            "max_per_minute",
            "max_share_percent",
            "needs_interceptor",
        ];
        printer.print(columns, list.into_inner().peers.into_iter().map(row))
    }
}

#[derive(clap::Args)]
pub struct Release {
    tool: Tool,
}

#[derive(Clone, clap::ValueEnum)]
enum Tool {
    /// Forwards then pass unasked, but for those that it was asked about, and `limits --needs-interceptor`
    Interceptor,
    /// The settings alone then decide who may open a channel
    Acceptor,
}

impl Release {
    pub async fn run(self, mut session: Session) -> Result<()> {
        let tool = match self.tool {
            Tool::Interceptor => release_tool_request::Tool::Interceptor,
            Tool::Acceptor => release_tool_request::Tool::Acceptor,
        };
        session.operator.release_tool(ReleaseToolRequest { tool: tool.into() }).await?;
        eprintln!("The node goes on without it, until one connects again.");
        Ok(())
    }
}

pub(super) fn print_refusals(all: &[Refusals]) {
    for it in notable(all) {
        let (limit, remedy) = (printable(&it.description), printable(&it.remedy));
        let (forwards, sat) = (it.forwards, it.fee_msat / 1000);
        let fees = if sat > 0 { format!(", with {sat} sat of fees") } else { String::new() };
        eprintln!("{limit} refused {forwards} forwards in this epoch{fees}: {remedy}");
    }
}

/// The recent limits that cost the most, and the one that refused the most. An offer that is shed in
/// overload keeps no onion, so its fee is not known.
fn notable(all: &[Refusals]) -> impl Iterator<Item = &Refusals> {
    let recent = all.iter().filter(|it| it.recent).enumerate();
    let busiest = recent.clone().min_by_key(|(_, it)| Reverse(it.forwards)).map(|(rank, _)| rank);
    recent
        .filter(move |(rank, _)| *rank < COSTLIEST_SHOWN || Some(*rank) == busiest)
        .map(|(_, it)| it)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_names_the_limit_that_refused_the_most_though_its_fees_are_unknown() {
        let all = [(9_000, false), (8, true), (4, true), (2, true), (1, true), (18, true)]
            .map(|(forwards, recent)| Refusals { forwards, recent, ..Refusals::default() });
        assert_eq!(Vec::from_iter(notable(&all).map(|it| it.forwards)), [8, 4, 2, 18]);
    }
}
