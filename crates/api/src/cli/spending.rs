//! `spending`, and what `status` says of the spending policy.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use picket_config::{init, parse_sat};
use picket_spending::{Key, WINDOW_BLOCKS};

use super::output::{Printer, printable, row};
use super::session::Session;
use crate::access::Access;
use crate::proto::picket::{Activity, Approval, Empty, Loosening, LooseningId, SpendingChange};

const NO_POLICY: &str = "The node has no spending policy, so a stolen admin token could empty it: \
                         see `picket spending set --help`.";

#[derive(clap::Args)]
pub struct Spending {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a policy, or change it
    ///
    /// A first policy, and any tightening, holds at once. Anything else is refused and becomes a
    /// request: approve that, or with no key wait for the delay, and then repeat the command.
    Set(Change),
    /// Go without a policy. That is a loosening
    Remove,
    /// List the loosenings that wait
    Requests,
    /// Sign for a request with the policy's key. Do it on a workstation, so that no host sees the key
    Approve {
        /// As `picket spending requests` lists it
        id: String,
        /// The key's file, such as the spending.key that `picket init` wrote
        #[arg(long, value_name = "FILE", required_unless_present = "seed")]
        key: Option<PathBuf>,
        /// Use the seed in place of a key that is lost. Do that on a host
        #[arg(long, conflicts_with = "key")]
        seed: bool,
    },
    /// Drop a request. If it was not yours, run `picket token rotate admin` first
    Cancel {
        /// As `picket spending requests` lists it
        id: String,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Change {
    /// The most that payments, pushes, fees and signed PSBTs may take in any 144 blocks
    #[arg(long, value_name = "SAT", value_parser = parse_sat)]
    limit: Option<u64>,
    /// Let withdrawals, closes and splices pay these, beside the node's own wallet
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
    allow: Vec<String>,
    /// Undo --allow
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
    disallow: Vec<String>,
    /// How long a loosening waits if the policy has no key: 144 to 2016, and at first 432
    #[arg(long, value_name = "BLOCKS")]
    delay: Option<u32>,
    /// Let the key in this file approve loosenings. It is made if there is none. Keep it off the hosts
    #[arg(long, value_name = "FILE")]
    new_key: Option<PathBuf>,
}

impl Spending {
    pub(super) fn access(&self) -> Access {
        match self.action {
            None | Some(Action::Requests) => Access::Read,
            Some(Action::Approve { seed: true, .. }) => Access::Keyholder,
            Some(_) => Access::Admin,
        }
    }

    pub async fn run(self, session: Session, printer: Printer<'_>) -> Result<()> {
        let mut operator = session.operator;
        let lists_requests = matches!(
            self.action,
            Some(Action::Requests | Action::Approve { .. } | Action::Cancel { .. })
        );
        let answer = match self.action {
            None | Some(Action::Requests) => operator.get_spending_policy(Empty {}).await?,
            Some(Action::Set(change)) => operator.change_spending_policy(change.request()?).await?,
            Some(Action::Remove) => {
                let change = SpendingChange { remove: true, ..Default::default() };
                operator.change_spending_policy(change).await?
            }
            Some(Action::Approve { id, key: None, .. }) => {
                operator.approve_with_seed(LooseningId { id }).await?
            }
            Some(Action::Approve { id, key: Some(key), .. }) => {
                let key = Key::read(&key)?;
                let all = operator.get_spending_policy(Empty {}).await?.into_inner().requests;
                let request = all.into_iter().find(|it| it.id == id);
                let Loosening { what, .. } = request
                    .context("no request has that id; `picket spending requests` lists them")?;
                let signature = key.approve(&id, &what);
                let answer = operator.approve_loosening(Approval { id, signature }).await?;
                eprintln!("Now repeat the command that was to {}.", printable(&what));
                answer
            }
            Some(Action::Cancel { id }) => operator.cancel_loosening(LooseningId { id }).await?,
        };
        let policy = answer.into_inner();
        if policy.limit_sat.is_none() {
            eprintln!("{NO_POLICY}");
        }
        if lists_requests {
            let row = |it: Loosening| row![it.id, it.approved, it.due_height, it.what];
            let rows = policy.requests.into_iter().map(row);
            return printer.print(["id", "approved", "due_height", "what"], rows);
        }
        waiting(policy.requests.len() as u64).inspect(|line| eprintln!("{line}"));
        let row = policy.limit_sat.map(|limit_sat| {
            row![limit_sat, policy.used_sat, policy.delay_blocks, policy.key, policy.addresses]
        });
        printer.print(["limit_sat", "used_sat", "delay_blocks", "key", "addresses"], row)
    }
}

impl Change {
    fn request(self) -> Result<SpendingChange> {
        let Self { limit: limit_sat, allow, disallow, delay: delay_blocks, new_key } = self;
        let key = new_key.map(|path| read_or_make(&path)).transpose()?;
        let key = key.map(|key| key.public().to_string());
        Ok(SpendingChange { limit_sat, allow, disallow, delay_blocks, key, remove: false })
    }
}

/// The command may have to be repeated, with the same key.
fn read_or_make(path: &Path) -> Result<Key> {
    if !path.exists() {
        init::write_private(&std::path::absolute(path)?, Key::generate().text())?;
        eprintln!("Wrote {}. Keep it off the hosts, and apart from tokens.", path.display());
    }
    Key::read(path)
}

fn waiting(count: u64) -> Option<String> {
    (count > 0).then(|| {
        format!(
            "Warning: {count} requests to loosen the spending policy wait. If any is not yours, a \
             token is stolen: see `picket spending requests`."
        )
    })
}

pub(super) fn status_lines(activity: &Activity) -> impl Iterator<Item = String> {
    let used = activity.spending_used_percent.map_or(NO_POLICY.into(), |percent| {
        format!("The last {WINDOW_BLOCKS} blocks have used {percent}% of the spending limit.")
    });
    [used].into_iter().chain(waiting(activity.spending_requests))
}
