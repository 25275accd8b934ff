//! `tower add`, `tower list` and `tower remove`, and the towers' lines of `status`.

use anyhow::{Result, bail};
use picket_config::tower::{self, ensure_apart};

use super::output::{Printer, printable, row};
use super::session::Session;
use super::{Common, With};
use crate::access::Access;
use crate::proto::picket::{Empty, EnrolledTower, RemoveTowerRequest, Tower};

/// What an operator does with towers.
#[derive(clap::Subcommand)]
pub enum TowerCommand {
    /// Write a new tower's folder, and enrol it. It is given a secret that can steal
    Add(With<tower::Args>),
    /// List the towers. `picket status` shows how far behind each is
    List(Common),
    /// Tell a tower nothing more. It keeps the secrets that it has, so erase its disk
    Remove(With<Remove>),
}

#[derive(clap::Args)]
pub struct Remove {
    /// Its address, with the port if several have that address
    tower: String,
}

impl TowerCommand {
    pub(super) fn needs(&self) -> (&Common, Access) {
        match self {
            Self::List(common) => (common, Access::Read),
            Self::Add(With { common, .. }) | Self::Remove(With { common, .. }) => {
                (common, Access::Admin)
            }
        }
    }

    pub(super) async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let mut list = session.operator.list_towers(Empty {}).await?.into_inner();
        match self {
            Self::List(_) => {}
            Self::Add(With { own: args, .. }) => {
                ensure_apart(&args.address, &session.config)?;
                let tower = args.write(session.config.network, &list.hosts_certificate)?;
                list = session.operator.add_tower(EnrolledTower::from(&tower)).await?.into_inner();
                eprintln!(
                    "Move the files in {} to /etc/picket on {}, and start picket-tower there.\n\
                     Whoever has them, or that machine, can steal from the channels: guard it as a host.",
                    args.out.display(),
                    args.address
                );
                if let Some(key) = args.unseal_key(session.config.network) {
                    eprintln!(
                        "It is sealed. Give it {} as you gave the hosts theirs.",
                        key.display()
                    );
                }
            }
            Self::Remove(With { own: Remove { tower }, .. }) => {
                let is_meant = |it: &&EnrolledTower| it.address == tower || name(it) == tower;
                let [meant] = Vec::from_iter(list.towers.iter().filter(is_meant))[..] else {
                    bail!("{tower:?} does not name one tower; `picket tower list` has their names");
                };
                let request = RemoveTowerRequest { name: name(meant) };
                list = session.operator.remove_tower(request).await?.into_inner();
                eprintln!("It still has its secrets. Erase its disk.");
            }
        }
        printer.print(["tower", "pay_to"], list.towers.iter().map(|it| row![name(it), it.pay_to]))
    }
}

fn name(EnrolledTower { address, port, .. }: &EnrolledTower) -> String {
    if address.contains(':') { format!("[{address}]:{port}") } else { format!("{address}:{port}") }
}

pub fn describe(tower: &Tower) -> String {
    let Tower { name, lag_ms, fault, .. } = tower;
    let seconds = *lag_ms as f64 / 1e3;
    let lag = match tower.has_caught_up {
        true => format!("is {seconds:.1} s behind"),
        false => format!("has not caught up in {seconds:.0} s"),
    };
    let blocks = match tower.blocks_behind {
        None => String::new(),
        Some(0) => ", and at the chain's tip".into(),
        Some(blocks) => format!(", and {blocks} blocks short of the tip"),
    };
    let fault = if fault.is_empty() { String::new() } else { format!(": {fault}") };
    printable(&format!("Tower {name} {lag}{blocks}{fault}."))
}
